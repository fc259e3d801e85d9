package dev.custody.control;

import dev.custody.model.Stored;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The used space of a region's storage nodes over the last week.
 *
 * @param samples oldest first
 * @param spaceByNode that of the last sample, which stands in for a node while it is down
 */
public record UsageHistory(
        @Stored("samples") List<Sample> samples,
        @Stored("spaceByNode") Map<String, Space> spaceByNode) {
    public static final UsageHistory EMPTY = new UsageHistory(List.of(), Map.of());

    private static final Duration RETENTION = Duration.ofDays(7);

    /** The nodes publish their space in steps of 0.5%, so a shorter period shows little but those. */
    private static final Duration MIN_PERIOD = Duration.ofHours(1);

    /** The sum over all nodes. */
    public record Sample(
            @Stored("timeMillis") long timeMillis,
            @Stored("usedBytes") long usedBytes) {}

    public record Space(
            @Stored("usedBytes") long usedBytes,
            @Stored("freeBytes") long freeBytes) {
        public double computeUsedPercent() {
            return 100.0 * usedBytes / Math.max(1, usedBytes + freeBytes);
        }
    }

    /**
     * Drops the samples that are too old, and those that a step of the clock has left in the future. A new node's files are no
     * growth, so the earlier samples rise by the step. A removal drops them all, because they may include that node's rebuild.
     * No sample is added while a node is down, because the sum then counts its rebuilt replicas twice.
     */
    public UsageHistory addSample(List<NodeStatus> nodes, long timeMillis) {
        Map<String, Space> spaces = new TreeMap<>();
        for (NodeStatus node : nodes) {
            if (node.storage()) {
                spaces.compute(
                        node.name(),
                        (name, _) -> node.live()
                                ? new Space(
                                        Math.max(0, node.capacityBytes() - node.availableBytes()),
                                        node.availableBytes())
                                : spaceByNode.get(name));
            }
        }
        var newest = new Sample(
                timeMillis, spaces.values().stream().mapToLong(Space::usedBytes).sum());
        boolean hasRemovedNode = !spaces.keySet().containsAll(spaceByNode.keySet());
        boolean hasDownNode = nodes.stream().anyMatch(node -> !node.live() && spaces.containsKey(node.name()));
        long addedBytes = spaces.entrySet().stream()
                .filter(entry -> !spaceByNode.containsKey(entry.getKey()))
                .mapToLong(entry -> entry.getValue().usedBytes())
                .sum();
        long stepBytes = !hasDownNode && spaces.size() > spaceByNode.size() && !samples.isEmpty()
                ? newest.usedBytes() - samples.getLast().usedBytes()
                : addedBytes;
        Stream<Sample> kept = samples.stream()
                .filter(sample -> !hasRemovedNode
                        && sample.timeMillis() < timeMillis
                        && timeMillis - sample.timeMillis() <= RETENTION.toMillis())
                .map(sample -> new Sample(sample.timeMillis(), sample.usedBytes() + stepBytes));
        return new UsageHistory((hasDownNode ? kept : Stream.concat(kept, Stream.of(newest))).toList(), spaces);
    }

    public Duration measurePeriod() {
        return Duration.ofMillis(
                samples.isEmpty()
                        ? 0
                        : samples.getLast().timeMillis() - samples.getFirst().timeMillis());
    }

    /** Returns the slope of the least-squares line, or null if the history is too short. */
    public @Nullable Long computeGrowthBytesPerDay() {
        if (measurePeriod().compareTo(MIN_PERIOD) < 0) {
            return null;
        }
        double meanMillis =
                samples.stream().mapToDouble(Sample::timeMillis).average().orElseThrow();
        double meanBytes =
                samples.stream().mapToDouble(Sample::usedBytes).average().orElseThrow();
        double covariance = samples.stream()
                .mapToDouble(sample -> (sample.timeMillis() - meanMillis) * (sample.usedBytes() - meanBytes))
                .sum();
        double variance = samples.stream()
                .mapToDouble(sample -> Math.pow(sample.timeMillis() - meanMillis, 2))
                .sum();
        return Math.round(covariance / variance * Duration.ofDays(1).toMillis());
    }
}
