package dev.custody.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;

/** Damages a block in the files of simulated nodes. */
final class StoredBlocks {
    private StoredBlocks() {}

    /** Flips one bit of each copy of {@code block}, which must have reached a packed run on every node. */
    static void flipBlock(List<SimulatedNode> nodes, byte[] block) {
        flipBlock(nodes, block, fileName -> fileName.endsWith(".run"));
    }

    /** Also flips the copies in bulk and base files. */
    static void flipBlockOutsideLog(List<SimulatedNode> nodes, byte[] block) {
        flipBlock(nodes, block, fileName -> !fileName.endsWith(".log"));
    }

    /** Also flips the copies in the log. */
    static void flipBlockEverywhere(List<SimulatedNode> nodes, byte[] block) {
        flipBlock(nodes, block, _ -> true);
    }

    /** Does nothing if the node has the block only in its log. */
    static void flipCopiesOutsideLog(SimulatedNode node, byte[] block) {
        flipCopies(node.getVolume(), block, fileName -> !fileName.endsWith(".log"));
    }

    /** Makes the copy of {@code block} in a packed run of {@code node} unreadable. */
    static void breakBlock(SimulatedNode node, byte[] block) {
        InMemoryVolume volume = node.getVolume();
        for (String fileName : volume.listFiles()) {
            int position = fileName.endsWith(".run") ? findBlock(volume, fileName, block) : -1;
            if (position >= 0) {
                volume.breakSector(fileName, position);
            }
        }
        assertThat(volume.hasBrokenSector()).isTrue();
    }

    static boolean containsBlock(SimulatedNode node, byte[] block) {
        InMemoryVolume volume = node.getVolume();
        return volume.listFiles().stream().anyMatch(fileName -> findBlock(volume, fileName, block) >= 0);
    }

    private static void flipBlock(List<SimulatedNode> nodes, byte[] block, Predicate<String> isSearched) {
        for (SimulatedNode node : nodes) {
            assertThat(flipCopies(node.getVolume(), block, isSearched))
                    .as("copies on %s", node.getName())
                    .isPositive();
        }
    }

    private static int flipCopies(InMemoryVolume volume, byte[] block, Predicate<String> isSearched) {
        int flipCount = 0;
        for (String fileName : volume.listFiles()) {
            int position = isSearched.test(fileName) ? findBlock(volume, fileName, block) : -1;
            if (position >= 0) {
                volume.flipBit(fileName, position);
                flipCount++;
            }
        }
        return flipCount;
    }

    private static int findBlock(InMemoryVolume volume, String fileName, byte[] block) {
        ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(volume.getFileSize(fileName)));
        volume.read(fileName, 0, content);
        return new String(content.array(), ISO_8859_1).indexOf(new String(block, ISO_8859_1));
    }
}
