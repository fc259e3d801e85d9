package dev.custody.storage.layer;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.IndexCache;
import dev.custody.storage.file.StorageContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest of a fixed list of runs that has each address. A layer that lies behind 1,000 recovery points has as many runs,
 * and a read would otherwise search the index of each. The directory's pages are computed on demand, and stay in the {@link IndexCache}. Thread-safe.
 */
public final class RunDirectory {
    private static final int PAGE_BLOCK_COUNT = 1_024;
    private static final int NO_RUN = -1;

    private final List<BlockSource> sources;
    private final List<Run> runs;

    /** The index in {@link #sources} of each run. */
    private final int[] runSourceIndexes;

    private final BitSet otherSourceIndexes = new BitSet();
    private final String cacheName;

    /** {@code sources} are ordered oldest first. The pages of {@code previous} stay in use if it has the same runs. */
    RunDirectory(List<BlockSource> sources, @Nullable RunDirectory previous, IndexCache cache) {
        this.sources = sources;
        runSourceIndexes = IntStream.range(0, sources.size())
                .filter(index -> sources.get(index) instanceof Run)
                .toArray();
        runs = Arrays.stream(runSourceIndexes)
                .mapToObj(index -> (Run) sources.get(index))
                .toList();
        otherSourceIndexes.set(0, sources.size());
        Arrays.stream(runSourceIndexes).forEach(otherSourceIndexes::clear);
        cacheName = previous != null && previous.runs.equals(runs) ? previous.cacheName : cache.generateName();
    }

    /** Omits the runs that supply no block of the range. The search reads more indexes than the range needs, so damage is left to the read itself. */
    public List<BlockSource> selectSources(StorageContext context, long startAddress, long endAddress) {
        try {
            BitSet sourceIndexes = findNewestRuns(context, startAddress, endAddress);
            sourceIndexes.or(otherSourceIndexes);
            return sourceIndexes.stream().mapToObj(sources::get).toList();
        } catch (CorruptDataException _) {
            return sources;
        }
    }

    private BitSet findNewestRuns(StorageContext context, long startAddress, long endAddress) {
        BitSet sourceIndexes = new BitSet(sources.size());
        for (long address = startAddress; address < endAddress; ) {
            long pageAddress = address - address % PAGE_BLOCK_COUNT;
            var key = new IndexCache.Key(cacheName, pageAddress, PAGE_BLOCK_COUNT * Integer.BYTES);
            int[] page =
                    context.indexCache().computeIfAbsent(key, int[].class, () -> computePage(context, pageAddress));
            for (; address < Math.min(endAddress, pageAddress + PAGE_BLOCK_COUNT); address++) {
                int runIndex = page[(int) (address - pageAddress)];
                if (runIndex != NO_RUN) {
                    sourceIndexes.set(runSourceIndexes[runIndex]);
                }
            }
        }
        return sourceIndexes;
    }

    private int[] computePage(StorageContext context, long pageAddress) {
        int[] page = new int[PAGE_BLOCK_COUNT];
        Arrays.fill(page, NO_RUN);
        long endAddress = pageAddress + PAGE_BLOCK_COUNT;
        int remainingCount = PAGE_BLOCK_COUNT;
        for (int runIndex = runs.size() - 1; runIndex >= 0 && remainingCount > 0; runIndex--) {
            BlockSource.Cursor cursor = runs.get(runIndex).openCursor(context, endAddress);
            for (long address = pageAddress; address < endAddress; ) {
                Mapping mapping = cursor.findMapping(address);
                long mappingEndAddress = Math.min(mapping.endAddress(), endAddress);
                for (; !(mapping instanceof Mapping.Gap) && address < mappingEndAddress; address++) {
                    if (page[(int) (address - pageAddress)] == NO_RUN) {
                        page[(int) (address - pageAddress)] = runIndex;
                        remainingCount--;
                    }
                }
                address = mappingEndAddress;
            }
        }
        return page;
    }
}
