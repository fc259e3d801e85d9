package dev.custody.storage.layer;

import org.jspecify.annotations.Nullable;

/**
 * Mappings by their distinct start addresses, in a B-tree of two levels. Every write searches one on each replica, and a
 * {@code TreeMap} would miss the processor's cache at most of its levels: journal/write-path.md.
 */
final class MappingIndex {
    private static final int PAGE_CAPACITY = 64;

    /** No page is empty, and the key of each is its lowest start address. */
    private final SortedArray<SortedArray<Mapping>> pages = new SortedArray<>();

    private int mappingCount;

    int getMappingCount() {
        return mappingCount;
    }

    /** Returns the last mapping that starts at or before {@code address}. */
    @Nullable
    Mapping findFloorMapping(long address) {
        int pageIndex = pages.findFloorIndex(address);
        if (pageIndex < 0) {
            return null;
        }
        SortedArray<Mapping> page = pages.getValue(pageIndex);
        return page.getValue(page.findFloorIndex(address));
    }

    /** Returns the lowest start address above {@code address}, or {@code defaultAddress} if there is none. */
    long findNextStartAddress(long address, long defaultAddress) {
        int pageIndex = pages.findFloorIndex(address);
        if (pageIndex >= 0) {
            SortedArray<Mapping> page = pages.getValue(pageIndex);
            int nextIndex = page.findFloorIndex(address) + 1;
            if (nextIndex < page.getSize()) {
                return page.getKey(nextIndex);
            }
        }
        return pageIndex + 1 < pages.getSize() ? pages.getKey(pageIndex + 1) : defaultAddress;
    }

    /** No mapping in the index may have the same start address. */
    void addMapping(Mapping mapping) {
        long address = mapping.startAddress();
        if (mappingCount++ == 0) {
            pages.insertEntry(0, address, new SortedArray<>());
        }
        int pageIndex = Math.max(0, pages.findFloorIndex(address));
        SortedArray<Mapping> page = pages.getValue(pageIndex);
        page.insertEntry(page.findFloorIndex(address) + 1, address, mapping);
        pages.setKey(pageIndex, page.getKey(0));
        if (page.getSize() == PAGE_CAPACITY) {
            SortedArray<Mapping> nextPage = page.splitUpperHalf();
            pages.insertEntry(pageIndex + 1, nextPage.getKey(0), nextPage);
        }
    }

    /** {@code mapping} must be in the index. */
    void removeMapping(Mapping mapping) {
        int pageIndex = pages.findFloorIndex(mapping.startAddress());
        SortedArray<Mapping> page = pages.getValue(pageIndex);
        page.removeEntry(page.findFloorIndex(mapping.startAddress()));
        mappingCount--;
        if (page.getSize() == 0) {
            pages.removeEntry(pageIndex);
        } else {
            pages.setKey(pageIndex, page.getKey(0));
        }
    }
}
