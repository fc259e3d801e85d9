package dev.custody.lab.bench.storm.workload;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.Blocks;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.stream.LongStream;

/** One block-aligned write to a group. No two writes put the same data at one address. */
public record DiskWrite(int diskIndex, long offset, int blockCount, BlockContent content) {
    public static long countDistinctBlocks(Collection<DiskWrite> writes) {
        long blockCount = 0;
        long endAddress = 0;
        for (DiskWrite write : writes.stream()
                .sorted(Comparator.comparingLong(DiskWrite::getStartAddress))
                .toList()) {
            blockCount += Math.max(0, write.getEndAddress() - Math.max(endAddress, write.getStartAddress()));
            endAddress = Math.max(endAddress, write.getEndAddress());
        }
        return blockCount;
    }

    long getStartAddress() {
        return Blocks.toAddress(diskIndex, offset);
    }

    long getEndAddress() {
        return getStartAddress() + blockCount;
    }

    public LongStream streamAddresses() {
        return LongStream.range(getStartAddress(), getEndAddress());
    }

    public boolean overlapsWrite(DiskWrite other) {
        return getStartAddress() < other.getEndAddress() && other.getStartAddress() < getEndAddress();
    }

    public byte[] generateData() {
        ByteBuffer data = ByteBuffer.allocate(blockCount * BLOCK_BYTES);
        streamAddresses().forEach(address -> content.generateBlock(address, data));
        return data.array();
    }
}
