package dev.custody.lab.bench.storm;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.storm.workload.DiskWrite;
import dev.custody.model.Blocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares one disk with a sequence of writes. It reads every block that block status reports as data, and every block
 * that either side of the split wrote. Block status reports the rest as zero.
 */
final class DiskComparison {
    private static final int MAX_READ_BLOCK_COUNT = 64;
    private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

    private record PendingRead(long startAddress, CompletableFuture<byte[]> reply) {}

    private final NbdClient disk;
    private final int diskIndex;
    private final Map<Long, DiskWrite> lastWritesByAddress = new HashMap<>();
    private final byte[] expectedBlock = new byte[BLOCK_BYTES];

    /** {@code expectedWrites} may include writes to the group's other disks. */
    DiskComparison(NbdClient disk, int diskIndex, List<DiskWrite> expectedWrites) {
        this.disk = disk;
        this.diskIndex = diskIndex;
        for (DiskWrite write : expectedWrites) {
            if (write.diskIndex() == diskIndex) {
                write.streamAddresses().forEach(address -> lastWritesByAddress.put(address, write));
            }
        }
    }

    /** Describes the first difference, or returns null. {@code absentWrites} are those that must have left no trace. */
    @Nullable
    String findMismatch(List<DiskWrite> absentWrites) throws IOException {
        NavigableSet<Long> addresses = new TreeSet<>();
        for (NbdClient.Extent extent : disk.listDataExtents()) {
            LongStream.range(
                            Blocks.toAddress(diskIndex, extent.offset()),
                            Blocks.toEndAddress(diskIndex, extent.offset() + extent.length()))
                    .forEach(addresses::add);
        }
        for (long address : lastWritesByAddress.keySet()) {
            if (!addresses.contains(address)) {
                return describeMismatch(address, "is reported as a hole");
            }
        }
        absentWrites.stream()
                .filter(write -> write.diskIndex() == diskIndex)
                .flatMapToLong(DiskWrite::streamAddresses)
                .forEach(addresses::add);
        return compareBlocks(addresses);
    }

    private @Nullable String compareBlocks(NavigableSet<Long> unreadAddresses) throws IOException {
        Queue<PendingRead> pendingReads = new ArrayDeque<>();
        while (!unreadAddresses.isEmpty() || !pendingReads.isEmpty()) {
            if (!unreadAddresses.isEmpty() && pendingReads.size() < GroupDisks.QUEUE_DEPTH) {
                pendingReads.add(readFirstRange(unreadAddresses));
                continue;
            }
            PendingRead read = pendingReads.remove();
            byte[] actual = disk.awaitReply(read.reply());
            for (int position = 0; position < actual.length; position += BLOCK_BYTES) {
                long address = read.startAddress() + position / BLOCK_BYTES;
                if (!Arrays.equals(actual, position, position + BLOCK_BYTES, generateBlock(address), 0, BLOCK_BYTES)) {
                    return describeMismatch(address, "has other content");
                }
            }
        }
        return null;
    }

    private PendingRead readFirstRange(NavigableSet<Long> unreadAddresses) {
        long startAddress = unreadAddresses.first();
        int blockCount = 0;
        while (blockCount < MAX_READ_BLOCK_COUNT && unreadAddresses.remove(startAddress + blockCount)) {
            blockCount++;
        }
        return new PendingRead(
                startAddress, disk.readAsync(Blocks.toOffset(diskIndex, startAddress), blockCount * BLOCK_BYTES));
    }

    private byte[] generateBlock(long address) {
        DiskWrite write = lastWritesByAddress.get(address);
        if (write == null) {
            return ZERO_BLOCK;
        }
        write.content().generateBlock(address, ByteBuffer.wrap(expectedBlock));
        return expectedBlock;
    }

    private String describeMismatch(long address, String problem) {
        DiskWrite write = lastWritesByAddress.get(address);
        return "the block at offset=%d %s, expected %s"
                .formatted(Blocks.toOffset(diskIndex, address), problem, write == null ? "zeroes" : write);
    }
}
