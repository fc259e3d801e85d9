package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Names;
import dev.custody.simulation.EqualChecksums;
import dev.custody.simulation.Scheduler;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupStore;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaHeader.LayerLink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Bits flip in one node's blocks while a client overwrites them. All blocks have the same CRC32C, so only a repair that
 * identifies the version keeps every layer of that node equal to the other replicas'.
 */
final class DamageSimulation implements SeededRun {
    private static final int BLOCK_COUNT = 32;
    private static final int ROUND_COUNT = 6;

    private final List<String> trace = new ArrayList<>();
    private final PairFixture pair;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final byte[] expected = new byte[BLOCK_COUNT * BLOCK_BYTES];
    private final DiskSet disks;

    DamageSimulation(long seed) {
        pair = new PairFixture(seed, 1 << 20);
        scheduler = pair.scheduler;
        random = scheduler.getRandom();
        disks = new DiskSet(pair.north.region().chooseNode().getProcess(), () -> {
            throw new AssertionError("a request was refused");
        });
    }

    @Override
    public List<String> getTrace() {
        return trace;
    }

    @Override
    public void run() {
        disks.attachDisks(GROUP_NAME, null, null, () -> {});
        scheduler.runUntil("the disks are attached", disks::isAttached, Site.RECOVERY_TIMEOUT);
        pair.awaitWrite(startWrite(0, BLOCK_COUNT));
        pair.awaitMirrored();
        SimulatedNode damagedNode = random.nextBoolean()
                ? pair.findPrimary(pair.north)
                : pair.north.region().chooseNode();
        if (random.nextBoolean()) {
            trace.add("cut the link, which retains the fork");
            pair.cutLink();
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            scheduler.runFor(Duration.ofSeconds(12));
            damageBlocksUnderWrites(damagedNode);
            checkLayers(damagedNode);
        }
    }

    private void damageBlocksUnderWrites(SimulatedNode node) {
        for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
            int offset = random.nextInt(BLOCK_COUNT) * BLOCK_BYTES;
            trace.add("flip the block at offset=%d on %s".formatted(offset, node.getName()));
            StoredBlocks.flipCopiesOutsideLog(node, Arrays.copyOfRange(expected, offset, offset + BLOCK_BYTES));
        }
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        int firstReadIndex = random.nextInt(BLOCK_COUNT);
        for (int index = 0; index < BLOCK_COUNT; index++) {
            writes.add(startWrite(random.nextInt(BLOCK_COUNT), 1));
            scheduler.runFor(scheduler.drawDuration(Duration.ZERO, Duration.ofMillis(4)));
            if (index == firstReadIndex) {
                readLayerIfIntact(node, listLayerIds(node).getLast());
            }
        }
        writes.forEach(pair::awaitWrite);
    }

    private void checkLayers(SimulatedNode damagedNode) {
        long deadlineMillis = scheduler.getTimeMillis() + Site.RECOVERY_TIMEOUT.toMillis();
        do {
            assertThat(scheduler.getTimeMillis()).as("time without a repair").isLessThan(deadlineMillis);
            scheduler.runFor(Duration.ofSeconds(8));
        } while (!listLayerIds(damagedNode).stream().allMatch(id -> readLayerIfIntact(damagedNode, id) != null));
        assertThat(Arrays.mismatch(
                        readLayerIfIntact(damagedNode, listLayerIds(damagedNode).getLast()), expected))
                .as("first wrong byte of the head on %s", damagedNode.getName())
                .isEqualTo(-1);
        for (SimulatedNode node : pair.north.region().listNodes()) {
            for (long layerId : listLayerIds(node)) {
                if (getStore(damagedNode).containsLayer(layerId)) {
                    assertThat(Arrays.mismatch(
                                    readLayerIfIntact(damagedNode, layerId), readLayerIfIntact(node, layerId)))
                            .as("first byte of layerId=%d that differs from %s", layerId, node.getName())
                            .isEqualTo(-1);
                }
            }
        }
    }

    private CompletableFuture<Void> startWrite(int firstBlockIndex, int blockCount) {
        byte[] data = new byte[blockCount * BLOCK_BYTES];
        random.nextBytes(data);
        int offset = firstBlockIndex * BLOCK_BYTES;
        System.arraycopy(EqualChecksums.embedChecksums(data, offset), 0, expected, offset, data.length);
        CompletableFuture<Void> written = new CompletableFuture<>();
        disks.write(0, offset, data.length, data, () -> written.complete(null));
        return written;
    }

    /** Returns null after damage, which the store reports to its listener. */
    private static byte[] readLayerIfIntact(SimulatedNode node, long layerId) {
        byte[] content = new byte[BLOCK_COUNT * BLOCK_BYTES];
        try {
            getStore(node)
                    .getLayers()
                    .readChanges(Layers.EMPTY, layerId, 0, BLOCK_COUNT, BLOCK_COUNT)
                    .blocks()
                    .copyTo(0, 0, content);
            return content;
        } catch (CorruptDataException _) {
            return null;
        }
    }

    private static List<Long> listLayerIds(SimulatedNode node) {
        ReplicaExport export = getStore(node).startExport(List.of());
        export.close();
        return export.getHeader().layers().stream().map(LayerLink::layerId).toList();
    }

    private static GroupStore getStore(SimulatedNode node) {
        return node.getProcess().store().openGroup(Names.deriveGroupId(GROUP_NAME));
    }
}
