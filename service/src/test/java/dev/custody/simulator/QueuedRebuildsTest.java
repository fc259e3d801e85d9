package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.DiskError;
import dev.custody.model.Placement;
import dev.custody.model.RepairProgress;
import dev.custody.simulation.NetworkFabric;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One shard has more groups to rebuild than permits. Their writers are three times as fast as the path to the empty node. */
final class QueuedRebuildsTest {
    private static final int GROUP_COUNT = 6;
    private static final int DISK_BYTES = 512 << 10;
    private static final int WRITE_BYTES = 32 << 10;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(200);

    private static final class Rebuild {
        private final ModelDisk disk;
        private CompletableFuture<DiskError> lastWrite = CompletableFuture.completedFuture(null);
        private int offset;
        private boolean hasStarted;
        private long queuedMillis;
        private long maxQueuedMillis;

        Rebuild(ModelDisk disk) {
            this.disk = disk;
        }

        void writeIfIdle() {
            if (lastWrite.isDone()) {
                assertThat(lastWrite.join()).isNull();
                lastWrite = disk.startDenseWrite(offset, WRITE_BYTES);
                offset = (offset + WRITE_BYTES) % DISK_BYTES;
            }
        }

        void recordPhase(RepairProgress.Phase phase) {
            hasStarted |= phase == RepairProgress.Phase.COPYING;
            queuedMillis =
                    hasStarted && phase == RepairProgress.Phase.QUEUED ? queuedMillis + WRITE_INTERVAL.toMillis() : 0;
            maxQueuedMillis = Math.max(maxQueuedMillis, queuedMillis);
        }
    }

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);
    private final Map<String, Rebuild> rebuildsByGroup = new TreeMap<>();

    @Test
    void startsEachFurtherRoundWithoutWaitingForOtherGroups() {
        createGroups();
        SimulatedNode target = pair.north.region().listNodes().getLast();
        replaceDisk(target);

        long deadlineMillis =
                pair.scheduler.getTimeMillis() + Duration.ofMinutes(3).toMillis();
        while (!pair.north.region().isFullyReplicated()) {
            assertThat(pair.scheduler.getTimeMillis()).isLessThan(deadlineMillis);
            // The writer of a rebuilt group would take most of the path, which only makes the test longer.
            for (Placement placement : pair.north.region().getCatalog().listPlacements()) {
                Rebuild rebuild = rebuildsByGroup.get(placement.groupName());
                if (rebuild != null && !placement.hasMember(target.getName())) {
                    rebuild.writeIfIdle();
                    listRepairs(placement).forEach(repair -> rebuild.recordPhase(repair.phase()));
                }
            }
            pair.scheduler.runFor(WRITE_INTERVAL);
        }

        for (Rebuild rebuild : rebuildsByGroup.values()) {
            assertThat(rebuild.maxQueuedMillis).isLessThan(3000);
            pair.scheduler.runUntil("the last write is answered", rebuild.lastWrite::isDone, Site.RECOVERY_TIMEOUT);
            rebuild.disk.checkAll();
        }
    }

    private void createGroups() {
        for (int index = 0; index < GROUP_COUNT; index++) {
            String groupName = "group-" + index;
            SlowNodeResyncTest.createGroup(pair, groupName, true);
            var disk = new ModelDisk(pair.north, groupName, null, new byte[DISK_BYTES]);
            disk.writeDenseRange(0, DISK_BYTES);
            pair.awaitMirrored(pair.north, groupName);
            rebuildsByGroup.put(groupName, new Rebuild(disk));
        }
        pair.scheduler.runFor(Duration.ofMinutes(1));
    }

    /** The volumes have no space for the log that is written during an image. */
    private void replaceDisk(SimulatedNode target) {
        for (SimulatedNode node : pair.north.region().listNodes()) {
            node.getVolume().setCapacityBytes(node.getVolume().getAllocatedBytes() + (7 << 20));
        }
        target.crash();
        target.wipeDisk();
        pair.scheduler.runFor(Duration.ofSeconds(5));
        target.start();
        pair.north
                .region()
                .getNetwork()
                .setInboundQueue(target.getName(), new NetworkFabric.InboundQueue(300_000, false));
    }

    private List<RepairProgress> listRepairs(Placement placement) {
        return pair.north.region().listNodes().stream()
                .map(node -> node.getReplicaManager().findRepairs(placement.groupId()))
                .filter(Objects::nonNull)
                .flatMap(List::stream)
                .toList();
    }
}
