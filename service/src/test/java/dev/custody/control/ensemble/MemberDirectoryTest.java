package dev.custody.control.ensemble;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A database of three log files with two transactions each. The third file starts epoch 2. */
class MemberDirectoryTest {
    private static final long[] ZXIDS = {
        0x1_0000_0001L, 0x1_0000_0002L, 0x1_0000_0003L, 0x1_0000_0004L, 0x2_0000_0001L, 0x2_0000_0002L
    };
    private static final int DIGEST_VERSION = 2;

    @TempDir
    Path path;

    private MemberDirectory directory;

    @BeforeEach
    void writeDatabase() throws IOException {
        directory = new MemberDirectory(path);
        FileTxnSnapLog log = directory.openLog(_ -> {});
        var tree = new DataTree();
        log.save(tree, new ConcurrentHashMap<>(), true);
        for (long zxid : ZXIDS) {
            var header = new TxnHeader(1, 1, zxid, 1, ZooDefs.OpCode.create);
            var transaction =
                    new CreateTxn("/node-%x".formatted(zxid), new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, -1);
            tree.processTxn(header, transaction);
            var request = new Request(1, 1, ZooDefs.OpCode.create, header, transaction, zxid);
            request.setTxnDigest(new TxnDigest(DIGEST_VERSION, tree.getTreeDigest()));
            log.append(request);
            log.commit();
            if (ZxidUtils.getCounterFromZxid(zxid) % 2 == 0) {
                log.rollLog();
            }
        }
        log.close();
    }

    @Test
    void loadsIntactDatabase() throws IOException {
        assertThat(directory.loadHistory()).isEqualTo(new History(2, 0x2_0000_0002L));
    }

    @Test
    void initializationKeepsDatabaseThatIsBrieflyUnreadable() throws IOException {
        Path unreadableFile = Files.createDirectory(path.resolve("version-2/currentEpoch"));

        directory.initializeDatabase();

        Files.deleteIfExists(unreadableFile);
        assertThat(directory.loadHistory()).isEqualTo(new History(2, 0x2_0000_0002L));
    }

    @ParameterizedTest
    @CsvSource({"100000001, 100000002", "100000003, 100000004"})
    void setsDatabaseAsideIfOlderLogEndsEarly(String fileZxid, String zeroedZxid) throws IOException {
        zeroRecords(fileZxid, zeroedZxid);

        assertThat(directory.loadHistory()).isEqualTo(History.NONE);
        assertThat(path.resolve("previous")).isNotEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(strings = {"100000001", "100000003"})
    void setsDatabaseAsideIfOlderLogIsMissing(String fileZxid) throws IOException {
        Files.delete(getLogFile(fileZxid));

        assertThat(directory.loadHistory()).isEqualTo(History.NONE);
    }

    @Test
    void takesTornNewestLogForShorterHistory() throws IOException {
        zeroRecords("200000001", "200000002");
        new ChecksummedValue(path.resolve("version-2/syncedZxid")).writeValue(0x2_0000_0001L, false);

        assertThat(directory.loadHistory()).isEqualTo(new History(2, 0x2_0000_0001L));
    }

    @ParameterizedTest
    @CsvSource({"9, 2, 2", "9, 4, 2", "3, 3, 3", "3, 65536, 3", "1, 1, 2"})
    void trustsCurrentEpochOnlyIfItWasAccepted(String currentEpoch, String acceptedEpoch, long expectedEpoch)
            throws IOException {
        Path currentFile = Files.writeString(path.resolve("version-2/currentEpoch"), currentEpoch);
        Files.writeString(path.resolve("version-2/acceptedEpoch"), acceptedEpoch);

        assertThat(directory.loadHistory()).isEqualTo(new History(expectedEpoch, 0x2_0000_0002L));
        assertThat(currentFile).hasContent(Long.toString(expectedEpoch));
    }

    @Test
    void reportsLossOfSyncedTransactionsAtEndOfLog() throws IOException {
        zeroRecords("200000001", "200000002");

        assertThat(directory.loadHistory())
                .isEqualTo(new History(2, 0x2_0000_0001L, List.of(), true, List.of(), List.of()));
    }

    /** Like a bad sector, the start of a process's memory gives {@code EIO} to reads and to short writes. */
    @ParameterizedTest
    @ValueSource(strings = {"verifiedEpoch", "syncedZxid"})
    void ignoresAndReplacesUnreadableValue(String fileName) throws IOException {
        Path file = path.resolve("version-2").resolve(fileName);
        Files.deleteIfExists(file);
        Files.createSymbolicLink(file, Path.of("/proc/self/mem"));
        assertThat(directory.loadHistory()).isEqualTo(new History(2, 0x2_0000_0002L));

        new ChecksummedValue(file).writeValue(3, true);

        assertThat(new ChecksummedValue(file).readValue()).hasValue(3);
    }

    @Test
    void reportsLossOfNewestLog() throws IOException {
        Files.delete(getLogFile("200000001"));

        assertThat(directory.loadHistory().truncated()).isTrue();
    }

    @Test
    void takesTruncationByLeaderForNoLoss() throws IOException {
        FileTxnSnapLog log = directory.openLog(_ -> {});
        log.truncateLog(0x2_0000_0001L);
        log.close();

        assertThat(directory.loadHistory()).isEqualTo(new History(2, 0x2_0000_0001L));
    }

    @ParameterizedTest
    @CsvSource({"2, 3", "3, 2"})
    void restoresDamagedEpochThatWasAccepted(long verifiedEpoch, String damagedEpoch) throws IOException {
        directory.saveVerifiedEpoch(verifiedEpoch);
        Path currentFile = Files.writeString(path.resolve("version-2/currentEpoch"), damagedEpoch);
        Files.writeString(path.resolve("version-2/acceptedEpoch"), "3");

        assertThat(directory.loadHistory().epoch()).isEqualTo(verifiedEpoch);
        assertThat(currentFile).hasContent(Long.toString(verifiedEpoch));
    }

    private void zeroRecords(String fileZxid, String firstZxid) throws IOException {
        byte[] content = Files.readAllBytes(getLogFile(fileZxid));
        Arrays.fill(content, new String(content, ISO_8859_1).indexOf("/node-" + firstZxid), content.length, (byte) 0);
        Files.write(getLogFile(fileZxid), content);
    }

    private Path getLogFile(String fileZxid) {
        return path.resolve("version-2/log." + fileZxid);
    }
}
