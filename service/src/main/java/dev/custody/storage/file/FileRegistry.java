package dev.custody.storage.file;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Numbers new files, and disposes of a file once no {@link Hold} contains it. */
public final class FileRegistry {
    private final GarbageFiles garbage;
    private final BackgroundReads reads;
    private final AtomicLong lastFileNumber;
    private final Map<String, Integer> holdCounts = new HashMap<>();

    FileRegistry(Volume volume, BackgroundReads reads, GarbageFiles garbage) {
        this.reads = reads;
        this.garbage = garbage;
        lastFileNumber = new AtomicLong(volume.listFiles().stream()
                .mapToLong(FileKind::parseNumber)
                .max()
                .orElse(0));
    }

    /** Keeps new numbers above one that a damaged group refers to although its file is missing. */
    public void reserveFileNumber(long number) {
        lastFileNumber.accumulateAndGet(number, Math::max);
    }

    /** The only method that may be called from a background thread. */
    public long allocateFileNumber() {
        return lastFileNumber.incrementAndGet();
    }

    public Hold holdFiles(Collection<String> names) {
        Hold hold = new Hold();
        hold.addFiles(names);
        return hold;
    }

    /** Disposes of the files among {@code names} that nothing holds. */
    public void discardFiles(Collection<String> names) {
        List<String> unheldNames = names.stream().filter(name -> !isHeld(name)).toList();
        if (!unheldNames.isEmpty()) {
            reads.runAfterPendingReads(() -> garbage.addFiles(unheldNames));
        }
    }

    public void setGarbagePolicy(GarbageFiles.Policy policy) {
        garbage.setPolicy(policy);
    }

    public boolean isHeld(String name) {
        return holdCounts.containsKey(name);
    }

    public boolean hasSingleHolder(String name) {
        return holdCounts.getOrDefault(name, 0) == 1;
    }

    /** The files that one owner still needs. */
    public final class Hold {
        private final Set<String> names = new LinkedHashSet<>();

        public void addFiles(Collection<String> addedNames) {
            for (String name : addedNames) {
                if (names.add(name)) {
                    holdCounts.merge(name, 1, Integer::sum);
                }
            }
        }

        public void releaseFiles(Predicate<String> isReleased) {
            discardFiles(takeFiles(isReleased));
        }

        /** Releases files without deleting them, and returns those that nothing holds now, which the caller owns. */
        public List<String> takeFiles(Predicate<String> isReleased) {
            List<String> releasedNames = names.stream().filter(isReleased).toList();
            for (String name : releasedNames) {
                names.remove(name);
                holdCounts.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1);
            }
            return releasedNames.stream().filter(name -> !isHeld(name)).toList();
        }

        public void releaseAll() {
            releaseFiles(_ -> true);
        }
    }
}
