package dev.custody.simulation;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.UnreadableSectorException;
import dev.custody.storage.file.Volume;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * A sparse {@link Volume} on the heap that knows which changes are durable. It outlives the processes that use it: a
 * killed process simply leaves it as it is, and {@link #crash} models a power loss. Not thread-safe.
 */
public final class InMemoryVolume implements Volume {
    /** Thrown in place of a change, as by a process that dies or a disk that fails at that point. */
    public static final class InjectedFailure extends UncheckedIOException {
        private static final long serialVersionUID = 1;

        InjectedFailure() {
            super(new IOException("injected volume failure"));
        }
    }

    /** An unsynced directory change, which happens as a whole or not at all. A null name is absent. */
    private record DirectoryChange(String removedName, String addedName, InMemoryFile file) {}

    private record FlippedByte(String name, long position) {}

    private final List<FlippedByte> flippedBytes = new ArrayList<>();
    private final List<FlippedByte> bytesFlippedUnderCache = new ArrayList<>();
    private final Map<String, InMemoryFile> files = new TreeMap<>();
    private final Map<String, InMemoryFile> durableFiles = new TreeMap<>();
    private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
    private final List<String> createdNames = new ArrayList<>();
    private final Map<String, Long> writtenByteCountsByName = new HashMap<>();
    private long capacityBytes = 1L << 40;
    private long maxFreeBytes = Long.MAX_VALUE;
    private long remainingChangeCount = Long.MAX_VALUE;
    private Runnable writeListener = () -> {};
    private Runnable accessListener = () -> {};
    private Predicate<String> hasReadErrors = _ -> false;
    private long readByteCount;
    private long flippedByteReadCount;
    private long cacheLookupCount;
    private boolean isCold;

    /** Models a power loss: each unsynced sector and directory change independently survives or is lost. */
    public void crash(RandomGenerator random) {
        double survivalProbability = random.nextInt(5) / 4.0;
        for (DirectoryChange change : unsyncedChanges) {
            if (random.nextDouble() < survivalProbability) {
                applyChange(change, durableFiles);
            }
        }
        unsyncedChanges.clear();
        files.clear();
        durableFiles.replaceAll((_, file) -> file.copyAfterCrash(random, survivalProbability));
        files.putAll(durableFiles);
    }

    /** Returns an independent volume on which the present content is durable, like a backup of the disk. */
    public InMemoryVolume copy() {
        InMemoryVolume copy = new InMemoryVolume();
        files.forEach((name, file) -> copy.files.put(name, file.copy()));
        copy.durableFiles.putAll(copy.files);
        copy.capacityBytes = capacityBytes;
        return copy;
    }

    /** Returns an independent volume with what {@link #crash} could leave of this one. */
    public InMemoryVolume copyAfterCrash(RandomGenerator random) {
        InMemoryVolume copy = new InMemoryVolume();
        copy.durableFiles.putAll(durableFiles);
        copy.unsyncedChanges.addAll(unsyncedChanges);
        copy.capacityBytes = capacityBytes;
        copy.crash(random);
        return copy;
    }

    /** Lets {@code changeCount} more changes or syncs succeed, and makes the next one throw {@link InjectedFailure}. */
    public void failAfter(long changeCount) {
        remainingChangeCount = changeCount;
    }

    /** Does what a failed sync does on Linux: the file's unsynced data stays readable, but no later sync writes it. */
    public void failWriteback(String name) {
        getFile(name).failWriteback();
    }

    /** Inverts one bit durably, as a failing medium would. */
    public void flipBit(String name, long position) {
        ByteBuffer content = readBytes(name, position, 1);
        getFile(name).write(position, content.put(0, (byte) (content.get(0) ^ 1)));
        getFile(name).sync();
        flippedBytes.add(new FlippedByte(name, position));
    }

    /** Like {@link #flipBit}, but only {@link #readUncached} sees it, as while the page cache has the page. */
    public void flipBitUnderCache(String name, long position) {
        bytesFlippedUnderCache.add(new FlippedByte(name, position));
    }

    /** Makes every read of the files that {@code isAffected} accepts fail, until the next call. Their content stays intact. */
    public void setReadErrors(Predicate<String> isAffected) {
        hasReadErrors = isAffected;
    }

    /** Makes reads of the page at {@code position} fail, and writes of a part of it, until the whole page is replaced. */
    public void breakSector(String name, long position) {
        getFile(name).breakPage(position);
    }

    /** Makes the broken sectors readable again, with their former content. */
    public void mendSectors() {
        files.values().forEach(InMemoryFile::mendPages);
    }

    public boolean hasBrokenSector() {
        return files.values().stream().anyMatch(InMemoryFile::hasBrokenPage);
    }

    /** Counts the reads of positions given to {@link #flipBit}, also after they have been overwritten. */
    public long getFlippedByteReadCount() {
        return flippedByteReadCount;
    }

    /** Sets the size from which the free space is computed. Writes beyond it still succeed. */
    public void setCapacityBytes(long byteCount) {
        capacityBytes = byteCount;
    }

    /** Simulates another program that occupies all the free space above {@code byteCount}. */
    public void setMaxFreeBytes(long byteCount) {
        maxFreeBytes = byteCount;
    }

    /** Runs {@code listener} before each write. */
    public void setWriteListener(Runnable listener) {
        writeListener = listener;
    }

    /** Runs {@code listener} at each access to a file, and at each measurement of the space. */
    public void setAccessListener(Runnable listener) {
        accessListener = listener;
    }

    public long getAllocatedBytes() {
        return files.values().stream()
                .mapToLong(InMemoryFile::getAllocatedBytes)
                .sum();
    }

    public long getWrittenByteCount() {
        return countWrittenBytes(_ -> true);
    }

    public long countWrittenBytes(Predicate<String> isCountedFile) {
        return writtenByteCountsByName.entrySet().stream()
                .filter(entry -> isCountedFile.test(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    public long countCreatedFiles(String suffix) {
        return createdNames.stream().filter(name -> name.endsWith(suffix)).count();
    }

    public long getReadByteCount() {
        return readByteCount;
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public void createFile(String name) {
        if (files.containsKey(name)) {
            throw new UncheckedIOException(new IOException("file=%s already exists".formatted(name)));
        }
        changeDirectory(new DirectoryChange(null, name, new InMemoryFile()));
        createdNames.add(name);
    }

    @Override
    public void renameFile(String sourceName, String targetName) {
        changeDirectory(new DirectoryChange(sourceName, targetName, getFile(sourceName)));
    }

    @Override
    public void deleteFile(String name) {
        changeDirectory(new DirectoryChange(name, null, null));
    }

    @Override
    public long getFileSize(String name) {
        return getFile(name).getSize();
    }

    @Override
    public void read(String name, long position, ByteBuffer target) {
        if (!isReadable(name, position, target.remaining())) {
            throw new UnreadableSectorException("cannot read file=%s at position=%d".formatted(name, position));
        }
        readByteCount += target.remaining();
        for (FlippedByte flipped : flippedBytes) {
            long offset = flipped.position() - position;
            flippedByteReadCount += flipped.name().equals(name) && offset >= 0 && offset < target.remaining() ? 1 : 0;
        }
        getFile(name).read(position, target);
    }

    @Override
    public void readUncached(String name, long position, ByteBuffer target) {
        ByteBuffer content = target.slice();
        read(name, position, target);
        for (FlippedByte flipped : bytesFlippedUnderCache) {
            long offset = flipped.position() - position;
            if (flipped.name().equals(name) && offset >= 0 && offset < content.limit()) {
                content.put((int) offset, (byte) (content.get((int) offset) ^ 1));
            }
        }
    }

    /** On a cold volume {@link #readIfCached} always misses, and otherwise every fifth time. */
    public void setCold(boolean cold) {
        isCold = cold;
    }

    /** Misses regularly, so that both the inline and the background path run. */
    @Override
    public boolean readIfCached(String name, long position, ByteBuffer target) {
        boolean isCached = !isCold
                && ++cacheLookupCount % 5 != 0
                && files.containsKey(name)
                && isReadable(name, position, target.remaining());
        if (isCached) {
            read(name, position, target);
        }
        return isCached;
    }

    @Override
    public void prefetch(String name, long position, long length) {}

    @Override
    public void write(String name, long position, ByteBuffer source) {
        writeListener.run();
        if (getFile(name).splitsBrokenPage(position, position + source.remaining())) {
            throw new UnreadableSectorException("cannot write file=%s at position=%d".formatted(name, position));
        }
        countChange();
        writtenByteCountsByName.merge(name, (long) source.remaining(), Long::sum);
        getFile(name).write(position, source);
    }

    @Override
    public void truncateFile(String name, long sizeBytes) {
        checkWholePages(name, sizeBytes, sizeBytes);
        countChange();
        getFile(name).truncate(sizeBytes);
    }

    @Override
    public void punchHole(String name, long position, long length) {
        checkWholePages(name, position, position + length);
        countChange();
        getFile(name).punchHole(position, length);
    }

    @Override
    public long findData(String name, long position) {
        return getFile(name).findData(position);
    }

    @Override
    public void syncFiles(Collection<String> names) {
        for (String name : names) {
            countChange();
            getFile(name).sync();
        }
    }

    @Override
    public void releaseFiles(Collection<String> names) {
        // There are no descriptors to close.
    }

    @Override
    public void syncDirectory() {
        countChange();
        unsyncedChanges.forEach(change -> applyChange(change, durableFiles));
        unsyncedChanges.clear();
    }

    @Override
    public long getFreeBytes() {
        accessListener.run();
        return Math.clamp(capacityBytes - getAllocatedBytes(), 0, maxFreeBytes);
    }

    @Override
    public long getCapacityBytes() {
        accessListener.run();
        return capacityBytes;
    }

    private InMemoryFile getFile(String name) {
        accessListener.run();
        InMemoryFile file = files.get(name);
        if (file == null) {
            throw new CorruptDataException("file=%s is missing".formatted(name));
        }
        return file;
    }

    private boolean isReadable(String name, long position, int length) {
        InMemoryFile file = files.get(name);
        return !hasReadErrors.test(name) && (file == null || !file.overlapsBrokenPage(position, position + length));
    }

    private void checkWholePages(String name, long startPosition, long endPosition) {
        if (getFile(name).splitsBrokenPage(startPosition, endPosition)) {
            throw new InjectedFailure();
        }
    }

    private void countChange() {
        if (remainingChangeCount-- == 0) {
            remainingChangeCount = Long.MAX_VALUE;
            throw new InjectedFailure();
        }
    }

    private void changeDirectory(DirectoryChange change) {
        countChange();
        applyChange(change, files);
        unsyncedChanges.add(change);
    }

    private static void applyChange(DirectoryChange change, Map<String, InMemoryFile> directory) {
        if (change.removedName() != null) {
            directory.remove(change.removedName());
        }
        if (change.addedName() != null) {
            directory.put(change.addedName(), change.file());
        }
    }
}
