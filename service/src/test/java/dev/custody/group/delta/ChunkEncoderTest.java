package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.ChunkPayload;
import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When the encoder reads the base, and how much of it. */
class ChunkEncoderTest {
    private static final int BLOCK_COUNT = 256;
    private static final List<Extent> EXTENTS = List.of(new Extent(0, BLOCK_COUNT, false));

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final byte[] baseContent = generateContent();
    private final ChangedBlocks layers = new ChangedBlocks(loop, baseContent);
    private final ChunkEncoder encoder = new ChunkEncoder(
            new ChunkCompressor(loop, 4), new EncodingBudget(loop, () -> false, () -> Long.MAX_VALUE), layers, 0, 1);

    ChunkEncoderTest() {
        layers.setBaseContent(baseContent);
    }

    @Test
    void usesBaseThatResemblesChunk() {
        assertThat(encodeContent(baseContent).baseExtents()).isEqualTo(EXTENTS);
    }

    @Test
    void samplesOnlyAfterChunkWithoutGain() {
        encodeContent(baseContent);
        long sampleBlockCount = layers.getBaseReadBlockCount() - BLOCK_COUNT;

        encodeContent(baseContent);
        encodeContent(generateContent());
        encodeContent(generateContent());

        assertThat(layers.getBaseReadBlockCount()).isEqualTo(3L * BLOCK_COUNT + 2 * sampleBlockCount);
    }

    @Test
    void samplesUnrelatedDataRarelyAndResumesAfterIt() {
        byte[] unrelatedContent = generateContent();
        int chunkCount = 100;
        for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
            assertThat(encodeContent(unrelatedContent).isCompressed()).isFalse();
        }
        assertThat(layers.getBaseReadBlockCount()).isBetween(1L, (long) chunkCount * BLOCK_COUNT / 100);

        assertThat(IntStream.range(0, 9).mapToObj(_ -> encodeContent(baseContent)))
                .anyMatch(ChunkPayload::isCompressed);
    }

    @Test
    void startsNoReadAfterClose() {
        startEncoding(baseContent);
        long sampleBlockCount = layers.getBaseReadBlockCount();

        encoder.close();
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(layers.getBaseReadBlockCount()).isEqualTo(sampleBlockCount);
    }

    private ChunkPayload encodeContent(byte[] content) {
        CompletableFuture<ChunkPayload> payload = startEncoding(content);
        scheduler.runUntil("the chunk is encoded", payload::isDone, Duration.ofSeconds(1));
        return payload.join();
    }

    private CompletableFuture<ChunkPayload> startEncoding(byte[] content) {
        CompletableFuture<ChunkPayload> payload = new CompletableFuture<>();
        BlockBatch blocks = BlockBatch.create(EXTENTS, content);
        encoder.encodeBlocks(blocks, DuplicateFinder.Candidates.selectBase(blocks), payload::complete);
        return payload;
    }

    private byte[] generateContent() {
        byte[] content = new byte[BLOCK_COUNT * BLOCK_BYTES];
        scheduler.getRandom().nextBytes(content);
        return content;
    }
}
