package dev.custody.storage.compaction;

import dev.custody.runtime.CoalescedTask;
import dev.custody.storage.Backlog;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.Run;
import dev.custody.storage.log.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the blocks in the oldest part of the log are copied out of it, in rounds of about one checkpoint. The
 * later that happens, the more of them have been overwritten. A long log is reclaimed exactly as fast as it grows, so
 * writers see a steady load on the disk.
 *
 * <p>The log's target has an <em>extension</em>, which uses ample space to save work. It grows while a round waits for
 * blocks to become foldable, and by the writes that cost less than those being reclaimed. Each later round reduces it,
 * to a minimum that scattered blocks always get.
 */
public final class LogReclaimer {
    /** The log that is kept while space is ample, in eighths of a checkpoint: four, and time for the last of them to complete. */
    private static final int TARGET_EIGHTHS = 33;

    /** Writers stop once the log exceeds its target by this many checkpoints. */
    private static final int BACKLOG_CHECKPOINT_COUNT = 2;

    /** Steps are short until the log exceeds its target by this fraction of a checkpoint. */
    private static final int SHORT_STEP_EXCESS_DIVISOR = 8;

    /** A checkpoint's blocks stay in the log for at most this many checkpoint intervals before their round starts. */
    private static final int MAX_AGE_INTERVAL_COUNT = 4;

    /** A shard counts as busy for this many intervals, so that a slow disk does not make it start scattered folds too. */
    private static final int PRESSURE_INTERVAL_COUNT = 3;

    /** The extension is at most this many checkpoints, and at most the fraction below of the available space. */
    private static final int MAX_EXTENSION_CHECKPOINT_COUNT = 128;

    private static final int EXTENSION_SPACE_DIVISOR = 16;

    /** A round takes this fraction of its log from the extension, or half if that is above its maximum. */
    private static final int EXTENSION_DECAY_DIVISOR = 16;

    /** Waiting saves little if the previous round wrote less than this fraction of its log, because the rest was overwritten. */
    private static final int MIN_OUTPUT_DIVISOR = 4;

    /** The log is scattered if its cost is this many times its size. */
    private static final int SCATTERED_COST_RATIO = 7;

    /** A round takes up to this many halves of a checkpoint. Over scattered blocks it is longer, which makes its folds denser. */
    private static final int ROUND_HALVES = 3;

    private static final int SCATTERED_ROUND_HALVES = 7;

    interface RoundPlanner {
        /** Returns the extension for scattered blocks, of which fewer need a fold after a longer time in the log. */
        long computeScatteredExtensionBytes();

        /** Calls {@link #addRewrite} for all that refers to the log before {@code endSegmentNumber}. */
        void planRound(long endSegmentNumber);

        /** Returns whether that round would pack many blocks that a later one could fold. */
        boolean gainsFromWaiting(long endSegmentNumber);
    }

    /** The log that one checkpoint has indexed. */
    private record Generation(long endSegmentNumber, long endOffset, long costOffset, long millis) {}

    private record LogEnd(long endOffset, long costOffset, long millis) {}

    /**
     * @param creditBytes by how much its end reduces the excess
     * @param maxCheapBytes fixed, because a limit that fell with the space would stop the writers at once
     * @param start the end of the log when the round started
     */
    private record Round(
            long logBytes, long creditBytes, long costBytes, long inputBytes, long maxCheapBytes, LogEnd start) {}

    private final StorageContext context;
    private final WriteAheadLog writeAheadLog;
    private final ShardLoad load;
    private final RewriteQueue queue;
    private final RoundPlanner roundPlanner;
    private final Deque<Generation> generations = new ArrayDeque<>();
    private final CoalescedTask roundCheck;
    private final long intervalMillis;
    private @Nullable Round round;

    /** Where the log starts once the current round is complete. */
    private long reclaimedOffset;

    private long reclaimedCostOffset;
    private long extensionBytes;
    private long minExtensionBytes;

    /** What the rewrites of the latest round have written. */
    private long outputBytes;

    private boolean wasLastRoundCostly;
    private boolean isPostponed;
    private long pressureEndMillis = Long.MIN_VALUE;
    private boolean hasFallenBehind;

    LogReclaimer(
            StorageContext context,
            WriteAheadLog writeAheadLog,
            ShardLoad load,
            RoundPlanner roundPlanner,
            Consumer<Rewrite> onEnd) {
        this.context = context;
        this.writeAheadLog = writeAheadLog;
        this.load = load;
        this.roundPlanner = roundPlanner;
        intervalMillis = context.options().checkpointInterval().toMillis();
        roundCheck = new CoalescedTask(context.loop(), this::startRoundIfDue);
        queue = new RewriteQueue(context, writeAheadLog, _ -> choosePace(), rewrite -> {
            outputBytes += rewrite.getWrittenBytes();
            onEnd.accept(rewrite);
            roundCheck.scheduleRun();
        });
    }

    /**
     * Accounts for the log that earlier processes have indexed, which precedes offset 0. The part above the target is an
     * extension, so that writers do not wait for it.
     */
    void adoptGenerations(long endSegmentNumber, List<Run> referenceRuns) {
        NavigableMap<Long, List<Run>> runsBySegmentNumber = referenceRuns.stream()
                .collect(Collectors.groupingBy(Run::getEndSegmentNumber, TreeMap::new, Collectors.toList()));
        runsBySegmentNumber.putIfAbsent(endSegmentNumber, List.of());
        runsBySegmentNumber.descendingMap().forEach((segmentNumber, runs) -> {
            generations.addFirst(new Generation(segmentNumber, reclaimedOffset, reclaimedCostOffset, getNowMillis()));
            reclaimedOffset -= Run.sumBytes(runs);
            reclaimedCostOffset -= Backlog.estimateFoldCostBytes(
                    Run.sumBytes(runs), Run.sumChanges(runs).extentCount());
        });
        extensionBytes = Math.max(0, countExcessBytes());
    }

    public void addGeneration(long endSegmentNumber, long endOffset, long costOffset) {
        generations.add(new Generation(endSegmentNumber, endOffset, costOffset, getNowMillis()));
    }

    void addRewrite(Rewrite rewrite) {
        queue.addRewrite(rewrite);
    }

    long getPendingBytes() {
        return queue.getPendingBytes();
    }

    /** See {@link ShardStore#measureBacklog}. */
    double measureBacklog() {
        double maxExcessBytes =
                (double) BACKLOG_CHECKPOINT_COUNT * context.options().checkpointBytes();
        return isPostponed ? 0 : Math.clamp(countExcessBytes() / maxExcessBytes, 0, 1);
    }

    /** Returns whether the size of the log has forced a round recently. */
    boolean isUnderPressure() {
        return getNowMillis() < pressureEndMillis;
    }

    /** Returns whether short steps have been too slow for the writers, at any time under the current pressure. */
    boolean hasFallenBehind() {
        return hasFallenBehind;
    }

    /** Returns whether a round that is due waits for its blocks to become foldable. */
    boolean isPostponed() {
        return isPostponed;
    }

    /** Returns whether the disk has time for scattered writes: no round runs, and size has forced none recently. */
    boolean hasSpareCapacity() {
        return queue.isEmpty() && !isUnderPressure();
    }

    public void startRoundIfLogIsLong() {
        if (queue.isEmpty() && !isPostponed && !generations.isEmpty() && countExcessBytes() >= 0) {
            roundCheck.scheduleRun();
        }
    }

    public void startRoundIfDue() {
        while (queue.isEmpty() && !generations.isEmpty()) {
            finishRound();
            long overTargetBytes = Math.max(0, countExcessBytes() + extensionBytes);
            minExtensionBytes = isNextRoundScattered()
                    ? Math.min(roundPlanner.computeScatteredExtensionBytes(), computeMaxExtensionBytes())
                    : 0;
            extensionBytes = Math.max(
                    minExtensionBytes, isPostponed ? overTargetBytes : Math.min(extensionBytes, overTargetBytes));
            boolean isOld = getNowMillis() - generations.element().millis() >= MAX_AGE_INTERVAL_COUNT * intervalMillis;
            boolean isLong = countExcessBytes() >= 0;
            hasFallenBehind =
                    (hasFallenBehind && isUnderPressure()) || countExcessBytes() > computeShortStepExcessBytes();
            isPostponed = isLong
                    && !isOld
                    && wasLastRoundCostly
                    && overTargetBytes < computeMaxExtensionBytes()
                    && roundPlanner.gainsFromWaiting(findLastGeneration().endSegmentNumber());
            if (isLong) {
                pressureEndMillis = getNowMillis() + PRESSURE_INTERVAL_COUNT * intervalMillis;
            }
            if (isPostponed
                    || !(isLong || isOld || load.allowsEarlyRound(writeAheadLog.getEndOffset() - reclaimedOffset))) {
                return;
            }
            startRound();
        }
    }

    private boolean isNextRoundScattered() {
        Generation oldest = generations.element();
        return oldest.costOffset() - reclaimedCostOffset
                > SCATTERED_COST_RATIO * (oldest.endOffset() - reclaimedOffset);
    }

    /** Returns the newest generation of the next round. */
    private Generation findLastGeneration() {
        int halfCount = minExtensionBytes > 0 ? SCATTERED_ROUND_HALVES : ROUND_HALVES;
        long maxEndOffset = reclaimedOffset + context.options().checkpointBytes() * halfCount / 2;
        return generations.stream()
                .takeWhile(generation -> generation.endOffset() <= maxEndOffset)
                .reduce(generations.element(), (_, next) -> next);
    }

    private void startRound() {
        Generation last = findLastGeneration();
        generations.remove();
        generations.removeIf(generation -> generation.endOffset() <= last.endOffset());
        roundPlanner.planRound(last.endSegmentNumber());
        long logBytes = last.endOffset() - reclaimedOffset;
        int decayDivisor = extensionBytes > computeMaxExtensionBytes() ? 2 : EXTENSION_DECAY_DIVISOR;
        long decayBytes = Math.min(extensionBytes - minExtensionBytes, logBytes / decayDivisor);
        extensionBytes -= decayBytes;
        round = new Round(
                logBytes,
                logBytes - decayBytes,
                last.costOffset() - reclaimedCostOffset,
                queue.getRemainingBytes(),
                Math.max(0, computeMaxExtensionBytes() - extensionBytes),
                new LogEnd(writeAheadLog.getEndOffset(), writeAheadLog.getCostOffset(), getNowMillis()));
        reclaimedOffset = last.endOffset();
        reclaimedCostOffset = last.costOffset();
        outputBytes = 0;
    }

    private void finishRound() {
        if (round != null) {
            extensionBytes += countCheapBytes(round);
            wasLastRoundCostly = outputBytes * MIN_OUTPUT_DIVISOR > round.logBytes();
            round = null;
        }
    }

    /**
     * A round that size does not drive takes at least one checkpoint interval. It takes a small part of the disk's time, unless
     * the log is extended or the round would outlast the age limit, because reads search every reference run.
     */
    private Pace choosePace() {
        if (load.isBackgroundPaused()) {
            return Pace.WAIT;
        }
        if (round == null) {
            return Pace.FULL_STEP;
        }
        long logBytes = writeAheadLog.getEndOffset() - reclaimedOffset + round.logBytes();
        if (load.allowsFullSpeed(logBytes)) {
            return Pace.FULL_STEP;
        }
        long excessBytes = countExcessBytes();
        if (excessBytes > 2 * computeShortStepExcessBytes() && queue.isFoldingScatteredBlocks()) {
            return Pace.LONG_STEP;
        }
        long elapsedMillis = getNowMillis() - round.start().millis();
        double dueMillis = (1 - getRemainingFraction(round)) * intervalMillis;
        boolean isOverdue = extensionBytes > minExtensionBytes
                || elapsedMillis > intervalMillis + MAX_AGE_INTERVAL_COUNT * dueMillis;
        if (excessBytes < 0 && isOverdue && !load.yieldsToBulkTransfer()) {
            return Pace.SHORT_STEP;
        }
        return Pace.choosePace(
                (double) excessBytes,
                computeShortStepExcessBytes(),
                elapsedMillis >= dueMillis && load.allowsIdleStep(queue));
    }

    private long computeShortStepExcessBytes() {
        return context.options().checkpointBytes() / SHORT_STEP_EXCESS_DIVISOR;
    }

    /** Returns by how much the log exceeds its target, counting the finished part of the round as reclaimed. */
    private long countExcessBytes() {
        long roundBytes =
                round == null ? 0 : (long) (round.creditBytes() * getRemainingFraction(round)) - countCheapBytes(round);
        return writeAheadLog.getEndOffset()
                - reclaimedOffset
                + roundBytes
                - extensionBytes
                - (long) (load.computeHeadroom() * context.options().checkpointBytes() * TARGET_EIGHTHS / 8);
    }

    /**
     * Returns the part of the log since the round's start that extends the target. A byte of a long extent then waits only for
     * as much reclaim as it will cost, and not for the fold of one scattered byte.
     */
    private long countCheapBytes(Round current) {
        long appendedBytes = writeAheadLog.getEndOffset() - current.start().endOffset();
        long appendedCostBytes = writeAheadLog.getCostOffset() - current.start().costOffset();
        double equivalentBytes = (double) appendedCostBytes * current.logBytes() / Math.max(1, current.costBytes());
        return Math.clamp(appendedBytes - (long) equivalentBytes, 0, current.maxCheapBytes());
    }

    private long computeMaxExtensionBytes() {
        return load.computeHeadroom() < 1
                ? 0
                : Math.min(
                        MAX_EXTENSION_CHECKPOINT_COUNT * context.options().checkpointBytes(),
                        load.getAvailableBytes() / EXTENSION_SPACE_DIVISOR);
    }

    private double getRemainingFraction(Round current) {
        return (double) queue.getRemainingBytes() / Math.max(1, current.inputBytes());
    }

    private long getNowMillis() {
        return context.loop().getMonotonicMillis();
    }
}
