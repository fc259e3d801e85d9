package dev.custody.storage.file;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the same tests on XFS, which allocates, seeks and punches differently from ext4 and tmpfs. */
class XfsFileVolumeTest extends FileVolumeTest {
    @RegisterExtension
    static final Xfs XFS = new Xfs();

    @Override
    @BeforeEach
    void openVolume() throws IOException {
        directory = XFS.createDirectory();
        super.openVolume();
    }
}
