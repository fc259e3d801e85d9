package dev.custody.storage.engine;

import dev.custody.storage.file.Xfs;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class XfsConcurrentStoreTest {
    @RegisterExtension
    static final Xfs XFS = new Xfs();

    @Test
    void readsMatchReferenceDuringBackgroundWork() throws IOException {
        new ConcurrentStoreTest().runWorkload(XFS.createDirectory());
    }
}
