package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.RepairProgress;
import dev.custody.replication.ReplicationMessage.AppendEntries;
import dev.custody.replication.ReplicationMessage.CopyChunk;
import dev.custody.replication.ReplicationMessage.ReplicaMessage;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.simulation.NetworkFabric;
import dev.custody.storage.GroupStore;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaHeader.LayerLink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One follower in north, of a group with 2 MiB of data, needs a repair. The log retains 4 MiB. */
final class IncrementalRepairTest {
    private static final int DISK_BYTES = 2 << 20;
    private static final int CHANGED_BYTES = 64 << 10;
    private static final long PATH_BYTES_PER_SECOND = 80_000;
    private static final UUID GROUP_ID = Names.deriveGroupId(GROUP_NAME);
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    enum Interruption {
        TARGET_RESTART,
        TARGET_PAUSE,
        SOURCE_RESTART,
        SOURCE_PAUSE
    }

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);
    private final SimulatedNode target = pair.listFollowers(pair.north).getLast();
    private long copiedBytes;
    private long loggedBytes;
    private int fullCopyCount;

    IncrementalRepairTest() {
        for (int offset = 0; offset < DISK_BYTES; offset += CHANGED_BYTES) {
            writeRandomBytes(offset, CHANGED_BYTES);
        }
        pair.awaitMirrored();
        pair.north.region().getNetwork().setDropFilter(message -> {
            if (message instanceof ReplicationBatch batch
                    && target.isAlive()
                    && batch.receiverBootId() == getTargetBootId()) {
                batch.messages().forEach(this::countBytes);
            }
            return false;
        });
    }

    /** The missed log is within the retained size in the first case, and beyond it in the second. */
    @ParameterizedTest
    @ValueSource(ints = {20, 100})
    void sendsOnlyDistinctChangesThroughAnotherPrimary(int overwriteCount) {
        target.crash();
        for (int count = 0; count < overwriteCount; count++) {
            writeRandomBytes(0, CHANGED_BYTES);
        }
        interruptRepair(Interruption.SOURCE_RESTART);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        target.start();

        awaitEqualReplicas();
        assertThat(copiedBytes).isBetween((long) CHANGED_BYTES, 2L * CHANGED_BYTES);
        assertThat(loggedBytes).isLessThan(8L * CHANGED_BYTES);
    }

    @ParameterizedTest
    @EnumSource
    void resumesRebuildAfterFourInterruptions(Interruption interruption) {
        startSlowRebuild();

        for (int count = 1; count <= 4; count++) {
            awaitCopiedBytes(count * DISK_BYTES / 5);
            writeRandomBytes(count * DISK_BYTES / 8, BLOCK_BYTES);
            interruptRepair(interruption);
        }

        awaitEqualReplicas();
        assertThat(fullCopyCount).isOne();
    }

    /** Neither writes a block, although both change every block that the disks show. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void coversSealAndRestoreThatTheTargetMissed(boolean isRebuilding) {
        if (isRebuilding) {
            startSlowRebuild();
            awaitCopiedBytes(DISK_BYTES / 2);
        }
        target.crash();
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        for (int count = 0; count < 80; count++) {
            writeRandomBytes(count % 2 * (DISK_BYTES - CHANGED_BYTES), CHANGED_BYTES);
        }
        pair.writeBytes(pair.south, 2 * CHANGED_BYTES);
        pair.link.healPartitions();
        String backupId =
                completeJob(pair.north, JobAction.RESYNC, JobTarget.NONE).backupId();
        pair.awaitMirrored(pair.south, GROUP_NAME);
        completeJob(pair.south, JobAction.FAILOVER, JobTarget.NONE);
        completeJob(pair.north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(backupId));
        pair.awaitMirrored();

        target.start();

        awaitEqualReplicas();
        assertThat(copiedBytes).isPositive();
        assertThat(fullCopyCount).isEqualTo(isRebuilding ? 1 : 0);
    }

    @Test
    void reportsBytesRateAndEstimateOfResumedRebuild() {
        startSlowRebuild();
        awaitCopiedBytes(DISK_BYTES / 4);
        interruptRepair(Interruption.TARGET_RESTART);
        awaitCopiedBytes(DISK_BYTES / 2);

        assertThat(listRepairs()).singleElement().satisfies(repair -> {
            assertThat(repair.node()).isEqualTo(target.getName());
            assertThat(repair.phase()).isEqualTo(RepairProgress.Phase.COPYING);
            assertThat(repair.copiedBytes()).isCloseTo(DISK_BYTES / 2, withinPercentage(10));
            assertThat(repair.remainingBytes()).isBetween(DISK_BYTES / 3L, (long) DISK_BYTES);
            assertThat(repair.bytesPerSecond()).isCloseTo(PATH_BYTES_PER_SECOND, withinPercentage(25));
            assertThat(repair.remainingSeconds()).isBetween(8.0, 30.0);
        });
        awaitEqualReplicas();
        assertThat(listRepairs()).isEmpty();
    }

    private List<RepairProgress> listRepairs() {
        List<RepairProgress> repairs = pair.north
                .awaitReply(GROUP_NAME, new GroupRequest.GetDetail(null))
                .repairs();
        assertThat(pair.north
                        .awaitReply(GROUP_NAME, new GroupRequest.ListRepairs())
                        .repairs())
                .hasSameSizeAs(repairs);
        return repairs;
    }

    private void startSlowRebuild() {
        target.crash();
        target.wipeDisk();
        target.start();
        pair.north
                .region()
                .getNetwork()
                .setInboundQueue(target.getName(), new NetworkFabric.InboundQueue(PATH_BYTES_PER_SECOND, false));
    }

    private void interruptRepair(Interruption interruption) {
        SimulatedNode node = interruption == Interruption.TARGET_RESTART || interruption == Interruption.TARGET_PAUSE
                ? target
                : pair.findPrimary(pair.north);
        if (interruption == Interruption.TARGET_RESTART || interruption == Interruption.SOURCE_RESTART) {
            node.crash();
            node.start();
        } else {
            node.getProcess().loop().pause();
            pair.scheduler.runFor(Duration.ofSeconds(4));
            node.getProcess().loop().resume();
        }
    }

    private void awaitCopiedBytes(long byteCount) {
        pair.scheduler.runUntil(
                "the copy advances",
                () -> target.getProcess().store().listGroups().contains(GROUP_ID)
                        && getStore(target).getStaging().getStagedBytes() >= byteCount,
                TIMEOUT);
    }

    private void writeRandomBytes(int offset, int byteCount) {
        byte[] data = new byte[byteCount];
        pair.scheduler.getRandom().nextBytes(data);
        pair.awaitWrite(pair.startWrite(pair.north, offset, data));
    }

    private long getTargetBootId() {
        return target.getProcess().id().bootId();
    }

    private void countBytes(ReplicaMessage message) {
        if (message instanceof CopyChunk chunk) {
            copiedBytes += (long) chunk.chunk().blocks().getDataBlockCount() * BLOCK_BYTES;
            fullCopyCount += chunk.header() != null && chunk.header().basis() == null ? 1 : 0;
        } else if (message instanceof AppendEntries append) {
            append.entries()
                    .forEach(entry -> loggedBytes +=
                            entry.blocks() == null ? 0 : entry.blocks().getByteCount());
        }
    }

    private void awaitEqualReplicas() {
        pair.north.awaitFullReplication();
        SimulatedNode other = pair.north.region().listNodes().stream()
                .filter(node -> !node.equals(target))
                .findFirst()
                .orElseThrow();
        pair.scheduler.runUntil(
                "both have applied the same entries",
                () -> getStore(target).getAppliedIndex() == getStore(other).getAppliedIndex(),
                TIMEOUT);
        assertThat(describeBlocks(getStore(target)))
                .hasSizeGreaterThanOrEqualTo(DISK_BYTES / BLOCK_BYTES)
                .isEqualTo(describeBlocks(getStore(other)));
    }

    /** Lists the address and checksum of each data block of each layer. */
    private static List<String> describeBlocks(GroupStore store) {
        ReplicaExport export = store.startExport(List.of());
        export.close();
        List<String> descriptions = new ArrayList<>();
        for (LayerLink link : export.getHeader().layers()) {
            BlockBatch blocks = store.getLayers()
                    .readChanges(Layers.EMPTY, link.layerId(), 0, END_ADDRESS, 4096)
                    .blocks();
            int blockIndex = 0;
            for (Extent extent : blocks.listExtents()) {
                for (long address = extent.startAddress(); address < extent.endAddress(); address++) {
                    descriptions.add("%s %d %d".formatted(link, address, blocks.getChecksum(blockIndex++)));
                }
            }
        }
        return descriptions;
    }

    private static GroupStore getStore(SimulatedNode node) {
        return node.getProcess().store().openGroup(GROUP_ID);
    }
}
