package dev.custody.storage.layer;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.IndexCache;
import dev.custody.storage.file.StorageContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the newest of a fixed list of runs that has each address. A layer that lies behind 1,000 recovery points has as many runs,
 * and a read would otherwise search the index of each. The directory's pages are computed on demand, and stay in the {@link IndexCache}. Thread-safe.
 */
public final class RunDirectory {
    private static final int PAGE_BLOCK_COUNT = 1_024;
    private static final int NO_RUN = -1;

    private final List<Run> runs;
    private final String cacheName;

    /** {@code sources} are ordered oldest first. */
    RunDirectory(List<BlockSource> sources, IndexCache cache) {
        runs = sources.stream()
                .filter(Run.class::isInstance)
                .map(Run.class::cast)
                .toList();
        cacheName = cache.generateName();
    }

    /**
     * Returns {@code sources}, which {@link #hasRunsOf} must accept, without the runs that supply no block of the range. The search
     * reads more indexes than the range needs, so damage is left to the read itself.
     */
    public List<BlockSource> selectSources(
            StorageContext context, List<BlockSource> sources, long startAddress, long endAddress) {
        BitSet neededRuns;
        try {
            neededRuns = findNewestRuns(context, startAddress, endAddress);
        } catch (CorruptDataException _) {
            return sources;
        }
        List<BlockSource> selected = new ArrayList<>();
        int runIndex = 0;
        for (BlockSource source : sources) {
            if (!(source instanceof Run) || neededRuns.get(runIndex++)) {
                selected.add(source);
            }
        }
        return selected;
    }

    @SuppressWarnings("ReferenceEquality") // Equal copies of a run only cost a new directory.
    boolean hasRunsOf(List<BlockSource> sources) {
        int runIndex = 0;
        for (BlockSource source : sources) {
            if (source instanceof Run && (runIndex == runs.size() || source != runs.get(runIndex++))) {
                return false;
            }
        }
        return runIndex == runs.size();
    }

    private BitSet findNewestRuns(StorageContext context, long startAddress, long endAddress) {
        BitSet runIndexes = new BitSet(runs.size());
        for (long address = startAddress; address < endAddress; ) {
            long pageAddress = address - address % PAGE_BLOCK_COUNT;
            var key = new IndexCache.Key(cacheName, pageAddress, PAGE_BLOCK_COUNT * Integer.BYTES);
            int[] page =
                    context.indexCache().computeIfAbsent(key, int[].class, () -> computePage(context, pageAddress));
            for (; address < Math.min(endAddress, pageAddress + PAGE_BLOCK_COUNT); address++) {
                int runIndex = page[(int) (address - pageAddress)];
                if (runIndex != NO_RUN) {
                    runIndexes.set(runIndex);
                }
            }
        }
        return runIndexes;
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
