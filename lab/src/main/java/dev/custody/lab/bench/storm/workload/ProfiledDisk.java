package dev.custody.lab.bench.storm.workload;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.lab.bench.storm.workload.BlockContent.TextRows;
import dev.custody.model.Blocks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The base and the changes of a disk that follows a {@link ChangeProfile}. The disk starts with a fully written
 * table, of which a side edits every second block on average. The files follow it, in another order on each disk.
 */
final class ProfiledDisk {
    private static final int FILE_BLOCK_COUNT = 32;
    private static final int BASE_WRITE_BLOCK_COUNT = 64;

    private record FileContent(long seed, int blockCount) {}

    private final ChangeProfile profile;
    private final int diskIndex;
    private final long tableBlockCount;
    private final long baseBlockCount;
    private final TextRows base;

    private ProfiledDisk(ChangeProfile profile, int diskIndex, long maxChangedCount, long baseSeed) {
        this.profile = profile;
        this.diskIndex = diskIndex;
        long editedCount = profile.countEditedBlocks(maxChangedCount);
        tableBlockCount = 2 * editedCount;
        baseBlockCount = tableBlockCount + Math.round((maxChangedCount - editedCount) * profile.overwrittenShare());
        base = createRows(baseSeed, 0);
    }

    /** Each side changes exactly its count of blocks. A disk needs twice its share of the larger count. */
    static Divergence drawDivergence(
            ChangeProfile profile,
            int diskCount,
            long survivorBlockCount,
            long loserBlockCount,
            SplittableRandom random) {
        List<DiskWrite> baseWrites = new ArrayList<>();
        List<DiskWrite> survivorWrites = new ArrayList<>();
        List<DiskWrite> loserWrites = new ArrayList<>();
        long contentSeed = 0;
        for (int diskIndex = 0; diskIndex < diskCount; diskIndex++) {
            contentSeed = diskIndex % profile.copyCount() == 0 ? random.nextLong() : contentSeed;
            var contentRandom = new SplittableRandom(contentSeed);
            long survivorCount = (survivorBlockCount + diskIndex) / diskCount;
            long loserCount = (loserBlockCount + diskIndex) / diskCount;
            var disk =
                    new ProfiledDisk(profile, diskIndex, Math.max(survivorCount, loserCount), contentRandom.nextLong());
            baseWrites.addAll(disk.listBaseWrites());
            survivorWrites.addAll(disk.drawChanges(survivorCount, contentRandom, random));
            loserWrites.addAll(disk.drawChanges(loserCount, contentRandom, random));
        }
        // In address order, the nodes would store the changes sequentially, and read them faster than real ones.
        Collections.shuffle(survivorWrites, random);
        Collections.shuffle(loserWrites, random);
        return new Divergence(baseWrites, survivorWrites, loserWrites);
    }

    private List<DiskWrite> listBaseWrites() {
        List<DiskWrite> writes = new ArrayList<>();
        for (long blockIndex = 0; blockIndex < baseBlockCount; blockIndex += BASE_WRITE_BLOCK_COUNT) {
            int blockCount = (int) Math.min(BASE_WRITE_BLOCK_COUNT, baseBlockCount - blockIndex);
            writes.add(new DiskWrite(diskIndex, blockIndex * BLOCK_BYTES, blockCount, base));
        }
        return writes;
    }

    private List<DiskWrite> drawChanges(
            long changedCount, SplittableRandom contentRandom, SplittableRandom layoutRandom) {
        long editedCount = profile.countEditedBlocks(changedCount);
        List<DiskWrite> writes = drawEdits(editedCount, contentRandom.split());
        writes.addAll(drawFiles(changedCount - editedCount, contentRandom.split(), layoutRandom));
        return writes;
    }

    /** Extents and gaps have geometric lengths. The gaps end once they have used the table's unedited blocks. */
    private List<DiskWrite> drawEdits(long editedCount, SplittableRandom random) {
        List<DiskWrite> writes = new ArrayList<>();
        long blockIndex = 0;
        long remainingCount = editedCount;
        while (remainingCount > 0) {
            blockIndex = Math.min(blockIndex + drawRunLength(random), tableBlockCount - remainingCount);
            int blockCount = (int) Math.min(drawRunLength(random), remainingCount);
            TextRows content = base.editRows(random.nextLong(), profile.editedRowCount());
            writes.add(new DiskWrite(diskIndex, blockIndex * BLOCK_BYTES, blockCount, content));
            blockIndex += blockCount;
            remainingCount -= blockCount;
        }
        return writes;
    }

    private List<DiskWrite> drawFiles(long blockCount, SplittableRandom contentRandom, SplittableRandom layoutRandom) {
        List<FileContent> files = new ArrayList<>();
        for (long remainingCount = blockCount; remainingCount > 0; remainingCount -= FILE_BLOCK_COUNT) {
            files.add(new FileContent(contentRandom.nextLong(), (int) Math.min(FILE_BLOCK_COUNT, remainingCount)));
        }
        Collections.shuffle(files, layoutRandom);
        List<DiskWrite> writes = new ArrayList<>();
        long offset = tableBlockCount * BLOCK_BYTES;
        for (FileContent file : files) {
            writes.add(new DiskWrite(diskIndex, offset, file.blockCount(), createRows(file.seed(), offset)));
            offset += (long) file.blockCount() * BLOCK_BYTES;
        }
        return writes;
    }

    private TextRows createRows(long seed, long offset) {
        return new TextRows(seed, Blocks.toAddress(diskIndex, offset), profile.hexWordCount());
    }

    private static int drawRunLength(SplittableRandom random) {
        return 1 + Long.numberOfTrailingZeros(random.nextLong());
    }
}
