package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.Layers;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnchangedBlockFilterTest {
    private static final long BASE_LAYER_ID = 0;
    private static final Extent ZEROES = new Extent(6, 8, true);
    private static final List<Extent> EXTENTS = List.of(new Extent(1, 6, false), ZEROES, new Extent(8, 10, false));

    private final Scheduler scheduler = new Scheduler(1);
    private final byte[] base = new byte[10 * BLOCK_BYTES];
    private final byte[] content;
    private final ChangedBlocks layers = new ChangedBlocks(new SimulatedEventLoop(scheduler), base);

    UnchangedBlockFilterTest() {
        scheduler.getRandom().nextBytes(base);
        content = base.clone();
    }

    @Test
    void keepsZeroesAndBlocksThatDifferInOneByte() {
        content[BLOCK_BYTES]++;
        content[5 * BLOCK_BYTES - 1]++;
        content[5 * BLOCK_BYTES + 7]++;
        content[9 * BLOCK_BYTES]++;

        assertFilterKeeps(
                BASE_LAYER_ID,
                List.of(new Extent(1, 2, false), new Extent(4, 6, false), ZEROES, new Extent(9, 10, false)));
    }

    @Test
    void keepsExtentWhoseBaseIsDamaged() {
        layers.setDamagedAddress(9);

        assertFilterKeeps(BASE_LAYER_ID, List.of(ZEROES, new Extent(8, 10, false)));
    }

    @Test
    void keepsEverythingWithoutBase() {
        assertFilterKeeps(Layers.EMPTY, EXTENTS);
    }

    private void assertFilterKeeps(long baseLayerId, List<Extent> expectedExtents) {
        CompletableFuture<BlockBatch> result = new CompletableFuture<>();
        UnchangedBlockFilter.filterBlocks(layers, baseLayerId, createBatch(EXTENTS), result::complete);
        scheduler.runUntil("the chunk is filtered", result::isDone, Duration.ofSeconds(1));

        assertThat(result.join().getBytes())
                .isEqualTo(createBatch(expectedExtents).getBytes());
    }

    private BlockBatch createBatch(List<Extent> extents) {
        var data = new ByteArrayOutputStream();
        extents.stream()
                .filter(extent -> !extent.zero())
                .forEach(extent -> data.write(
                        content, (int) extent.startAddress() * BLOCK_BYTES, (int) extent.countBlocks() * BLOCK_BYTES));
        return BlockBatch.create(extents, data.toByteArray());
    }
}
