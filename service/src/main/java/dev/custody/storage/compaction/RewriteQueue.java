package dev.custody.storage.compaction;

import dev.custody.runtime.flow.DutyCycle;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.RewriteTask;
import dev.custody.storage.log.WriteAheadLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs rewrites in order, up to 4 MiB per step. Each step syncs what it wrote, so a sync of the log never waits
 * behind more than one step's data.
 */
final class RewriteQueue {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration RATED_STEP_INTERVAL = Duration.ofMillis(8);
    private static final int MAX_REWRITES_PER_STEP = 32;
    private static final DutyCycle IDLE_DUTY_CYCLE = new DutyCycle(5, Long.MAX_VALUE);

    /** @param costBytes see {@link Rewrite#advance} */
    record Step(long startMillis, long endMillis, long startLogOffset, long costBytes) {
        /** On a slow disk, the pause is half as long as the step, up to 100 ms. */
        Duration computeRatedPause() {
            long stepMillis = endMillis - startMillis;
            return Duration.ofMillis(Math.clamp(stepMillis / 2, RATED_STEP_INTERVAL.toMillis() - stepMillis, 100));
        }

        /** Returns whether the pause since this step limits such steps to a twentieth of the time. */
        boolean hasPauseEnded(long nowMillis) {
            return nowMillis >= endMillis + IDLE_DUTY_CYCLE.computePauseMillis(Math.max(1, endMillis - startMillis));
        }
    }

    private final StorageContext context;
    private final WriteAheadLog writeAheadLog;
    private final Function<RewriteQueue, Pace> pacer;
    private final Consumer<Rewrite> onEnd;
    private final Queue<Rewrite> rewrites = new ArrayDeque<>();
    private Step lastStep = new Step(Long.MIN_VALUE, Long.MIN_VALUE, 0, 0);
    private long remainingBytes;
    private long foldedBytes;
    private long pendingBytes;
    private boolean running;

    RewriteQueue(
            StorageContext context,
            WriteAheadLog writeAheadLog,
            Function<RewriteQueue, Pace> pacer,
            Consumer<Rewrite> onEnd) {
        this.context = context;
        this.writeAheadLog = writeAheadLog;
        this.pacer = pacer;
        this.onEnd = onEnd;
    }

    void addRewrite(Rewrite rewrite) {
        rewrites.add(rewrite);
        remainingBytes += rewrite.countRemainingBytes();
        if (!running) {
            running = true;
            context.loop().execute(this::runStepWhenDue);
        }
    }

    boolean isEmpty() {
        return rewrites.isEmpty();
    }

    boolean hasBulkInput() {
        return rewrites.stream().anyMatch(Rewrite::hasBulkInput);
    }

    boolean isFoldingScatteredBlocks() {
        return !rewrites.isEmpty()
                && rewrites.element().getTask() instanceof RewriteTask.Fold fold
                && !RewritePlanner.isDense(fold.inputs());
    }

    /** Returns the input that the queued rewrites have not yet passed. */
    long getRemainingBytes() {
        return remainingBytes;
    }

    /** Returns all the input that this queue's folds have ever passed. */
    long getFoldedBytes() {
        return foldedBytes;
    }

    /** See {@link Rewrite#estimatePackedByteChange}; the sum for the unfinished rewrites. */
    long getPendingBytes() {
        return pendingBytes;
    }

    Step getLastStep() {
        return lastStep;
    }

    private void runStepWhenDue() {
        if (rewrites.isEmpty()) {
            running = false;
            return;
        }
        Pace pace = pacer.apply(this);
        if (pace != Pace.WAIT) {
            List<Rewrite> candidates =
                    rewrites.stream().limit(MAX_REWRITES_PER_STEP).toList();
            // A read from before a fold was planned may lack the runs that hide what the fold overwrites.
            context.reads().runAfterPendingReads(() -> startStep(candidates, pace));
        } else {
            context.loop().schedule(POLL_INTERVAL, this::runStepWhenDue);
        }
    }

    private void startStep(List<Rewrite> candidates, Pace pace) {
        long startMillis = context.loop().getMonotonicMillis();
        long startLogOffset = writeAheadLog.getEndOffset();
        long previousBytes = sumRemainingBytes(candidates);
        long previousFoldedBytes = sumFoldedBytes(candidates);
        candidates.stream().filter(Rewrite::isObsolete).forEach(Rewrite::cancel);
        context.loop().runInBackground(() -> writeStep(candidates, pace), costBytes -> {
            lastStep = new Step(startMillis, context.loop().getMonotonicMillis(), startLogOffset, costBytes);
            remainingBytes -= previousBytes - sumRemainingBytes(candidates);
            foldedBytes += sumFoldedBytes(candidates) - previousFoldedBytes;
            pendingBytes = candidates.stream()
                    .mapToLong(Rewrite::estimatePackedByteChange)
                    .sum();
            while (!rewrites.isEmpty() && rewrites.element().getOutcome() != null) {
                onEnd.accept(rewrites.remove());
            }
            if (pace == Pace.RATED_STEP) {
                context.loop().schedule(lastStep.computeRatedPause(), this::runStepWhenDue);
            } else {
                runStepWhenDue();
            }
        });
    }

    private long writeStep(List<Rewrite> candidates, Pace pace) {
        long costBytes = 0;
        List<OutputFiles> outputs = new ArrayList<>();
        for (Rewrite rewrite : candidates) {
            while (costBytes < pace.getCostBytes() && rewrite.getOutcome() == null) {
                costBytes += rewrite.advance(pace.blockCount);
            }
            outputs.add(rewrite.getOutput());
        }
        OutputFiles.syncAll(context.volume(), outputs);
        return costBytes;
    }

    private static long sumFoldedBytes(List<Rewrite> rewrites) {
        return rewrites.stream().mapToLong(Rewrite::countFoldedBytes).sum();
    }

    private static long sumRemainingBytes(List<Rewrite> rewrites) {
        return rewrites.stream().mapToLong(Rewrite::countRemainingBytes).sum();
    }
}
