package dev.custody.storage;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Starts a shard's rewrites and applies their outcomes. There are three queues, so that reclaiming the log never waits
 * for a rewrite of packed runs, and a small rewrite never waits for a large one.
 */
final class Maintenance {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(30);

    /** The cost of a small rewrite, in checkpoints. */
    private static final int SMALL_CHECKPOINT_COUNT = 8;

    /** The input of a fold that writers may have to wait for, in checkpoints. */
    private static final int DIRECT_FOLD_CHECKPOINT_COUNT = 4;

    /** Below this, a fold is worth its scattered writes for the overwritten blocks that it frees, and no deletion waits. */
    private static final double LOW_HEADROOM = 0.25;

    private final StorageContext context;
    private final ShardLoad load;
    private final Collection<DiskGroupStore> groups;
    private final LogReclaimer reclaimer;
    private final RewriteQueue smallRewrites;
    private final RewriteQueue largeRewrites;

    /** The groups whose fold waits until the disk has time for scattered writes. */
    private final Set<DiskGroupStore> deferredGroups = new LinkedHashSet<>();

    /** {@code groups} is a live view of the shard's groups. */
    Maintenance(StorageContext context, ShardLoad load, Collection<DiskGroupStore> groups) {
        this.context = context;
        this.load = load;
        this.groups = groups;
        WriteAheadLog writeAheadLog = load.writeAheadLog();
        reclaimer = new LogReclaimer(context, writeAheadLog, load, this::planLogReclaim, this::completeRewrite);
        smallRewrites = new RewriteQueue(context, writeAheadLog, load::choosePace, this::completeRewrite);
        largeRewrites = new RewriteQueue(context, writeAheadLog, load::choosePace, this::completeRewrite);
    }

    /** {@code firstSegmentNumber} is that of the manifest that was loaded. */
    void start(long firstSegmentNumber) {
        List<Run> referenceRuns = groups.stream()
                .flatMap(group -> group.getTree().listRunsByLayer().stream())
                .flatMap(List::stream)
                .filter(run -> !run.holdsOwnData())
                .toList();
        reclaimer.adoptGeneration(firstSegmentNumber, Run.sumBytes(referenceRuns));
        groups.forEach(this::planPackedRewrites);
        context.loop().scheduleRepeatedly(CHECK_INTERVAL, this::runPeriodicCheck);
    }

    LogReclaimer getReclaimer() {
        return reclaimer;
    }

    void planPackedRewrites(DiskGroupStore group) {
        if (group.isRetired()) {
            return;
        }
        RewritePlanner planner = group.getPlanner();
        for (RewriteTask task : planner.planPackedRewrites(
                runs -> group.allowsFolds() && (RewritePlanner.isDense(runs) || allowsScatteredFolds()))) {
            boolean isSmall = task.estimateCostBytes()
                    <= SMALL_CHECKPOINT_COUNT * context.options().checkpointBytes();
            (isSmall ? smallRewrites : largeRewrites).addRewrite(new Rewrite(context, group, task));
        }
        if (planner.hasFoldableRuns()) {
            deferredGroups.add(group);
        }
    }

    private void planLogReclaim(long endSegmentNumber) {
        long maxFoldBytes = DIRECT_FOLD_CHECKPOINT_COUNT * context.options().checkpointBytes();
        boolean isVolumeFull = load.isVolumeFull();
        for (DiskGroupStore group : groups) {
            for (RewriteTask task : group.getPlanner()
                    .planLogReclaim(
                            endSegmentNumber,
                            runs -> group.allowsFolds()
                                    && (RewritePlanner.isDense(runs) || isVolumeFull)
                                    && Run.sumBytes(runs) <= maxFoldBytes)) {
                reclaimer.addRewrite(new Rewrite(context, group, task));
            }
        }
    }

    private boolean allowsScatteredFolds() {
        return reclaimer.hasSpareCapacity() || load.computeHeadroom() < LOW_HEADROOM;
    }

    private GarbageFiles.Policy chooseGarbagePolicy() {
        double headroom = load.computeHeadroom();
        if (headroom < LOW_HEADROOM) {
            return GarbageFiles.Policy.DELETE_AT_ONCE;
        }
        return headroom == 1 && reclaimer.isUnderPressure()
                ? GarbageFiles.Policy.REUSE_RUNS
                : GarbageFiles.Policy.DELETE_SLOWLY;
    }

    private void runPeriodicCheck() {
        reclaimer.startRoundIfDue();
        context.files().setGarbagePolicy(chooseGarbagePolicy());
        if (!deferredGroups.isEmpty() && allowsScatteredFolds()) {
            List<DiskGroupStore> dueGroups = List.copyOf(deferredGroups);
            deferredGroups.clear();
            dueGroups.forEach(this::planPackedRewrites);
        }
    }

    private void completeRewrite(Rewrite rewrite) {
        DiskGroupStore group = rewrite.getGroup();
        RewriteTask task = rewrite.getTask();
        switch (group.isRetired() ? new Rewrite.Outcome.Cancelled() : requireNonNull(rewrite.getOutcome())) {
            case Rewrite.Outcome.Written(List<Run> runs) -> {
                group.installRuns(task, runs);
                continueGroup(rewrite);
            }
            case Rewrite.Outcome.Folded(Base base) -> {
                group.installBase(task, base);
                continueGroup(rewrite);
            }
            case Rewrite.Outcome.OutOfSpace(boolean wasStarted) -> {
                if (wasStarted && task instanceof RewriteTask.Fold) {
                    group.getPlanner().recordInterruptedFold(task);
                }
                context.loop().schedule(RETRY_DELAY, () -> retryTask(group, task));
            }
            // The inputs stay in place, and stay claimed: a retry would meet the same damage.
            case Rewrite.Outcome.Failed(CorruptDataException damage) -> group.reportDamage(damage);
            case Rewrite.Outcome.Cancelled() -> {}
        }
        rewrite.releaseFiles();
    }

    private void continueGroup(Rewrite rewrite) {
        DiskGroupStore group = rewrite.getGroup();
        group.getLayers().verifyAddresses(rewrite.getDamagedAddresses());
        group.getPlanner().releaseClaim(rewrite.getTask());
        planPackedRewrites(group);
    }

    /** The checkpoint that this causes plans the group's rewrites again, and leads to another round. */
    private static void retryTask(DiskGroupStore group, RewriteTask task) {
        if (!group.isRetired()) {
            group.getPlanner().releaseClaim(task);
            group.markDirty();
        }
    }
}
