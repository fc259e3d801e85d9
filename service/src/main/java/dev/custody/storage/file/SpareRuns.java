package dev.custody.storage.file;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Obsolete run files that new runs may overwrite, which neither frees nor allocates their blocks. Thread-safe. */
final class SpareRuns {
    /** A file below this fraction of the limit saves too little, and many of them would make the search slow. */
    private static final int MIN_SIZE_DIVISOR = 256;

    private final long maxTotalBytes;

    /** The oldest first. */
    private final LinkedHashMap<String, Long> sizesByName = new LinkedHashMap<>();

    private long totalBytes;

    SpareRuns(long maxTotalBytes) {
        this.maxTotalBytes = maxTotalBytes;
    }

    /** Returns the files that the caller must delete: this one if it is not kept, or else those that it displaces. */
    synchronized List<String> addFile(String name, long sizeBytes) {
        if (sizeBytes <= maxTotalBytes / MIN_SIZE_DIVISOR || sizeBytes > maxTotalBytes) {
            return List.of(name);
        }
        List<String> displacedNames = removeOldest(maxTotalBytes - sizeBytes);
        totalBytes += sizeBytes;
        sizesByName.put(name, sizeBytes);
        return displacedNames;
    }

    /** Hands over the largest file of at most {@code maxBytes}, if there is one. */
    synchronized @Nullable String takeFile(long maxBytes) {
        Map.Entry<String, Long> largest = sizesByName.entrySet().stream()
                .filter(entry -> entry.getValue() <= maxBytes)
                .max(Map.Entry.comparingByValue())
                .orElse(null);
        if (largest == null) {
            return null;
        }
        String name = largest.getKey();
        totalBytes -= largest.getValue();
        sizesByName.remove(name);
        return name;
    }

    synchronized List<String> removeAll() {
        return removeOldest(0);
    }

    private List<String> removeOldest(long maxKeptBytes) {
        List<String> names = new ArrayList<>();
        while (totalBytes > maxKeptBytes) {
            Map.Entry<String, Long> oldest = sizesByName.pollFirstEntry();
            totalBytes -= oldest.getValue();
            names.add(oldest.getKey());
        }
        return names;
    }
}
