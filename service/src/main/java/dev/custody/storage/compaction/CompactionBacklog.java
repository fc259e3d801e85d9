package dev.custody.storage.compaction;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the space of a shard's overwritten blocks. Beyond a limit on the packed runs that wait for a fold, each byte of
 * log is a debt until a fold has passed as much. An excess that writes did not create, as after a long split, is
 * therefore reduced gradually and stops no writer.
 */
final class CompactionBacklog {
    /** The limit is this fraction of the bases, and one checkpoint. A higher one would make folds denser and cheaper. */
    private static final double LIMIT_FRACTION = 0.2;

    /** Folds start at this fraction of the limit, so that one is ready when the limit is reached. */
    private static final double START_FRACTION = 0.75;

    /** Below 1, so that an excess shrinks under any load. */
    private static final double CREDIT_PER_FOLDED_BYTE = 0.8;

    /** Rewrites are unpaced while the debt exceeds this fraction of a checkpoint. */
    private static final int STEP_DEBT_DIVISOR = 32;

    /** The debt at which writers are slowed most: this many checkpoints, or the fraction below of the bases. */
    private static final int MAX_DEBT_CHECKPOINT_COUNT = 4;

    private static final int MAX_DEBT_DIVISOR = 8;

    /** A limit of this many checkpoints holds a long burst of writes. */
    private static final int LARGE_LIMIT_CHECKPOINT_COUNT = 32;

    /** @param unfoldedBytes the packed runs from the root down to the fold target */
    record Usage(long baseBytes, long unfoldedBytes) {
        static final Usage NONE = new Usage(0, 0);
    }

    private final long checkpointBytes;
    private final Map<RewriteTarget, Usage> usageByGroup = new HashMap<>();
    private long baseBytes;
    private long unfoldedBytes;
    private long lastLogOffset;
    private long lastFoldedBytes;
    private double debtBytes;

    CompactionBacklog(long checkpointBytes) {
        this.checkpointBytes = checkpointBytes;
    }

    void updateUsage(RewriteTarget group) {
        Usage previous = usageByGroup.getOrDefault(group, Usage.NONE);
        Usage usage = group.isRetired() ? Usage.NONE : group.getPlanner().measureUsage();
        usageByGroup.compute(group, (_, _) -> group.isRetired() ? null : usage);
        baseBytes += usage.baseBytes() - previous.baseBytes();
        unfoldedBytes += usage.unfoldedBytes() - previous.unfoldedBytes();
    }

    void removeRetiredGroups() {
        usageByGroup.keySet().stream().filter(RewriteTarget::isRetired).toList().forEach(this::updateUsage);
    }

    /**
     * @param foldedBytes all the input that folds have ever passed
     * @param pendingBytes what the progress of unfinished rewrites will add to the unfolded runs; negative for folds
     */
    void recordProgress(long logOffset, long foldedBytes, long pendingBytes, boolean isPayable) {
        double addedBytes = (double) (logOffset - lastLogOffset)
                - CREDIT_PER_FOLDED_BYTE * (double) (foldedBytes - lastFoldedBytes);
        double excessBytes = (double) (unfoldedBytes + pendingBytes) - computeLimitBytes();
        debtBytes = Math.clamp(debtBytes + addedBytes, 0, isPayable ? Math.max(0, excessBytes) : 0);
        lastLogOffset = logOffset;
        lastFoldedBytes = foldedBytes;
    }

    boolean hasLargeLimit() {
        return computeLimitBytes() >= (double) (LARGE_LIMIT_CHECKPOINT_COUNT * checkpointBytes);
    }

    boolean requiresFolds() {
        return (double) unfoldedBytes > START_FRACTION * computeLimitBytes();
    }

    /** A shard that requires folds has at least one such group. */
    boolean requiresFold(RewriteTarget group) {
        Usage usage = usageByGroup.getOrDefault(group, Usage.NONE);
        return requiresFolds()
                && (double) usage.unfoldedBytes() > START_FRACTION * LIMIT_FRACTION * (double) usage.baseBytes();
    }

    boolean requiresStep() {
        return debtBytes * STEP_DEBT_DIVISOR > (double) checkpointBytes;
    }

    double measureBacklog() {
        return debtBytes / (double) computeMaxDebtBytes();
    }

    /** Returns the most input of a compaction that cannot delay a required fold until the debt is at its maximum. */
    long computeMaxCompactionBytes() {
        return computeMaxDebtBytes() / 2;
    }

    double computeLimitBytes() {
        return LIMIT_FRACTION * (double) baseBytes + (double) checkpointBytes;
    }

    private long computeMaxDebtBytes() {
        return Math.max(MAX_DEBT_CHECKPOINT_COUNT * checkpointBytes, baseBytes / MAX_DEBT_DIVISOR);
    }
}
