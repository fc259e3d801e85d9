package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.Delta;
import dev.custody.mirror.MirrorMessage.ChunkAcknowledgement;
import dev.custody.mirror.MirrorMessage.ChunkFeedback;
import dev.custody.mirror.MirrorMessage.ChunkReceipt;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.link.FlowScheduler;
import dev.custody.mirror.link.LinkCoordinator;
import dev.custody.mirror.link.Precedence;
import dev.custody.model.NodeId;
import dev.custody.runtime.flow.IntakeCredit;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.CorruptDataException;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One transfer to a {@link ChunkSequencer}, over stripes that reorder. */
class DeltaTransferTest {
    private static final int BLOCK_COUNT = 400;
    private static final UUID GROUP_ID = new UUID(0, 1);
    private static final Snapshot TARGET = new Snapshot(new UUID(1, 1), Snapshot.INITIAL.id(), 1, 0, null);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final NetworkFabric fabric = new NetworkFabric(scheduler);
    private final Network senderLink = fabric.attachNode(new NodeId("north-1", 1), loop, List.of("south-1"));
    private final Network receiverLink = fabric.attachNode(new NodeId("south-1", 1), loop, List.of("north-1"));
    private final ChunkSequencer sequencer = new ChunkSequencer(loop);
    private final byte[] content = new byte[BLOCK_COUNT * BLOCK_BYTES];
    private final byte[] stagedContent = new byte[content.length];
    private final ChangedBlocks layers = new ChangedBlocks(loop, content);
    private final List<DeltaChunk> sentChunks = new ArrayList<>();
    private final List<CorruptDataException> reportedDamage = new ArrayList<>();
    private Predicate<DeltaChunk> isLost = _ -> false;
    private long stagedAddress;

    DeltaTransferTest() {
        scheduler.getRandom().nextBytes(content);
        fabric.setDelay(Duration.ofMillis(10), Duration.ofMillis(60));
        fabric.setDropFilter(
                message -> message instanceof DeltaChunk chunk && sentChunks.add(chunk) && isLost.test(chunk));
        receiverLink.registerHandler(
                DeltaChunk.class, (_, chunk) -> sequencer.decompressChunk(chunk, layers, 0, 1, this::stageChunk));
    }

    @Test
    void sendsEachBlockOnceAlthoughStripesReorder() {
        startTransfer();
        awaitCompletion();

        assertThat(sentChunks.stream().map(DeltaChunk::stripeIndex).distinct()).hasSizeGreaterThan(10);
        assertThat(countSentBytes()).isBetween((long) content.length, (long) (content.length * 1.01));
    }

    @Test
    void resumesFromStandbysCheckpoint() {
        stagedAddress = BLOCK_COUNT - 3;
        System.arraycopy(content, 0, stagedContent, 0, (int) stagedAddress * BLOCK_BYTES);

        startTransfer();
        awaitCompletion();

        assertThat(sentChunks).extracting(DeltaChunk::startAddress).containsExactly(BLOCK_COUNT - 3L, BLOCK_COUNT - 1L);
        assertThat(sentChunks).extracting(DeltaChunk::completed).containsExactly(null, TARGET);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 100, BLOCK_COUNT - 2})
    void rewindsOnceAfterLostChunk(long lostAddress) {
        isLost = chunk -> chunk.startAddress() == lostAddress
                && chunk.endAddress() > lostAddress
                && chunk.round() == sentChunks.getFirst().round();

        startTransfer();
        awaitCompletion();

        assertThat(sentChunks.stream().map(DeltaChunk::round).distinct()).hasSize(2);
    }

    @Test
    void completesUnderLossDuplicationAndReordering() {
        fabric.setFaultProbabilities(0.02, 0.05, 0.05);

        startTransfer();

        awaitCompletion();
    }

    @Test
    void continuesAfterDamagedBlockIsRepaired() {
        layers.setDamagedAddress(100);
        startTransfer();
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(reportedDamage).hasSize(1);
        assertThat(stagedAddress).isEqualTo(100);

        layers.setDamagedAddress(-1);

        awaitCompletion();
    }

    @Test
    void compressesDataThatFollowsIncompressibleData() {
        for (int offset = content.length / 2; offset < content.length; offset += BLOCK_BYTES) {
            Arrays.fill(content, offset, offset + BLOCK_BYTES * 3 / 4, (byte) 'a');
        }

        startTransfer();
        awaitCompletion();

        assertThat(sentChunks.subList(0, sentChunks.size() / 2))
                .noneMatch(chunk -> chunk.payload().isCompressed());
        assertThat(countSentBytes()).isLessThan((long) (content.length * 0.68));
    }

    /** The link is slower than compression, so the transfer never skips it for speed. */
    private void startTransfer() {
        Network region = new NetworkFabric(scheduler).attachNode(senderLink.getLocalNode(), loop, List.of("north-1"));
        FlowScheduler flows = new LinkCoordinator(loop, () -> 1_000_000).attachShard(0, loop, region);
        var delta = new Delta(1, 1, Snapshot.INITIAL.id(), TARGET.id());
        DeltaTransfer transfer = new TransferScheduler(
                        loop,
                        senderLink,
                        flows,
                        new IntakeCredit(),
                        new TransferOptions(2, BLOCK_BYTES, BLOCK_BYTES, BLOCK_BYTES, false),
                        EncoderResources.SMALL)
                .startTransfer(
                        new DeltaTransfer.Plan(GROUP_ID, delta, 0, 1, TARGET, "south-1"),
                        stagedAddress,
                        Precedence.createUnprotected(5, true),
                        layers,
                        reportedDamage::add);
        senderLink.registerHandler(ChunkFeedback.class, (_, feedback) -> transfer.handleFeedback(feedback));
        loop.schedule(
                Duration.ofSeconds(1),
                () -> loop.scheduleRepeatedly(
                        Duration.ofMillis(100), () -> transfer.probeIfStalled(loop.getMonotonicMillis())));
    }

    private void stageChunk(DeltaChunk chunk) {
        receiverLink.send(
                "north-1", new ChunkReceipt(GROUP_ID, TARGET.id(), chunk.round(), chunk.endAddress(), null, 0));
        boolean gap = !sequencer.offerChunk(chunk, stagedAddress);
        for (DeltaChunk next = sequencer.pollChunk(stagedAddress);
                next != null;
                next = sequencer.pollChunk(stagedAddress)) {
            next.payload().blocks().copyTo(0, 0, stagedContent);
            stagedAddress = next.endAddress();
        }
        receiverLink.send(
                "north-1",
                new ChunkAcknowledgement(
                        GROUP_ID, TARGET.id(), chunk.round(), stagedAddress, gap, List.of(), CommitCredit.MAX_BYTES));
    }

    private void awaitCompletion() {
        scheduler.runUntil("the delta is staged", () -> stagedAddress == END_ADDRESS, Duration.ofMinutes(2));
        assertThat(stagedContent).isEqualTo(content);
    }

    private long countSentBytes() {
        return sentChunks.stream()
                .mapToLong(chunk -> chunk.payload().getByteCount())
                .sum();
    }
}
