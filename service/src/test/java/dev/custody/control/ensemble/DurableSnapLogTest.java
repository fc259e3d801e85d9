package dev.custody.control.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableSnapLogTest {
    @Test
    void savesSnapshotOnInterruptedThread(@TempDir Path directory) throws IOException {
        var log = new DurableSnapLog(directory, _ -> {});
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

    @Test
    void reportsFailedAppendAsFatal(@TempDir Path directory) throws IOException {
        List<Throwable> failures = new ArrayList<>();
        var log = new DurableSnapLog(directory, failures::add);
        Files.delete(log.getDataLogDir().toPath());
        var header = new TxnHeader(1, 1, 1, 1, ZooDefs.OpCode.closeSession);

        assertThatIOException().isThrownBy(() -> log.append(new Request(1, 1, header.getType(), header, null, 1)));

        assertThat(failures).singleElement().asString().contains("cannot append to the ZooKeeper log");
    }

    @Test
    void reportsFailedSyncAsFatal(@TempDir Path directory) throws IOException {
        List<Throwable> failures = new ArrayList<>();
        var log = new DurableSnapLog(directory, failures::add);
        Files.delete(log.getDataLogDir().toPath());

        assertThatIOException().isThrownBy(log::commit);

        assertThat(failures).singleElement().asString().contains("cannot sync the ZooKeeper log");
    }
}
