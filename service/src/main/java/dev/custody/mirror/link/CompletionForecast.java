package dev.custody.mirror.link;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Predicts when a set of transfers ends, by playing the scheduler's order forward. Remaining bytes over the link's rate
 * would be far too low whenever the largest transfers finish alone, at what their own nodes deliver.
 */
public final class CompletionForecast {
    /** The length of a step is this fraction of a lower bound on the result. */
    private static final int STEPS_PER_LOWER_BOUND = 100;

    private static final int RECENT_SECONDS = 3;

    /** A transfer below this fraction of the usual rate is waiting for its turn, and gets only the aging share. */
    private static final double MIN_RUNNING_RATE_RATIO = 0.2;

    /** Above the aging share, whose steady trickle says nothing of a transfer's limit. */
    private static final double MIN_SUSTAINED_BYTES_RATIO = 0.1;

    /** Four full chunks. A waiting transfer gets a few in each bucket, and so do short ones. */
    private static final long MIN_SUSTAINED_BUCKET_BYTES = 4 << 20;

    /** Below this fraction of its earlier rate the link has room, so the transfers limit themselves. */
    private static final double MAX_UNSATURATED_RATE_RATIO = 0.8;

    public record Transfer(long remainingBytes, RateHistory history) {}

    private static final class Backlog {
        private final double maxBytesPerSecond;
        private double byteCount;

        Backlog(long byteCount, double maxBytesPerSecond) {
            this.byteCount = byteCount;
            this.maxBytesPerSecond = maxBytesPerSecond;
        }
    }

    private CompletionForecast() {}

    /**
     * Returns null if nothing has arrived in the last {@code intervalSeconds}.
     *
     * @param transfers includes the complete ones
     * @param meanBytesPerSecond of all the transfers together, since they began
     */
    public static @Nullable Double predictSeconds(
            List<Transfer> transfers, int intervalSeconds, double meanBytesPerSecond) {
        RateHistory total = RateHistory.addHistories(
                transfers.stream().map(Transfer::history).toList());
        double linkRate = (double) total.computeTypicalBytesPerSecond(intervalSeconds);
        if (linkRate == 0) {
            return null;
        }
        double usualRate = computeUsualTransferRate(transfers, total, intervalSeconds);
        boolean hasRoom = total.computeTypicalBytesPerSecond(RECENT_SECONDS)
                < MAX_UNSATURATED_RATE_RATIO * Math.max(linkRate, meanBytesPerSecond);
        List<Backlog> backlogs = new ArrayList<>();
        for (Transfer transfer : transfers) {
            if (transfer.remainingBytes() > 0) {
                double rate = hasRoom ? computeOwnRate(transfer.history(), usualRate) : usualRate;
                backlogs.add(new Backlog(transfer.remainingBytes(), rate));
            }
        }
        return simulateSchedule(backlogs, linkRate, linkRate / usualRate);
    }

    /** Returns {@code usualRate} for a transfer that is not running. The last second counts if its turn has just come. */
    private static double computeOwnRate(RateHistory history, double usualRate) {
        return history.streamRates(RECENT_SECONDS).allMatch(rate -> rate >= MIN_RUNNING_RATE_RATIO * usualRate)
                ? Math.max(
                        history.computeTypicalBytesPerSecond(RECENT_SECONDS), history.computeTypicalBytesPerSecond(1))
                : usualRate;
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

    /** In each step the link is full or every transfer runs at its limit, so there are at most twice the lower bound's. */
    private static double simulateSchedule(List<Backlog> backlogs, double linkRate, double parallelFlowCount) {
        double stepSeconds = computeLowerBoundSeconds(backlogs, linkRate) / STEPS_PER_LOWER_BOUND;
        double seconds = 0;
        while (!backlogs.isEmpty()) {
            // A step that can be the last is cut to what remains.
            double elapsedSeconds = Math.min(stepSeconds, computeLowerBoundSeconds(backlogs, linkRate));
            long criticalBytes = CriticalPath.computeCriticalBytes((long) sumBytes(backlogs), parallelFlowCount);
            backlogs.sort(Comparator.comparingLong(
                    backlog -> CriticalPath.computeSortKey((long) backlog.byteCount, criticalBytes)));
            double linkBytes = linkRate * elapsedSeconds;
            for (Backlog backlog : backlogs) {
                double sentBytes =
                        Math.min(Math.min(backlog.byteCount, linkBytes), backlog.maxBytesPerSecond * elapsedSeconds);
                backlog.byteCount -= sentBytes;
                linkBytes -= sentBytes;
            }
            backlogs.removeIf(backlog -> backlog.byteCount < 1);
            seconds += elapsedSeconds;
        }
        return seconds;
    }

    private static double computeLowerBoundSeconds(List<Backlog> backlogs, double linkRate) {
        return backlogs.stream()
                .mapToDouble(backlog -> backlog.byteCount / backlog.maxBytesPerSecond)
                .reduce(sumBytes(backlogs) / linkRate, Math::max);
    }

    private static double sumBytes(List<Backlog> backlogs) {
        return backlogs.stream().mapToDouble(backlog -> backlog.byteCount).sum();
    }
}
