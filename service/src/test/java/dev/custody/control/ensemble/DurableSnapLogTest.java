package dev.custody.control.ensemble;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableSnapLogTest {
    @Test
    void savesSnapshotOnInterruptedThread(@TempDir Path directory) throws IOException {
        var log = new DurableSnapLog(directory);
        File snapshot;
        boolean isInterrupted;

        Thread.currentThread().interrupt();
        try {
            snapshot = log.save(new DataTree(), new ConcurrentHashMap<>(), false);
        } finally {
            isInterrupted = Thread.interrupted();
            log.close();
        }

        assertThat(snapshot).isNotEmpty();
        assertThat(isInterrupted).isTrue();
    }
}
