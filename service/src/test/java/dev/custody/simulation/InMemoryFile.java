package dev.custody.simulation;

import dev.custody.storage.file.Volume;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** A sparse file of an {@link InMemoryVolume}. Pages are never modified, so copies and versions share them. */
final class InMemoryFile {
    private static final int PAGE_BYTES = 4096;
    private static final int SECTOR_BYTES = 512;
    private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

    private final NavigableMap<Long, byte[]> pages = new TreeMap<>();

    /** The earlier versions, from the durable one on, of each page changed since the last sync. */
    private final Map<Long, List<byte[]>> earlierVersions = new TreeMap<>();

    /** The pages whose writeback failed and that have not been written since. A sync skips them. */
    private final Set<Long> failedPageIndexes = new TreeSet<>();

    private final NavigableSet<Long> brokenPageIndexes = new TreeSet<>();
    private long size;
    private long durableSize;

    long getSize() {
        return size;
    }

    long getAllocatedBytes() {
        return (long) pages.size() * PAGE_BYTES;
    }

    void breakPage(long position) {
        brokenPageIndexes.add(position / PAGE_BYTES);
    }

    void mendPages() {
        brokenPageIndexes.clear();
    }

    boolean hasBrokenPage() {
        return !brokenPageIndexes.isEmpty();
    }

    boolean overlapsBrokenPage(long startPosition, long endPosition) {
        Long pageIndex = brokenPageIndexes.ceiling(startPosition / PAGE_BYTES);
        return pageIndex != null && pageIndex * PAGE_BYTES < endPosition;
    }

    boolean splitsBrokenPage(long startPosition, long endPosition) {
        return (startPosition % PAGE_BYTES != 0 && brokenPageIndexes.contains(startPosition / PAGE_BYTES))
                || (endPosition % PAGE_BYTES != 0 && brokenPageIndexes.contains(endPosition / PAGE_BYTES));
    }

    void read(long position, ByteBuffer target) {
        for (long current = position; target.hasRemaining(); ) {
            int offset = (int) (current % PAGE_BYTES);
            int length = Math.min(target.remaining(), PAGE_BYTES - offset);
            target.put(getPage(current / PAGE_BYTES), offset, length);
            current += length;
        }
    }

    void write(long position, ByteBuffer source) {
        for (long current = position; source.hasRemaining(); ) {
            int offset = (int) (current % PAGE_BYTES);
            int length = Math.min(source.remaining(), PAGE_BYTES - offset);
            source.get(copyPageForChange(current / PAGE_BYTES), offset, length);
            brokenPageIndexes.remove(current / PAGE_BYTES);
            current += length;
            size = Math.max(size, current);
        }
    }

    void punchHole(long position, long length) {
        long endPosition = position + length;
        for (long pageIndex : List.copyOf(pages.subMap(position / PAGE_BYTES, Math.ceilDiv(endPosition, PAGE_BYTES))
                .keySet())) {
            int from = Math.clamp(position - pageIndex * PAGE_BYTES, 0, PAGE_BYTES);
            int to = Math.clamp(endPosition - pageIndex * PAGE_BYTES, 0, PAGE_BYTES);
            Arrays.fill(copyPageForChange(pageIndex), from, to, (byte) 0);
            if (to - from == PAGE_BYTES) {
                pages.remove(pageIndex);
                brokenPageIndexes.remove(pageIndex);
            }
        }
    }

    /** The new size is durable at once, which a file system may also choose. */
    void truncate(long newSize) {
        if (newSize < size) {
            punchHole(newSize, size + PAGE_BYTES - newSize);
            size = newSize;
            durableSize = Math.min(durableSize, newSize);
        }
    }

    long findData(long position) {
        Long pageIndex = pages.ceilingKey(position / PAGE_BYTES);
        return pageIndex == null || position >= size ? Volume.NO_DATA : Math.max(position, pageIndex * PAGE_BYTES);
    }

    void sync() {
        earlierVersions.keySet().retainAll(failedPageIndexes);
        durableSize = size;
    }

    void failWriteback() {
        failedPageIndexes.addAll(earlierVersions.keySet());
    }

    InMemoryFile copy() {
        InMemoryFile copy = new InMemoryFile();
        copy.pages.putAll(pages);
        copy.size = size;
        copy.brokenPageIndexes.addAll(brokenPageIndexes);
        copy.sync();
        return copy;
    }

    /** Returns a file in which each unsynced sector has its latest content or any earlier one since the last sync. */
    InMemoryFile copyAfterCrash(RandomGenerator random, double survivalProbability) {
        InMemoryFile copy = copy();
        earlierVersions.forEach((pageIndex, versions) -> {
            byte[] page = copy.copyPageForChange(pageIndex);
            for (int offset = 0; offset < PAGE_BYTES; offset += SECTOR_BYTES) {
                if (random.nextDouble() >= survivalProbability) {
                    int versionIndex = survivalProbability == 0 ? 0 : random.nextInt(versions.size());
                    System.arraycopy(versions.get(versionIndex), offset, page, offset, SECTOR_BYTES);
                }
            }
        });
        if (random.nextDouble() >= survivalProbability) {
            copy.size = random.nextLong(durableSize, size + 1);
            copy.punchHole(copy.size, size + PAGE_BYTES - copy.size);
        }
        copy.sync();
        return copy;
    }

    private byte[] getPage(long pageIndex) {
        return pages.getOrDefault(pageIndex, ZERO_PAGE);
    }

    private byte[] copyPageForChange(long pageIndex) {
        failedPageIndexes.remove(pageIndex);
        byte[] previous = getPage(pageIndex);
        earlierVersions.computeIfAbsent(pageIndex, _ -> new ArrayList<>()).add(previous);
        byte[] page = previous.clone();
        pages.put(pageIndex, page);
        return page;
    }
}
