package dev.custody.control.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.custody.storage.file.Tmpfs;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another program exhausts the volume of ZooKeeper's files. */
class FullVolumeSnapLogTest {
    /** Crosses a page, and stays in ZooKeeper's buffer until the commit. */
    private static final int TRANSACTION_BYTES = 6_000;

    private final List<Throwable> fatalFailures = new ArrayList<>();
    private Tmpfs tmpfs;
    private DurableSnapLog log;

    @BeforeEach
    void openLog(@TempDir Path directory) throws Exception {
        tmpfs = Tmpfs.mountVolume(directory, 80 << 20, 2048);
        log = new DurableSnapLog(Files.createDirectory(directory.resolve("zookeeper")), fatalFailures::add);
        appendTransaction(1);
    }

    @AfterEach
    void unmountVolume() throws Exception {
        if (tmpfs != null) {
            tmpfs.unmountVolume();
        }
    }

    @Test
    void commitsIntoAllocatedLogWithoutFreeSpace() throws IOException {
        log.commit();
        tmpfs.exhaustSpace();

        for (int zxid = 2; zxid <= 20; zxid++) {
            appendTransaction(zxid);
            log.commit();
        }

        assertThat(fatalFailures).isEmpty();
        assertThat(log.getLastLoggedZxid()).isEqualTo(20);
        log.close();
    }

    @Test
    void firstAppendOfLogWaitsForSpace() throws Exception {
        log.commit();
        log.rollLog();
        Path filler = tmpfs.exhaustSpace();

        FutureTask<Void> append = Tmpfs.startChange(() -> {
            appendTransaction(2);
            return null;
        });
        Files.delete(filler);
        append.get();
        appendTransaction(3);
        log.commit();

        assertThat(listLoggedZxids()).containsExactly(1L, 2L, 3L);
        log.close();
    }

    @Test
    void extendsPaddingWithoutFreeSpace() throws Exception {
        log.commit();
        Path filler = tmpfs.exhaustSpace();
        long lastZxid = (1 << 20) / TRANSACTION_BYTES + 10;

        for (long zxid = 2; zxid <= lastZxid; zxid++) {
            appendTransaction(zxid);
        }
        Files.delete(filler);
        log.commit();

        assertThat(listLoggedZxids()).hasSize((int) lastZxid).endsWith(lastZxid);
        log.close();
    }

    @Test
    void commitWaitsForSpace() throws Exception {
        Path filler = tmpfs.exhaustSpace();

        FutureTask<Long> lastZxid = Tmpfs.startChange(() -> {
            log.commit();
            return log.getLastLoggedZxid();
        });
        Files.delete(filler);

        assertThat(lastZxid.get()).isEqualTo(1);
        assertThat(fatalFailures).isEmpty();
        log.close();
    }

    @Test
    void commitIsFatalIfNoSpaceIsReleased() throws IOException {
        Path filler = tmpfs.exhaustSpace();

        assertThatIOException().isThrownBy(log::commit);

        assertThat(fatalFailures).hasSize(1);
        Files.delete(filler);
        log.close();
    }

    @Test
    void snapshotWaitsForSpace() throws Exception {
        Path filler = tmpfs.exhaustSpace();

        FutureTask<File> snapshot = Tmpfs.startChange(() -> log.save(new DataTree(), new ConcurrentHashMap<>(), false));
        Files.delete(filler);

        assertThat(snapshot.get()).isNotEmpty();
        assertThat(log.findNValidSnapshots(2)).containsExactly(snapshot.get());
        log.close();
    }

    private List<Long> listLoggedZxids() throws IOException {
        List<Long> zxids = new ArrayList<>();
        try (var transactions = log.readTxnLog(1)) {
            do {
                zxids.add(transactions.getHeader().getZxid());
            } while (transactions.next());
        }
        return zxids;
    }

    private void appendTransaction(long zxid) throws IOException {
        log.append(new Request(
                new TxnHeader(1, 1, zxid, 0, ZooDefs.OpCode.setData),
                new SetDataTxn("/group", new byte[TRANSACTION_BYTES], 1),
                null));
    }
}
