package dev.custody.storage.engine;

import org.junit.jupiter.api.Test;
import java.io.IOException;
import dev.custody.storage.file.Xfs;
import org.junit.jupiter.api.extension.RegisterExtension;

class XfsConcurrentStoreTest {
    @RegisterExtension
    static final Xfs XFS = new Xfs();

    @Test
    void readsMatchReferenceDuringBackgroundWork() throws IOException {
        new ConcurrentStoreTest().readsMatchReferenceDuringBackgroundWork(XFS.createDirectory());
    }
}
