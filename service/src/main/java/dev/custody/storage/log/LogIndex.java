package dev.custody.storage.log;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a group's entries are: the older ones in archives, and the tail in the shared log. It does no I/O. */
public final class LogIndex {
    private final List<Archive> archives;
    private final List<EntryLocation> tail;
    private long firstIndex;
    private long precedingTerm;

    public LogIndex(LogImage image) {
        archives = new ArrayList<>(image.archives());
        tail = new ArrayList<>(image.tail());
        firstIndex = image.firstIndex();
        precedingTerm = image.precedingTerm();
    }

    public LogImage createImage(long retainedIndex, byte[] replicaState) {
        return new LogImage(
                firstIndex, precedingTerm, List.copyOf(archives), List.copyOf(tail), retainedIndex, replicaState, null);
    }

    public long getFirstIndex() {
        return firstIndex;
    }

    public long getFirstTailIndex() {
        return archives.isEmpty() ? firstIndex : archives.getLast().lastIndex() + 1;
    }

    public long getLastIndex() {
        return getFirstTailIndex() + tail.size() - 1;
    }

    public long getTerm(long index) {
        if (index == firstIndex - 1) {
            return precedingTerm;
        }
        Archive archive = findArchive(index);
        return archive == null ? getTailLocation(index).term() : archive.term();
    }

    /** Returns null for an index in the tail. */
    public @Nullable Archive findArchive(long index) {
        if (index < firstIndex || index > getLastIndex()) {
            throw new IllegalArgumentException(
                    "index=%d is outside firstIndex=%d to lastIndex=%d".formatted(index, firstIndex, getLastIndex()));
        }
        if (index >= getFirstTailIndex()) {
            return null;
        }
        return archives.stream()
                .filter(archive -> index <= archive.lastIndex())
                .findFirst()
                .orElseThrow();
    }

    public EntryLocation getTailLocation(long index) {
        return tail.get(Math.toIntExact(index - getFirstTailIndex()));
    }

    /** Returns a view of the tail's entries after {@code previousIndex} up to {@code lastIndex}. */
    public List<EntryLocation> listTailLocations(long previousIndex, long lastIndex) {
        long firstTailIndex = getFirstTailIndex();
        int from = Math.clamp(previousIndex + 1 - firstTailIndex, 0, tail.size());
        return tail.subList(from, Math.clamp(lastIndex + 1 - firstTailIndex, from, tail.size()));
    }

    public void addLocation(EntryLocation location) {
        tail.add(location);
    }

    public void truncateAfter(long index) {
        listTailLocations(index, getLastIndex()).clear();
        archives.removeIf(archive -> archive.firstIndex() > index);
        archives.replaceAll(archive -> archive.truncateAfter(index));
    }

    /** Discards the entries up to {@code index}, except those that share an archive with a later entry. */
    public void discardThrough(long index) {
        while (!archives.isEmpty() && archives.getFirst().lastIndex() <= index) {
            Archive discarded = archives.removeFirst();
            firstIndex = discarded.lastIndex() + 1;
            precedingTerm = discarded.term();
        }
        List<EntryLocation> discarded = listTailLocations(0, index);
        if (!discarded.isEmpty()) {
            firstIndex += discarded.size();
            precedingTerm = discarded.getLast().term();
            discarded.clear();
        }
    }

    public List<Archive> listArchivesThrough(long index) {
        return archives.stream()
                .takeWhile(archive -> archive.lastIndex() <= index)
                .toList();
    }

    /** Returns the index up to which entries must be discarded for the archives to fit in {@code maxBytes}. */
    public long findExcessIndex(long maxBytes) {
        long byteCount = 0;
        for (Archive archive : archives.reversed()) {
            byteCount += archive.countRecordBytes();
            if (byteCount > maxBytes) {
                return archive.lastIndex();
            }
        }
        return 0;
    }

    /** Estimates the size of the entries after {@code previousIndex} up to {@code lastIndex}, taking those of an archive as equal. */
    public long estimateBytes(long previousIndex, long lastIndex) {
        long byteCount = listTailLocations(previousIndex, lastIndex).stream()
                .mapToLong(EntryLocation::length)
                .sum();
        for (Archive archive : archives) {
            long entryCount =
                    Math.min(lastIndex, archive.lastIndex()) - Math.max(previousIndex, archive.firstIndex() - 1);
            byteCount += archive.countRecordBytes()
                    * Math.max(0, entryCount)
                    / (archive.lastIndex() - archive.firstIndex() + 1);
        }
        return byteCount;
    }

    /** Switches to archives that extend the present ones, as far as they are still valid: to {@code lastValidIndex}. */
    public void replaceArchives(List<Archive> extendedArchives, long lastValidIndex) {
        if (!extendedArchives.isEmpty()) {
            listTailLocations(0, Math.min(extendedArchives.getLast().lastIndex(), lastValidIndex))
                    .clear();
            archives.clear();
            extendedArchives.stream()
                    .filter(archive -> archive.firstIndex() <= lastValidIndex)
                    .forEach(archive -> archives.add(archive.truncateAfter(lastValidIndex)));
        }
    }

    public List<String> listFiles() {
        return createImage(0, new byte[0]).listFiles();
    }
}
