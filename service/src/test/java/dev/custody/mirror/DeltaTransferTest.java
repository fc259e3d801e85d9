package dev.custody.mirror;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage.ChunkAcknowledgement;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.model.NodeId;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class DeltaTransferTest {
    private static final int BLOCK_COUNT = 3;
    private static final Retained BASE = new Retained(Snapshot.INITIAL, Layers.INITIAL_LAYER_ID, SnapshotChain.NEVER);
    private static final Retained TARGET =
            new Retained(new Snapshot(new UUID(1, 1), Snapshot.INITIAL.id(), 1, 0, null), 1, 0);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final NetworkFabric fabric = new NetworkFabric(scheduler);
    private final Network link = fabric.attachNode(new NodeId("north-1", 1), loop, List.of("south-1"));
    private final List<DeltaChunk> chunks = new ArrayList<>();
    private final List<CorruptDataException> reportedDamage = new ArrayList<>();
    private long damagedAddress = -1;

    @Test
    void resumesFromStandbysCheckpointAndRewindsAtGap() {
        DeltaTransfer transfer = startTransfer(1);
        assertThat(chunks).extracting(DeltaChunk::startAddress).containsExactly(1L, 2L);
        assertThat(chunks).extracting(DeltaChunk::completed).containsExactly(null, TARGET.snapshot());

        ChunkAcknowledgement gap = new ChunkAcknowledgement(
                new UUID(0, 1), TARGET.snapshot().id(), chunks.getLast().round(), 1, true);
        transfer.handleAcknowledgement(gap);
        scheduler.runFor(Duration.ofMillis(10));
        transfer.handleAcknowledgement(gap);
        scheduler.runFor(Duration.ofMillis(10));

        assertThat(chunks).extracting(DeltaChunk::startAddress).containsExactly(1L, 2L, 1L, 2L);
    }

    @Test
    void continuesAfterDamagedBlockIsRepaired() {
        damagedAddress = 0;
        DeltaTransfer transfer = startTransfer(0);
        assertThat(reportedDamage).hasSize(1);
        assertThat(chunks).isEmpty();

        damagedAddress = -1;
        scheduler.runFor(Duration.ofSeconds(2));
        transfer.probeIfStalled(loop.getMonotonicMillis());
        scheduler.runFor(Duration.ofMillis(10));

        assertThat(chunks).extracting(DeltaChunk::startAddress).containsExactly(0L, 1L, 2L);
    }

    private DeltaTransfer startTransfer(long startAddress) {
        fabric.setDropFilter(message -> chunks.add((DeltaChunk) message));
        DeltaTransfer transfer = new TransferScheduler(loop, link, 1)
                .startTransfer(
                        new DeltaTransfer.Plan(new UUID(0, 1), 1, BASE, TARGET, "south-1", 0),
                        startAddress,
                        new ChangedBlocks(),
                        reportedDamage::add);
        scheduler.runFor(Duration.ofMillis(10));
        return transfer;
    }

    /** The first blocks of the first disk have changed. */
    private final class ChangedBlocks implements Layers {
        @Override
        public BlockSlice readChanges(
                long baseLayerId, long layerId, long startAddress, long endAddress, int maxBlockCount) {
            if (startAddress == damagedAddress) {
                throw new CorruptDataException("address=" + startAddress);
            }
            BlockBatch block = BlockBatch.create(
                    List.of(new Extent(startAddress, startAddress + 1, false)), new byte[BLOCK_BYTES]);
            return new BlockSlice(block, startAddress + 1 == BLOCK_COUNT ? endAddress : startAddress + 1);
        }

        @Override
        public ChangeEstimate estimateChanges(long baseLayerId, long layerId) {
            return new ChangeEstimate(BLOCK_COUNT, BLOCK_COUNT, 1);
        }

        @Override
        public ExtentSlice listChanges(
                long baseLayerId, long layerId, long startAddress, long endAddress, int maxExtentCount) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void listChangesInBackground(
                Query query, Consumer<ExtentSlice> onSlice, Consumer<CorruptDataException> onDamage) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void readChangesInBackground(
                Query query,
                LongConsumer onScanned,
                Consumer<BlockSlice> onSlice,
                Consumer<CorruptDataException> onDamage) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void readBlocks(
                long layerId,
                long startAddress,
                int blockCount,
                Consumer<byte[]> onContent,
                Consumer<CorruptDataException> onDamage) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void createLayer(long layerId, long parentLayerId) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void writeBlocks(long layerId, LogEntry entry) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void retainLayers(Set<Long> layerIds) {
            throw new UnsupportedOperationException();
        }
    }
}
