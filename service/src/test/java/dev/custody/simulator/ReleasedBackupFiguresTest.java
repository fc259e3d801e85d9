package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.BranchReport;
import dev.custody.mirror.ChunkPayload;
import dev.custody.mirror.CopyOffer;
import dev.custody.mirror.Delta;
import dev.custody.mirror.Layout;
import dev.custody.mirror.MirrorMessage;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.PeerReport;
import dev.custody.model.Backup;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Release 0.1.0 stored the backup of a restore in place with 0 B, which {@code backup delete --empty} would select.
 * Releases before 0.3.0 stored no {@code changeList}.
 */
final class ReleasedBackupFiguresTest {
    private static final int DATA_BYTES = 3 * Blocks.BLOCK_BYTES;
    private static final int BACKUP_COUNT = 3;
    private static final Duration COMMIT_DURATION = Duration.ofMillis(150);

    private final PairFixture pair = new PairFixture();
    private PeerReport southReport;
    private Network sender;
    private UUID emptySnapshotId;

    @BeforeEach
    void mirrorDataAndAttachSender() {
        emptySnapshotId = pair.north.awaitStatus(GROUP_NAME).forkSnapshot();
        pair.link.setDropFilter(message -> {
            if (message instanceof MirrorMessage.CustodyAnswer answer
                    && answer.report().record().custody().isStandby()) {
                southReport = answer.report();
            }
            return false;
        });
        pair.writeBytes(pair.north, DATA_BYTES);
        pair.awaitMirrored();
        pair.cutLink();
        sender = pair.link.attachNode(
                new NodeId("south-mock", 1),
                new SimulatedEventLoop(pair.scheduler),
                pair.north.region().listNodeNames());
    }

    @Test
    void showsAllDataOfEachBackupWhileAnotherAwaitsItsComparison() {
        for (int backupIndex = 0; backupIndex < BACKUP_COUNT; backupIndex++) {
            copyReleasedBackup(
                    backupIndex,
                    Backup.Cause.RESTORE_IN_PLACE,
                    pair.north.awaitStatus(GROUP_NAME).forkSnapshot(),
                    0);
        }

        assertThat(pair.north.awaitDetail(GROUP_NAME).backups())
                .hasSize(BACKUP_COUNT)
                .extracting(Backup::divergedBytes)
                .containsOnly((long) DATA_BYTES);
    }

    /** The base of the copy already has the backup's writes, as after a restore of that backup. */
    @Test
    void omitsNoChangeInCopyWithoutChangeList() {
        copyReleasedBackup(0, Backup.Cause.STAND_DOWN, emptySnapshotId, DATA_BYTES);

        Backup label = pair.north.awaitDetail(GROUP_NAME).backups().getFirst();
        var attach = new GroupRequest.Attach(GroupOracle.DISK_NAMES.getFirst(), null, label.id());
        var listing = new GroupRequest.ListBackupChanges(
                pair.north.awaitReply(GROUP_NAME, attach).attachment(), 0);
        List<GroupReply.ByteRange> ranges =
                pair.north.awaitReply(GROUP_NAME, listing).dataRanges();

        // For WHOLE_DISKS, the API lists each disk in full and ignores the group's ranges.
        assertThat(label)
                .satisfiesAnyOf(
                        copy -> assertThat(copy.resolveChangeList()).isEqualTo(Backup.ChangeList.WHOLE_DISKS),
                        _ -> assertThat(ranges).contains(new GroupReply.ByteRange(0, DATA_BYTES)));
    }

    /** Stores a backup of the mirrored snapshot in north, with the label that release 0.1.0 gave it. */
    private void copyReleasedBackup(int backupIndex, Backup.Cause cause, UUID forkId, long changedBytes) {
        GroupReply.Detail detail = pair.north.awaitDetail(GROUP_NAME);
        UUID baseId = detail.status().forkSnapshot();
        UUID groupId = Names.deriveGroupId(GROUP_NAME);
        var copyId = new UUID(1, backupIndex);
        var label = new Backup(
                Names.formatBackupId(GROUP_NAME, 1, backupIndex),
                GROUP_NAME,
                "south",
                1,
                List.of(1L),
                forkId,
                0,
                0,
                "restore",
                "operator",
                detail.spec(),
                changedBytes,
                changedBytes,
                cause,
                false);
        String primaryName = pair.findPrimary(pair.north).getName();

        var offer =
                new CopyOffer(copyId, baseId, label, Layout.create(detail.spec()), List.of(), false, false, 0, null);
        var report = new PeerReport(
                southReport.record(),
                southReport.protection(),
                null,
                0,
                0,
                null,
                true,
                0,
                0,
                0,
                List.of(),
                null,
                new BranchReport(false, List.of(), offer, null, List.of()),
                List.of(),
                null,
                List.of(),
                List.of(),
                0,
                null,
                false,
                null,
                false,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                null,
                null,
                null,
                false,
                0,
                List.of());
        sender.send(primaryName, new MirrorMessage.CustodyAnswer(groupId, 0, report));
        pair.scheduler.runFor(COMMIT_DURATION);
        Delta delta = Delta.identifyBackupCopy(baseId, copyId);
        var payload = ChunkPayload.createUncompressed(BlockBatch.EMPTY);
        sender.send(primaryName, new DeltaChunk(groupId, delta, 1, 0, 0, 0, Blocks.END_ADDRESS, payload, false, null));
        pair.scheduler.runFor(COMMIT_DURATION);
    }
}
