package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.storage.engine.EarlierRelease;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ReplicaVerificationTest {
    private static final int DATA_BYTES = 16 * BLOCK_BYTES;

    /** The indexes are those of the region's nodes, so the cases cover the primary and the followers. */
    @ParameterizedTest
    @ValueSource(strings = {"0", "1", "2", "0 1", "0 2", "1 2"})
    void findsAndRebuildsReplicasThatLackBlock(String nodeIndexes) {
        PairFixture pair = new PairFixture();
        pair.writeBytes(pair.north, DATA_BYTES);
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(2));
        List<String> wrongNodes = Stream.of(nodeIndexes.split(" "))
                .map(index -> pair.north
                        .region()
                        .listNodes()
                        .get(Integer.parseInt(index))
                        .getName())
                .toList();
        pair.restartRegion(pair.north, node -> {
            if (wrongNodes.contains(node.getName())) {
                EarlierRelease.eraseBlockUndetectably(node.getVolume(), 5);
            }
        });
        assertThat(listNodesThatDifferFromStandby(pair)).isEqualTo(wrongNodes);

        pair.north.awaitReply(GROUP_NAME, new GroupRequest.RebuildReplicas(wrongNodes, true));
        pair.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(listNodesThatDifferFromStandby(pair)).as("after a dry run").isEqualTo(wrongNodes);

        pair.north.awaitReply(GROUP_NAME, new GroupRequest.RebuildReplicas(wrongNodes, false));
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.north.awaitFullReplication();
        assertThat(listNodesThatDifferFromStandby(pair)).isEmpty();
    }

    @Test
    void repeatedRebuildLogsNothing() {
        PairFixture pair = new PairFixture();
        var request = new GroupRequest.RebuildReplicas(
                List.of(pair.listFollowers(pair.north).getLast().getName()), false, "rebuild-1");
        pair.north.awaitReply(GROUP_NAME, request);
        pair.scheduler.runFor(Duration.ofSeconds(30));
        pair.north.awaitFullReplication();
        long logIndex = pair.north.awaitDetail(GROUP_NAME).logIndex();

        assertThat(pair.north.awaitReply(GROUP_NAME, request).sourceNodes()).hasSize(2);

        assertThat(pair.north.awaitDetail(GROUP_NAME).logIndex()).isEqualTo(logIndex);
    }

    @Test
    void rebuildsReplicaThatWasDownAndIsBeyondTheRetainedLog() {
        PairFixture pair = new PairFixture(1, 2 * DATA_BYTES);
        pair.writeBytes(pair.north, DATA_BYTES);
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(2));
        SimulatedNode wrongNode = pair.listFollowers(pair.north).getLast();
        wrongNode.crash();
        EarlierRelease.eraseBlockUndetectably(wrongNode.getVolume(), 5);

        pair.north.awaitReply(GROUP_NAME, new GroupRequest.RebuildReplicas(List.of(wrongNode.getName()), false));
        for (int count = 0; count < 100; count++) {
            byte[] data = new byte[DATA_BYTES];
            pair.scheduler.getRandom().nextBytes(data);
            pair.awaitWrite(pair.startWrite(pair.north, DATA_BYTES, data));
        }
        pair.awaitMirrored();
        wrongNode.start();
        pair.north.awaitFullReplication();

        assertThat(listNodesThatDifferFromStandby(pair)).isEmpty();
    }

    @Test
    void digestsReseededCopyOfSnapshotThatIsStillPinned() {
        PairFixture pair = new PairFixture();
        pair.writeBytes(pair.north, DATA_BYTES);
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(2));
        pair.restartRegion(pair.south, node -> EarlierRelease.eraseBlockUndetectably(node.getVolume(), 5));
        assertThat(listNodesThatDifferFromStandby(pair)).hasSize(3);

        pair.runJob(pair.south, JobAction.RESEED);
        pair.awaitMirrored();

        UUID snapshotId = pair.north
                .awaitReply(GROUP_NAME, new GroupRequest.PinSnapshot(null))
                .snapshotId();
        byte[] expected = readDigest(pair.north, snapshotId, null);
        for (String nodeName : pair.south.region().listNodeNames()) {
            assertThat(readDigest(pair.south, snapshotId, nodeName))
                    .as("digest on node=%s", nodeName)
                    .isEqualTo(expected);
        }
    }

    @Test
    void replicaIdOutlastsRestartButNotRebuildOrReseed() {
        PairFixture pair = new PairFixture();
        pair.writeBytes(pair.north, DATA_BYTES);
        pair.awaitMirrored();
        String nodeName = pair.listFollowers(pair.south).getFirst().getName();
        String firstId = readReplicaId(pair.south, nodeName);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.restartRegion(pair.south, _ -> {});
        assertThat(readReplicaId(pair.south, nodeName)).isEqualTo(firstId);

        pair.south.awaitReply(GROUP_NAME, new GroupRequest.RebuildReplicas(List.of(nodeName), false));
        pair.scheduler.runFor(Duration.ofSeconds(10));
        String rebuiltId = readReplicaId(pair.south, nodeName);
        assertThat(rebuiltId).isNotEqualTo(firstId);

        pair.runJob(pair.south, JobAction.RESEED);
        pair.awaitMirrored();
        assertThat(readReplicaId(pair.south, nodeName)).isNotEqualTo(rebuiltId);
    }

    @Test
    @ExpectedToFail(value = "a pin ends only 60 s after its last use", withExceptions = AssertionError.class)
    void freesTheSpaceOfAPurgedGroupAfterAVerification() {
        int dataBytes = 1 << 20;
        PairFixture pair = new PairFixture(1, dataBytes);
        pair.writeBytes(pair.north, dataBytes);
        pair.awaitMirrored();
        pair.north.awaitReply(GROUP_NAME, new GroupRequest.PinSnapshot(null));

        completeJob(pair.north, JobAction.DELETE_GROUP, JobTarget.PURGE);
        pair.scheduler.runFor(Duration.ofSeconds(45));

        assertThat(pair.findPrimary(pair.north).getVolume().getAllocatedBytes()).isLessThan(dataBytes);
    }

    @Test
    void refusesRebuildOfAllReplicas() {
        PairFixture pair = new PairFixture();
        List<String> nodeNames = List.copyOf(pair.north.region().listNodeNames());

        assertThat(pair.north
                        .awaitReply(GROUP_NAME, new GroupRequest.RebuildReplicas(nodeNames, false))
                        .sourceNodes())
                .isEmpty();

        pair.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(pair.north
                        .awaitReply(GROUP_NAME, new GroupRequest.RebuildReplicas(List.of(), true))
                        .sourceNodes())
                .containsExactlyInAnyOrderElementsOf(nodeNames);
    }

    @Test
    void pinsNoSnapshotOfDeletedGroupForRestoreUnderItsName() {
        BackupFixture fixture = new BackupFixture(1, false);
        var target = new JobTarget(fixture.backupId, "restored", false);
        completeJob(fixture.north, JobAction.RESTORE_AS_GROUP, target);
        fixture.pair.awaitMirrored(fixture.north, "restored");
        assertThat(fixture.north
                        .runJob("restored", JobAction.DELETE_GROUP, true, JobTarget.NONE)
                        .outcome())
                .isEqualTo(Outcome.DONE);
        fixture.pair.scheduler.runFor(Duration.ofSeconds(30));
        fixture.south.region().listNodes().forEach(SimulatedNode::fillVolume);
        fixture.pair.scheduler.runFor(Duration.ofSeconds(2));

        completeJob(fixture.north, JobAction.RESTORE_AS_GROUP, target);

        assertThat(fixture.north
                        .awaitReply("restored", new GroupRequest.PinSnapshot(null))
                        .snapshotId())
                .isNull();
        fixture.south.region().listNodes().forEach(SimulatedNode::freeVolume);
        fixture.pair.awaitMirrored(fixture.north, "restored");
        assertThat(fixture.north
                        .awaitReply("restored", new GroupRequest.PinSnapshot(null))
                        .disks())
                .isNotEmpty();
    }

    private static List<String> listNodesThatDifferFromStandby(PairFixture pair) {
        UUID snapshotId = pair.south
                .awaitReply(GROUP_NAME, new GroupRequest.PinSnapshot(null))
                .snapshotId();
        byte[] expected = readDigest(pair.south, snapshotId, null);
        return pair.north.region().listNodes().stream()
                .map(SimulatedNode::getName)
                .filter(name -> !Arrays.equals(readDigest(pair.north, snapshotId, name), expected))
                .toList();
    }

    private static byte[] readDigest(Site site, UUID snapshotId, String nodeName) {
        GroupReply.Digest digest = site.awaitReply(
                GROUP_NAME,
                new GroupRequest.DigestRange(snapshotId, GroupOracle.DISK_NAMES.getFirst(), 0, DATA_BYTES, nodeName));
        assertThat(digest.error()).isNull();
        return digest.sha256();
    }

    private static String readReplicaId(Site site, String nodeName) {
        UUID snapshotId =
                site.awaitReply(GROUP_NAME, new GroupRequest.PinSnapshot(null)).snapshotId();
        return site.awaitReply(
                        GROUP_NAME,
                        new GroupRequest.DigestRange(
                                snapshotId, GroupOracle.DISK_NAMES.getFirst(), 0, DATA_BYTES, nodeName))
                .replicaId();
    }
}
