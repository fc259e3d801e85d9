package dev.custody.lab.bench.storm.workload;

import java.util.stream.IntStream;

/** The share of the groups that one of {@code count} load hosts writes and verifies. */
public record Partition(int index, int count) {
    public static final Partition ALL = new Partition(0, 1);

    public Partition {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "--partition-index=%d must be at least 0 and below --partition-count=%d".formatted(index, count));
        }
    }

    IntStream streamGroupIndexes(int groupCount) {
        return IntStream.range(0, groupCount).filter(groupIndex -> groupIndex % count == index);
    }
}
