package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.Delta;
import dev.custody.mirror.MirrorMessage.ChunkAcknowledgement;
import dev.custody.mirror.MirrorMessage.ChunkCredit;
import dev.custody.mirror.MirrorMessage.ChunkFeedback;
import dev.custody.mirror.MirrorMessage.ChunkReceipt;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.link.FlowScheduler;
import dev.custody.mirror.link.LinkCoordinator;
import dev.custody.mirror.link.Precedence;
import dev.custody.model.NodeId;
import dev.custody.runtime.flow.IntakeCredit;
import dev.custody.runtime.flow.LinkCredit;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The link bytes and the simulated time of a lone transfer, over a link that is slower than {@code link_rate}. */
class EncodedTransferTest {
    private static final UUID GROUP_ID = new UUID(0, 1);
    private static final Snapshot TARGET = new Snapshot(new UUID(1, 1), Snapshot.INITIAL.id(), 1, 0, null);
    private static final int BLOCK_COUNT = 70_000;
    private static final long DELTA_BYTES = (long) BLOCK_COUNT * BLOCK_BYTES;
    private static final int EDITED_BYTES = BLOCK_BYTES / 4;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedEventLoop senderLoop = new SimulatedEventLoop(scheduler);
    private final SimulatedEventLoop receiverLoop = new SimulatedEventLoop(scheduler);
    private final NetworkFabric fabric = new NetworkFabric(scheduler);
    private final Network senderLink = fabric.attachNode(new NodeId("north-1", 1), senderLoop, List.of("south-1"));
    private final Network receiverLink = fabric.attachNode(new NodeId("south-1", 1), receiverLoop, List.of("north-1"));
    private final ChunkSequencer sequencer = new ChunkSequencer(receiverLoop);
    private LongFunction<byte[]> targetContent = EncodedTransferTest::generateEditedBlock;
    private final ChangedBlocks senderLayers = createLayers(senderLoop);
    private final ChangedBlocks receiverLayers = createLayers(receiverLoop);
    private long ceilingBytesPerSecond = 1_250_000_000;
    private long linkBytes;
    private long stagedAddress;

    @ParameterizedTest
    @ValueSource(ints = {20, 80, 160})
    void encodesEveryChunkOnFullLink(int roundTripMillis) {
        runTransfer(8_000_000, roundTripMillis);

        assertThat((double) linkBytes).isLessThan(1.03 * BLOCK_COUNT * EDITED_BYTES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsEncodingAfterPause(boolean pausesSender) {
        SimulatedEventLoop loop = pausesSender ? senderLoop : receiverLoop;
        scheduler.schedule(Duration.ofSeconds(2), loop::pause);
        scheduler.schedule(Duration.ofMillis(2_700), loop::resume);

        runTransfer(20_000_000, 80);

        assertThat((double) linkBytes).isLessThan(1.03 * BLOCK_COUNT * EDITED_BYTES);
    }

    /** Encoding every chunk would take five times as long as encoding none. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void fillsLinkWhileBaseReadsAreSlow(boolean isSenderSlow) {
        long linkBytesPerSecond = 20_000_000;
        long readBytesPerSecond = linkBytesPerSecond / 5;
        (isSenderSlow ? senderLayers : receiverLayers).setSourceReadRate(readBytesPerSecond);
        // The first window is encoded before the sender can learn that the receiver is slow.
        double firstWindowBytes = isSenderSlow ? 0 : LinkCredit.MAX_BURST_BYTES * (BLOCK_BYTES / (double) EDITED_BYTES);

        double seconds = runTransfer(linkBytesPerSecond, 80);

        assertThat(seconds)
                .isLessThan((double) DELTA_BYTES / linkBytesPerSecond + firstWindowBytes / readBytesPerSecond);
    }

    /** Uncompressed chunks must not take the link from an encoder that nearly fills it. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void isNoSlowerThanEncodingEveryChunk(boolean isSenderSlow) {
        long readBytesPerSecond = 30_000_000;
        (isSenderSlow ? senderLayers : receiverLayers).setSourceReadRate(readBytesPerSecond);

        double seconds = runTransfer(readBytesPerSecond / 2, 80);

        assertThat(seconds).isLessThan((double) DELTA_BYTES / readBytesPerSecond);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void encodesEveryChunkWhileTheCodecIsMuchFasterThanTheLinkRate(boolean isSenderSlow) {
        ceilingBytesPerSecond = 8_000_000;
        (isSenderSlow ? senderLayers : receiverLayers).setSourceReadRate(3 * ceilingBytesPerSecond);

        runTransfer(ceilingBytesPerSecond, 80);

        assertThat((double) linkBytes).isLessThan(1.03 * BLOCK_COUNT * EDITED_BYTES);
    }

    @Test
    void sendsEqualDisksOnce() {
        targetContent = address -> generateBlock(-1 - address % (BLOCK_COUNT / 7));

        runTransfer(8_000_000, 80);

        assertThat((double) linkBytes).isLessThan(0.16 * DELTA_BYTES);
    }

    /** Returns the duration in seconds. */
    private double runTransfer(long linkBytesPerSecond, int roundTripMillis) {
        Duration oneWayDelay = Duration.ofMillis(roundTripMillis / 2);
        fabric.setDelay(oneWayDelay, oneWayDelay);
        fabric.setInboundQueue("south-1", new NetworkFabric.InboundQueue(linkBytesPerSecond, true));
        receiverLink.registerHandler(DeltaChunk.class, (_, chunk) -> {
            linkBytes += chunk.payload().getByteCount();
            sequencer.decompressChunk(chunk, receiverLayers, 0, 1, this::stageChunk);
        });
        Network region =
                new NetworkFabric(scheduler).attachNode(senderLink.getLocalNode(), senderLoop, List.of("north-1"));
        FlowScheduler flows =
                new LinkCoordinator(senderLoop, () -> ceilingBytesPerSecond).attachShard(0, senderLoop, region);
        var delta = new Delta(1, 1, Snapshot.INITIAL.id(), TARGET.id());
        DeltaTransfer transfer = new TransferScheduler(
                        senderLoop,
                        senderLink,
                        flows,
                        new IntakeCredit(),
                        TransferOptions.DEFAULT,
                        new EncoderResources(4, 1000))
                .startTransfer(
                        new DeltaTransfer.Plan(GROUP_ID, delta, 0, 1, TARGET, "south-1"),
                        0,
                        Precedence.createUnprotected(5, true),
                        senderLayers,
                        _ -> false);
        senderLink.registerHandler(ChunkFeedback.class, (_, feedback) -> transfer.handleFeedback(feedback));
        long startMillis = scheduler.getTimeMillis();
        scheduler.runUntil("the delta is staged", () -> stagedAddress == END_ADDRESS, Duration.ofMinutes(2));
        return (scheduler.getTimeMillis() - startMillis) / 1000.0;
    }

    private void stageChunk(DeltaChunk chunk) {
        assertThat(sequencer.offerChunk(chunk, stagedAddress)).isTrue();
        receiverLink.send(
                "north-1",
                new ChunkReceipt(
                        GROUP_ID,
                        TARGET.id(),
                        chunk.round(),
                        chunk.endAddress(),
                        new ChunkCredit(LinkCredit.createInitial(chunk.creditClass()), Integer.MAX_VALUE),
                        sequencer.getDecodeMillis()));
        for (DeltaChunk next = sequencer.pollChunk(stagedAddress);
                next != null;
                next = sequencer.pollChunk(stagedAddress)) {
            next.payload().blocks().releaseData();
            stagedAddress = next.endAddress();
        }
        receiverLink.send(
                "north-1",
                new ChunkAcknowledgement(
                        GROUP_ID, TARGET.id(), chunk.round(), stagedAddress, false, List.of(), CommitCredit.MAX_BYTES));
    }

    private ChangedBlocks createLayers(SimulatedEventLoop loop) {
        var layers = new ChangedBlocks(loop, BLOCK_COUNT, address -> targetContent.apply(address));
        layers.setBaseContent(BLOCK_COUNT, EncodedTransferTest::generateBlock);
        return layers;
    }

    private static byte[] generateEditedBlock(long address) {
        byte[] block = generateBlock(address);
        System.arraycopy(generateBlock(-1 - address), 0, block, 0, EDITED_BYTES);
        return block;
    }

    private static byte[] generateBlock(long seed) {
        byte[] block = new byte[BLOCK_BYTES];
        new SplittableRandom(seed).nextBytes(block);
        return block;
    }
}
