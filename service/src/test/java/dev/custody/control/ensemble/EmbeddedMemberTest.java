package dev.custody.control.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.control.NodeRegistration;
import dev.custody.control.ZooKeeperRegion;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** In every test, members a and b have committed /data/second while c was down, and then all have stopped. */
class EmbeddedMemberTest extends EnsembleFixture {
    enum Fault {
        WIPED,
        ROLLED_BACK,
        CORRUPTED
    }

    @BeforeEach
    void commitWithoutMemberC(@TempDir Path directory) throws Exception {
        ensemble = new TestEnsemble(directory, "a", "b", "c");
        ensemble.startMembers("a", "b", "c");
        ensemble.awaitServing();
        createZnode("c", "first");
        ensemble.stopMembers("c");
        ensemble.awaitServing();
        createZnode("a", "second");
        ensemble.stopMembers("a", "b");
    }

    @ParameterizedTest
    @EnumSource
    void keepsCommitThatOnlyOneMemberStillHolds(Fault fault) throws Exception {
        injectFault(fault, "b");
        ensemble.startMembers("b", "c");
        assertNotServing("b", "c");

        ensemble.startMembers("a");

        assertAllMembersHold("first", "second");
    }

    /** A directory in place of an epoch file fails every read, as a disk's brief outage does. */
    @Test
    void resumesAfterEveryMemberFailedToLoadItsDatabase() throws Exception {
        List<Path> epochFiles = Stream.of("a", "b", "c")
                .map(name -> ensemble.getDirectory(name).resolve("version-2/acceptedEpoch"))
                .toList();
        for (Path file : epochFiles) {
            Files.move(file, file.resolveSibling("intact"));
            Files.createDirectory(file);
        }
        List.of("a", "b", "c").forEach(name -> ensemble.setRegionId(name, new UUID(1, 1)));
        ensemble.startMembers("a", "b", "c");
        assertNotServing("a", "b", "c");
        ensemble.stopMembers("a");

        for (Path file : epochFiles) {
            Files.delete(file);
            Files.move(file.resolveSibling("intact"), file);
        }
        ensemble.startMembers("a");

        assertAllMembersHold("first", "second");
    }

    @ParameterizedTest
    @EnumSource
    void joinsRunningQuorumAndThenCountsInElections(Fault fault) throws Exception {
        ensemble.copyDirectory("c", "old");
        ensemble.startMembers("a", "b", "c");
        ensemble.awaitServing();
        ensemble.stopMembers("b");
        injectFault(fault, "b", "old");
        ensemble.awaitServing();
        createZnode("a", "third");

        ensemble.startMembers("b");
        assertAllMembersHold("first", "second", "third");

        ensemble.stopMembers("a");
        createZnode("b", "fourth");
        assertThat(listZnodes("c")).contains("fourth");
    }

    @Test
    void refusesToElectOutdatedLeaderAfterNewestMemberHasReported() throws Exception {
        injectFault(Fault.ROLLED_BACK, "b");
        Ensemble members = ensemble.getEnsemble();
        History newest = new MemberDirectory(ensemble.getDirectory("a")).loadHistory();
        MemberReport report = new MemberReport(
                members,
                "a",
                MemberReport.Phase.ELECTING,
                newest,
                null,
                null,
                MemberReport.PROTOCOL_VERSION,
                List.of());
        int portNumber = members.findMember("a").recoveryPort();
        // Member a reports its history but never votes, as if it had crashed right after the comparison.
        try (RecoveryPort port =
                new RecoveryPort(new InetSocketAddress(InetAddress.getLoopbackAddress(), portNumber))) {
            port.start(() -> report);
            ensemble.startMembers("b", "c");
            assertNotServing("b", "c");
        }

        ensemble.startMembers("a");

        assertAllMembersHold("first", "second");
    }

    @Test
    void waitsForRecoveryOrderWhenMajorityIsEmpty() throws Exception {
        ensemble.wipeDirectory("b");
        ensemble.wipeDirectory("c");
        ensemble.startMembers("a", "b", "c");
        assertNotServing("a", "b", "c");

        ensemble.getMember("b").orderRecovery(List.of());

        assertAllMembersHold("first", "second");
    }

    @Test
    void excludedMemberAdoptsRecoveredHistoryWhenItReturns() throws Exception {
        injectFault(Fault.ROLLED_BACK, "b");
        ensemble.startMembers("b", "c");
        ensemble.getMember("c").orderRecovery(List.of("a"));
        ensemble.awaitServing();
        createZnode("b", "third");
        ensemble.stopMembers("b", "c");

        ensemble.startMembers("a", "b", "c");

        assertAllMembersHold("first", "third");
    }

    @ParameterizedTest
    @CsvSource({"'{log,snapshot}.[1-9]*', 9", "'{log,snapshot}.*', 9", "'{log,snapshot}.[1-9]*', 65537"})
    void recoversFromIntactMemberAlthoughOneWithoutLogHasHigherEpoch(String lostFiles, String epoch) throws Exception {
        Path database = ensemble.getDirectory("b").resolve("version-2");
        try (var files = Files.newDirectoryStream(database, lostFiles)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
        Files.writeString(database.resolve("acceptedEpoch"), epoch);
        Files.writeString(database.resolve("currentEpoch"), epoch);
        ensemble.startMembers("b", "c");

        ensemble.getMember("c").orderRecovery(List.of("a"));

        ensemble.awaitServing();
        createZnode("b", "third");
        assertThat(listZnodes("c")).containsExactlyInAnyOrder("first", "third");
    }

    @Test
    void holdsNoElectionWithMemberThatIndependentRecoveryGaveUp() throws Exception {
        recoverTwiceIndependently();
        ensemble.stopMembers("b", "c");

        ensemble.startMembers("a", "b", "c");

        assertNotServing("a", "b", "c");
        await().atMost(TestEnsemble.TIMEOUT)
                .untilAsserted(() -> assertThat(ensemble.getMember("b").findWaitReason())
                        .contains("different region recoveries: [[a], [b, c]]"));
        ensemble.stopMembers("a");
        ensemble.wipeDirectory("a");
        ensemble.startMembers("a");
        assertAllMembersHold("first", "third");
    }

    @Test
    void runningMemberThatIndependentRecoveryGaveUpWinsNoElection() throws Exception {
        recoverTwiceIndependently();
        ensemble.stopMembers("b");
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> !ensemble.getMember("c").isServing());
        raiseEpochs("a");

        try (var discarded = new RunningMember("a")) {
            await().atMost(TestEnsemble.TIMEOUT)
                    .until(() -> discarded.server.hasSynchronized()
                            || String.valueOf(ensemble.getMember("c").findWaitReason())
                                    .contains("different region recoveries: [[a], [c]]"));
            assertThat(discarded.server.hasSynchronized()).isFalse();
        }

        // Without b's database, only c can supply the second recovery's.
        ensemble.wipeDirectory("a");
        ensemble.wipeDirectory("b");
        ensemble.startMembers("a", "b");
        ensemble.getMember("c").orderRecovery(List.of());
        assertAllMembersHold("first", "third");
    }

    /** The two recoveries are symmetric, so c is the given-up member here. */
    @Test
    void runningMemberCopiesDatabaseOfQuorumOfIndependentRecovery() throws Exception {
        recoverTwiceIndependently();
        ensemble.stopMembers("b");
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> !ensemble.getMember("c").isServing());
        raiseEpochs("a");
        ensemble.wipeDirectory("b");
        ensemble.copyDirectory("a", "b");

        try (var _ = new RunningMember("a");
                var _ = new RunningMember("b")) {
            ensemble.awaitServing();

            assertThat(listZnodes("c")).containsExactlyInAnyOrder("first", "second", "abandoned", "abandoned-too");
            assertThat(ensemble.getDirectory("c").resolve("previous")).isNotEmptyDirectory();
        }
    }

    /** As if the member had taken part in more elections than the others. */
    private void raiseEpochs(String name) throws IOException {
        for (String fileName : List.of("acceptedEpoch", "currentEpoch")) {
            Files.writeString(ensemble.getDirectory(name).resolve("version-2").resolve(fileName), "65600");
        }
    }

    /** A server that skips admission, like one that has kept running while it was cut off. */
    private final class RunningMember implements AutoCloseable {
        private final GuardedPeer server;
        private final RecoveryPort port;

        RunningMember(String name) throws IOException {
            Ensemble members = ensemble.getEnsemble();
            ZooKeeperMember member = members.findMember(name);
            var directory = new MemberDirectory(ensemble.getDirectory(name));
            List<String> recoveryIds = directory.loadHistory().recoveryIds();
            server = new GuardedPeer(members, member, member.host(), directory, History.NONE, _ -> {});
            port = new RecoveryPort(new InetSocketAddress(member.host(), member.recoveryPort()));
            port.start(() -> new MemberReport(
                    members,
                    name,
                    server.getPhase(),
                    server.findElectingHistory(),
                    null,
                    null,
                    MemberReport.PROTOCOL_VERSION,
                    recoveryIds));
            server.start();
        }

        @Override
        public void close() throws IOException, InterruptedException {
            port.close();
            server.shutdown();
            server.join();
        }
    }

    @Test
    void memberOfEarlierRecoveryAdoptsLaterOneThatContinuedIt() throws Exception {
        ensemble.startMembers("a", "b");
        recoverWithout("c", "a");
        ensemble.stopMembers("a", "b");
        ensemble.startMembers("b", "c");
        recoverWithout("a", "c");
        createZnode("c", "third");
        ensemble.stopMembers("b", "c");

        ensemble.startMembers("a", "b", "c");

        assertAllMembersHold("first", "second", "third");
    }

    /** Leaves b and c serving the second recovery, and a stopped with the first. */
    private void recoverTwiceIndependently() throws Exception {
        ensemble.startMembers("a", "b");
        recoverWithout("c", "a");
        createZnode("a", "abandoned");
        createZnode("a", "abandoned-too");
        ensemble.stopMembers("a", "b");
        ensemble.wipeDirectory("b");
        ensemble.startMembers("b", "c");
        recoverWithout("a", "c");
        createZnode("c", "third");
    }

    /** Connects a node afterwards, which records the recovery. */
    private void recoverWithout(String excludedName, String orderingName) throws InterruptedException {
        ensemble.getMember(orderingName).orderRecovery(List.of(excludedName));
        ensemble.awaitServing();
        String address = "127.0.0.1:1";
        try (var node = new ZooKeeperRegion(
                "north",
                new MemberSelector(ensemble.getEnsemble(), orderingName),
                () -> new NodeRegistration(
                        orderingName,
                        null,
                        true,
                        address,
                        address,
                        address,
                        address,
                        1,
                        List.of(),
                        List.of(),
                        "test",
                        1),
                () -> 1,
                _ -> {})) {
            node.connect();
            node.join();
        }
    }

    @Test
    void refusesDirectoryFromBeforeReplacementAlthoughItsHistoryIsHigher() throws Exception {
        ensemble.startMembers("a", "b", "c");
        assertAllMembersHold("first", "second");
        ensemble.stopMembers("a", "b", "c");
        ensemble.copyDirectory("a", "old");
        for (String name : List.of("a", "b", "c")) {
            ensemble.wipeDirectory(name);
        }
        ensemble.startMembers("a", "b", "c");
        ensemble.awaitServing();
        List.of("a", "b", "c").forEach(name -> ensemble.setRegionId(name, new UUID(0, 2)));
        createZnode("b", "replacement");
        assertAllMembersHold("replacement");
        ensemble.stopMembers("a", "b", "c");
        injectFault(Fault.ROLLED_BACK, "a", "old");
        ensemble.setRegionId("a", new UUID(0, 1));

        ensemble.startMembers("a", "b", "c");

        assertThat(ensemble.awaitFailure()).hasMessageContaining("belongs to region_id=" + new UUID(0, 1));
        assertNotServing("a", "b", "c");
        ensemble.stopMembers("a");
        ensemble.wipeDirectory("a");
        ensemble.setRegionId("a", new UUID(0, 2));
        ensemble.startMembers("a");
        assertAllMembersHold("replacement");
    }

    /**
     * Member c wins the election by its ID, and blocks while it stores its epoch, because opening a FIFO waits for a reader. The
     * former leader follows it later than the other member, so their timeouts alternate.
     */
    @Test
    void electsAnotherLeaderWhileWinnersDiskHangs() throws Exception {
        ensemble.startMembers("a", "b", "c");
        ensemble.awaitServing();
        ensemble.stopMembers("c");
        ensemble.awaitServing();
        createZnode("a", "third");
        ensemble.startMembers("c");
        assertAllMembersHold("first", "second", "third");
        Path fifo = ensemble.getDirectory("c").resolve("version-2/currentEpoch.tmp");
        assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor())
                .isZero();

        try {
            assertThat(disconnectFollowers()).isGreaterThanOrEqualTo(2);
            await().atMost(TestEnsemble.TIMEOUT)
                    .during(Duration.ofSeconds(2))
                    .until(() -> ensemble.getMember("a").isServing()
                            && ensemble.getMember("b").isServing());
            createZnode("a", "fourth");
            assertThat(ensemble.getMember("c").isServing()).isFalse();
        } finally {
            try (var _ = new RandomAccessFile(fifo.toFile(), "rw")) {
                Files.deleteIfExists(fifo);
            }
        }
        assertAllMembersHold("first", "second", "third", "fourth");
    }

    /** Returns the number of connections that it has closed. */
    private int disconnectFollowers() throws IOException {
        int closedCount = 0;
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread instanceof LearnerHandler handler
                    && ensemble.getEnsemble().members().stream()
                            .anyMatch(member ->
                                    member.quorumPort() == handler.getSocket().getLocalPort())) {
                handler.getSocket().close();
                closedCount++;
            }
        }
        return closedCount;
    }

    private void injectFault(Fault fault, String name) throws IOException {
        injectFault(fault, name, "c");
    }

    private void injectFault(Fault fault, String name, String outdatedCopyName) throws IOException {
        switch (fault) {
            case WIPED -> ensemble.wipeDirectory(name);
            case ROLLED_BACK -> {
                ensemble.wipeDirectory(name);
                ensemble.copyDirectory(outdatedCopyName, name);
            }
            case CORRUPTED -> {
                try (Stream<Path> files = Files.walk(ensemble.getDirectory(name))) {
                    for (Path file : files.filter(Files::isRegularFile).toList()) {
                        Files.writeString(file, "not a ZooKeeper file");
                    }
                }
            }
        }
    }
}
