package dev.custody.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Blocks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * The writes behind one region's copy of a group. They alternate between the disks, one at a time, and each is appended
 * to its disk. So none hides another, and a crash-consistent copy is exactly a prefix of the history.
 */
final class WriteHistory {
    static final int DISK_COUNT = 2;

    /** {@code seed} is unique in a group. */
    record Write(int diskIndex, int offset, int length, long seed) {
        /** No byte is zero, so that even a short write differs from an unwritten range. The data does not compress. */
        byte[] generateData() {
            byte[] data = new byte[length];
            new SplittableRandom(seed).nextBytes(data);
            for (int index = 0; index < length; index++) {
                data[index] = data[index] == 0 ? 1 : data[index];
            }
            return data;
        }

        int getEndOffset() {
            return offset + length;
        }
    }

    private final List<Write> writes;
    private final Set<Write> repeatedWrites = new HashSet<>();

    /** All writes but the last, which may be in flight or have an unknown outcome. */
    private int acknowledgedCount;

    private Write lastSentWrite;

    WriteHistory(List<Write> acknowledgedWrites) {
        writes = new ArrayList<>(acknowledgedWrites);
        acknowledgedCount = writes.size();
    }

    /** Returns the unacknowledged write, which must be repeated, or else appends a new one. */
    synchronized Write beginWrite(int length, long seed) {
        if (acknowledgedCount == writes.size()) {
            int offset = writes.size() < DISK_COUNT
                    ? 0
                    : writes.get(writes.size() - DISK_COUNT).getEndOffset();
            writes.add(new Write(writes.size() % DISK_COUNT, offset, length, seed));
        }
        return writes.getLast();
    }

    /** Call it once there is a connection for {@code write}. */
    synchronized void recordTransmission(Write write) {
        if (write.equals(lastSentWrite)) {
            repeatedWrites.add(write);
        }
        lastSentWrite = write;
    }

    /**
     * Returns {@code otherWrites} without the last one that this history shares, if that was sent again. Its first copy may
     * be in the fork and its second after it, which writes a block without changing it.
     */
    synchronized List<Write> omitWriteRepeatedAtFork(List<Write> otherWrites) {
        Set<Write> sharedWrites = Set.copyOf(otherWrites);
        Write lastShared = writes.reversed().stream()
                .filter(sharedWrites::contains)
                .findFirst()
                .orElse(null);
        return otherWrites.stream()
                .filter(write -> !(write.equals(lastShared) && repeatedWrites.contains(write)))
                .toList();
    }

    synchronized void acknowledgeWrite() {
        acknowledgedCount = writes.size();
    }

    synchronized int getAcknowledgedCount() {
        return acknowledgedCount;
    }

    synchronized List<Write> listWrites() {
        return List.copyOf(writes);
    }

    /** Returns the prefix that {@code images} hold, and asserts that they hold nothing else. It overwrites them. */
    List<Write> matchPrefix(List<byte[]> images, String description) {
        List<Write> prefix = new ArrayList<>();
        for (Write write : listWrites()) {
            byte[] image = images.get(write.diskIndex());
            if (write.getEndOffset() > image.length
                    || !Arrays.equals(
                            image, write.offset(), write.getEndOffset(), write.generateData(), 0, write.length())) {
                break;
            }
            Arrays.fill(image, write.offset(), write.getEndOffset(), (byte) 0);
            prefix.add(write);
        }
        for (byte[] image : images) {
            assertThat(Arrays.mismatch(image, new byte[image.length]))
                    .as("%s: first offset with data other than the first %d writes", description, prefix.size())
                    .isEqualTo(-1);
        }
        return prefix;
    }

    /** Like {@link #matchPrefix}, and asserts that the prefix has every acknowledged write. */
    List<Write> matchAcknowledged(List<byte[]> images, String description) {
        List<Write> prefix = matchPrefix(images, description);
        assertThat(prefix.size()).as("%s: write count", description).isGreaterThanOrEqualTo(getAcknowledgedCount());
        return prefix;
    }

    /** Returns the size of the 4 KiB blocks touched by those of {@code writes} that {@code otherWrites} lacks. */
    static long countDivergedBytes(List<Write> writes, List<Write> otherWrites) {
        Set<Write> sharedWrites = Set.copyOf(otherWrites);
        return Blocks.BLOCK_BYTES
                * writes.stream()
                        .filter(write -> !sharedWrites.contains(write))
                        .flatMapToLong(write -> LongStream.range(
                                Blocks.toAddress(write.diskIndex(), write.offset()),
                                Blocks.toEndAddress(write.diskIndex(), write.getEndOffset())))
                        .distinct()
                        .count();
    }

    /** Returns the least that any compression makes of the writes that {@code otherWrites} lacks, which are random but for zero bytes. */
    static long countIncompressibleBytes(List<Write> writes, List<Write> otherWrites) {
        Set<Write> sharedWrites = Set.copyOf(otherWrites);
        return writes.stream()
                        .filter(write -> !sharedWrites.contains(write))
                        .mapToLong(Write::length)
                        .sum()
                * 99
                / 100;
    }
}
