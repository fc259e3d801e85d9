package dev.custody.lab.bench.fleet;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.local.LocalCluster;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** The only disk of the group {@link #GROUP_NAME}, of which {@code blockCount} separate blocks are zeroed. */
record ScatteredDisk(LocalCluster cluster, int blockCount) {
    static final String GROUP_NAME = "scattered";

    private static final int QUEUE_DEPTH = 512;

    /** Changed blocks are this many blocks apart, so that no two form one extent. */
    private static final int BLOCK_STRIDE = 4;

    /** A prime above every block count, so multiplying by it permutes the blocks. */
    private static final long PERMUTATION_FACTOR = 2_654_435_761L;

    long getSizeBytes() {
        return computeOffset(blockCount);
    }

    /** Returns the offset of the changed block with {@code index}. */
    static long computeOffset(long index) {
        return index * BLOCK_STRIDE * BLOCK_BYTES;
    }

    NbdClient connectDisk(String region) throws IOException {
        return NbdClient.connect(
                cluster.listNodes(region).getFirst().nbdUrl(), GROUP_NAME + "/" + Fleet.formatDiskName(0));
    }

    void zeroBlocks(String region) throws IOException {
        try (NbdClient client = connectDisk(region)) {
            Queue<CompletableFuture<Void>> replies = new ArrayDeque<>();
            for (long index = 0; index < blockCount; index++) {
                if (replies.size() == QUEUE_DEPTH) {
                    client.awaitReply(replies.remove());
                }
                replies.add(
                        client.writeZeroesAsync(computeOffset(index * PERMUTATION_FACTOR % blockCount), BLOCK_BYTES));
            }
            for (CompletableFuture<Void> reply : replies) {
                client.awaitReply(reply);
            }
        }
    }
}
