package dev.custody.mirror.link;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Predicts when a set of transfers ends, by playing the scheduler's order forward. Remaining bytes over the link's rate
 * would be far too low whenever the largest transfers finish alone, at what their own nodes deliver.
 */
public final class CompletionForecast {
    /** A transfer below this fraction of its rate in an adjacent bucket was waiting, and got only the aging share. */
    private static final double MIN_RUNNING_RATE_RATIO = 0.2;

    /** A transfer below this fraction of the usual rate is taken to be waiting for the link. */
    private static final double MIN_NODE_LIMITED_RATE_RATIO = 0.3;

    /** Above the aging share, whose steady trickle says nothing of a transfer's limit. */
    private static final double MIN_SUSTAINED_BYTES_RATIO = 0.1;

    /** Four full chunks. A waiting transfer gets a few in each bucket, and so do short ones. */
    private static final long MIN_SUSTAINED_BUCKET_BYTES = 4 << 20;

    /**
     * One group's deltas.
     *
     * @param nodes the group's source and replicas, by names that are unique across both regions
     */
    public record Transfer(DeltaBacklog backlog, RateHistory history, List<String> nodes) {
        /** For a group without writers, on unknown nodes. */
        public Transfer(long remainingBytes, RateHistory history) {
            this(DeltaBacklog.createWithoutWrites(remainingBytes, false), history, List.of());
        }

        long getRemainingBytes() {
            return backlog.remainingBytes();
        }

        boolean isNodeLimited() {
            return backlog.isNodeLimited() && getRemainingBytes() > 0;
        }

        /** Returns whether nothing has committed lately, although the transfer does not wait for the link. */
        public boolean isStalled() {
            return isNodeLimited() && history.countBytes(MeasuredBounds.RECENT_SECONDS) == 0;
        }
    }

    private CompletionForecast() {}

    /**
     * Returns null if nothing has arrived in the last {@code intervalSeconds}.
     *
     * @param transfers includes the complete ones
     */
    public static @Nullable Double predictSeconds(List<Transfer> transfers, int intervalSeconds) {
        RateHistory total = RateHistory.addHistories(
                transfers.stream().map(Transfer::history).toList());
        double linkRate = (double) total.computeTypicalBytesPerSecond(intervalSeconds);
        if (linkRate == 0) {
            return null;
        }
        double usualRate = computeUsualTransferRate(transfers, total, intervalSeconds);
        double maxRate = transfers.stream()
                .flatMapToLong(transfer -> transfer.history().streamRates(intervalSeconds))
                .asDoubleStream()
                .reduce(usualRate, Math::max);
        var nodeBound = new NodeBound(transfers);
        var simulation = new ScheduleSimulation(linkRate, linkRate / maxRate);
        for (Transfer transfer : transfers) {
            simulation.addGroup(transfer.backlog(), Math.max(maxRate, nodeBound.estimateExclusiveRate(transfer)));
        }
        return Math.max(
                simulation.runUntilProtected(), nodeBound.computeSeconds(MIN_NODE_LIMITED_RATE_RATIO * usualRate));
    }

    /** Returns the rate at which one transfer delivered the median byte, or infinity while the transfers are too short. */
    private static double computeUsualTransferRate(List<Transfer> transfers, RateHistory total, int intervalSeconds) {
        // A bucket in which a transfer starts or ends understates its rate, so this is a lower bound.
        long minBucketBytes = findMedianByBytes(transfers.stream()
                .flatMap(transfer -> transfer.history().buckets().stream()
                        .limit((long) intervalSeconds * RateHistory.BUCKETS_PER_SECOND))
                .mapToLong(Long::longValue)
                .toArray());
        long[] buckets = transfers.stream()
                .flatMapToLong(transfer -> streamSustainedBuckets(transfer.history(), intervalSeconds))
                .filter(byteCount -> byteCount >= Math.max(minBucketBytes, MIN_SUSTAINED_BUCKET_BYTES))
                .toArray();
        return LongStream.of(buckets).sum() < MIN_SUSTAINED_BYTES_RATIO * total.countBytes(intervalSeconds)
                ? Double.POSITIVE_INFINITY
                : (double) findMedianByBytes(buckets) * RateHistory.BUCKETS_PER_SECOND;
    }

    /** Sorts {@code buckets}, which must not be empty, and returns the one that holds the median byte. */
    private static long findMedianByBytes(long[] buckets) {
        Arrays.sort(buckets);
        long totalBytes = LongStream.of(buckets).sum();
        int index = 0;
        for (long sumBytes = buckets[0]; 2 * sumBytes < totalBytes; sumBytes += buckets[index]) {
            index++;
        }
        return buckets[index];
    }

    /** A bucket shows a transfer's rate only if the transfer also ran in the ones before and after it. */
    private static LongStream streamSustainedBuckets(RateHistory history, int intervalSeconds) {
        return IntStream.range(1, Math.min(history.buckets().size(), intervalSeconds * RateHistory.BUCKETS_PER_SECOND))
                .filter(index -> Math.min(history.getBytes(index - 1), history.getBytes(index + 1))
                        > MIN_RUNNING_RATE_RATIO * history.getBytes(index))
                .mapToLong(history::getBytes);
    }
}
