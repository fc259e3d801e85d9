package dev.custody.lab.bench.write;

import dev.custody.cli.client.Deadline;
import java.time.Duration;
import java.util.Iterator;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Requests of 512 bytes to 16 KiB at any sector, three in four of them writes, for a time from the first one. */
final class UnalignedRequests implements Iterator<BlockRequest> {
    private static final int MAX_SECTOR_COUNT = 32;

    private final SplittableRandom random;
    private final long diskSectorCount;
    private final Duration runtime;
    private @Nullable Deadline deadline;

    UnalignedRequests(long seed, long diskBytes, Duration runtime) {
        this.random = new SplittableRandom(seed);
        this.diskSectorCount = diskBytes / BlockRequest.SECTOR_BYTES;
        this.runtime = runtime;
    }

    @Override
    public boolean hasNext() {
        return deadline == null || !deadline.hasExpired();
    }

    @Override
    public BlockRequest next() {
        if (deadline == null) {
            deadline = new Deadline(runtime);
        }
        int sectorCount = random.nextInt(1, MAX_SECTOR_COUNT + 1);
        return new BlockRequest(random.nextInt(4) > 0, random.nextLong(diskSectorCount - sectorCount + 1), sectorCount);
    }
}
