package dev.custody.lab.bench.storm.workload;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Draws the writes of one side of a group. Half overwrite mirrored data, and half land anywhere on its disks. */
final class WriteSource {
    private final StormParameters parameters;
    private final DataKind data;
    private final int diskCount;
    private final List<DiskWrite> mirroredWrites;
    private final SplittableRandom random;

    /** It writes only to the group's first {@code diskCount} disks. */
    WriteSource(
            StormParameters parameters,
            DataKind data,
            int diskCount,
            List<DiskWrite> mirroredWrites,
            SplittableRandom random) {
        this.parameters = parameters;
        this.data = data;
        this.diskCount = diskCount;
        this.mirroredWrites = mirroredWrites.stream()
                .filter(write -> write.diskIndex() < diskCount)
                .toList();
        this.random = random;
    }

    DiskWrite drawWrite() {
        return drawWrite(Long.MAX_VALUE);
    }

    /** Returns a write of one block anywhere on disk {@code diskIndex}. */
    DiskWrite drawBlockWrite(int diskIndex) {
        return new DiskWrite(
                diskIndex,
                random.nextLong(parameters.countBlocksPerDisk()) * BLOCK_BYTES,
                1,
                data.createContent(random.nextLong()));
    }

    /** Returns writes that cover exactly {@code distinctBlockCount} blocks, some of them more than once. */
    List<DiskWrite> drawWrites(long distinctBlockCount) {
        List<DiskWrite> writes = new ArrayList<>();
        Set<Long> addresses = new HashSet<>();
        while (addresses.size() < distinctBlockCount) {
            DiskWrite write = drawWrite(distinctBlockCount - addresses.size());
            write.streamAddresses().forEach(addresses::add);
            writes.add(write);
        }
        return writes;
    }

    /** Returns the exponentially distributed pause after which {@code write} keeps a mean of {@code bytesPerSecond}. */
    double drawPauseSeconds(DiskWrite write, double bytesPerSecond) {
        return random.nextExponential() * write.blockCount() * BLOCK_BYTES / bytesPerSecond;
    }

    private DiskWrite drawWrite(long maxBlockCount) {
        List<Long> sizesBytes = parameters.writeSizesBytes();
        int blockCount = (int) Math.min(maxBlockCount, sizesBytes.get(random.nextInt(sizesBytes.size())) / BLOCK_BYTES);
        int diskIndex = random.nextInt(diskCount);
        long blockIndex = random.nextLong(parameters.countBlocksPerDisk());
        if (!mirroredWrites.isEmpty() && random.nextBoolean()) {
            DiskWrite mirrored = mirroredWrites.get(random.nextInt(mirroredWrites.size()));
            diskIndex = mirrored.diskIndex();
            blockIndex = mirrored.offset() / BLOCK_BYTES + random.nextInt(mirrored.blockCount());
        }
        long offset = Math.min(blockIndex, parameters.countBlocksPerDisk() - blockCount) * BLOCK_BYTES;
        return new DiskWrite(diskIndex, offset, blockCount, data.createContent(random.nextLong()));
    }
}
