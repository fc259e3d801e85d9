package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static dev.custody.simulator.PointFixture.DISK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.Blocks;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.RegionPair;
import dev.custody.model.ServerSpec;
import dev.custody.simulator.PointFixture.Point;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The peer gets every point that it lacks, and gets the backup of a removed disk before it erases that disk. */
class PointCopyTest {
    private final PointFixture fixture = new PointFixture(Duration.ofHours(10));
    private final PairFixture pair = fixture.pair;
    private final Site north = fixture.north;
    private final Site south = fixture.south;

    @Test
    void copiesAllButTheLocalPointsToAReplacementRegion() {
        List<Point> points = List.of(fixture.writePoint(), fixture.writePoint());
        String localId = completeJob(north, JobAction.CREATE_BACKUP, JobTarget.describeRecoveryPoint(null, true))
                .backupId();
        south.region().listNodes().forEach(SimulatedNode::crash);

        Site replacement =
                Site.create(pair.scheduler, new RegionPair("south", "north", false), pair.link, List.of(), _ -> {});

        pair.awaitStatus(north, status -> status.recoveryPoints().uncopiedCount() > 0);
        pair.awaitStatus(north, status -> status.recoveryPoints().uncopiedCount() == 0);
        points.forEach(point -> fixture.checkContent(replacement, point));
        assertThat(BackupFixture.findLabel(replacement, localId)).isNull();
    }

    /** A standby at its limit on points ignores a delta's label. A thousand points would take a minute, so the test removes the label. */
    @Test
    void copiesAPointThatTheStandbyDidNotRetain() {
        pair.link.setMessageTransform(
                message -> message instanceof MirrorMessage.DeltaChunk chunk && chunk.completed() != null
                        ? removeLabel(chunk)
                        : message);

        Point point = fixture.writePoint();

        fixture.checkContent(south, point);
    }

    @Test
    void copiesASmallPointWhileANewerOneDoesNotFit() {
        int diskBytes = 2 << 20;
        var large = new PointFixture(Duration.ofHours(10), diskBytes);
        large.pair.cutLink();
        Point smallPoint = large.writePoint();
        Point largePoint = large.writePoint(large.north, large.disk, diskBytes);
        assertThat(large.disk.tryWriteZeroes(0, diskBytes)).isNull();
        large.writePoint();
        long reserveBytes =
                large.pair.findPrimary(large.south).getProcess().store().getReservedBytes();
        List<SimulatedNode> nodes = large.south.region().listNodes();
        nodes.forEach(node -> node.getVolume().setMaxFreeBytes(3 * reserveBytes + diskBytes * 3 / 4));
        large.pair.link.healPartitions();

        large.pair.scheduler.runFor(Duration.ofMinutes(3));

        assertThat(large.listIds(large.south)).contains(smallPoint.id()).doesNotContain(largePoint.id());
        assertThat(large.north.awaitStatus(GROUP_NAME).recoveryPoints().uncopiedCount())
                .isEqualTo(1);
        nodes.forEach(node -> node.getVolume().setMaxFreeBytes(10 * reserveBytes));
        large.pair.awaitStatus(large.north, status -> status.recoveryPoints().uncopiedCount() == 0);
        large.checkContent(large.south, smallPoint);
        large.checkContent(large.south, largePoint);
    }

    @Test
    void sendsTheBackupOfARemovedDiskBeforeItsErasure() {
        fixture.applySchedules();
        fixture.disk.writeDenseRange(0, DISK_BYTES);
        pair.awaitMirrored();
        pair.link.setDropFilter(MirrorMessage.DeltaChunk.class::isInstance);
        pair.writeBytes(north, Blocks.BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(35));
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        var server = new ServerSpec(
                "db", 1, null, Map.of(), Map.of(), spec.listDisks().subList(0, 1));
        String backupId = north.awaitReply(
                        GROUP_NAME,
                        new GroupRequest.ApplySpec(
                                spec.withRestoredServers(List.of(server)),
                                false,
                                null,
                                false,
                                "request",
                                "ann",
                                true,
                                Map.of()))
                .result()
                .backupId();

        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk chunk
                && chunk.delta().isBackupCopy());
        pair.awaitMirrored();

        assertThat(south.awaitDetail(GROUP_NAME).spec().listDisks()).hasSize(1);
        new ModelDisk(south, GROUP_NAME, backupId, fixture.disk.copyContent()).checkAll();
    }

    private static MirrorMessage.DeltaChunk removeLabel(MirrorMessage.DeltaChunk chunk) {
        return new MirrorMessage.DeltaChunk(
                chunk.groupId(),
                chunk.delta(),
                chunk.round(),
                chunk.stripeIndex(),
                chunk.precedingAddress(),
                chunk.startAddress(),
                chunk.endAddress(),
                chunk.payload(),
                chunk.bypassesLog(),
                chunk.completed().withPoint(null),
                chunk.sharing(),
                chunk.freesSpace(),
                chunk.creditClass());
    }
}
