package dev.custody.storage.compaction;

import static java.util.Objects.requireNonNull;

import dev.custody.storage.Backlog;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.UnreadableSectorException;
import dev.custody.storage.file.GarbageFiles;
import dev.custody.storage.file.SpaceMonitor;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.Base;
import dev.custody.storage.layer.LayerImage;
import dev.custody.storage.layer.RewriteTask;
import dev.custody.storage.layer.Run;
import dev.custody.storage.log.WriteAheadLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Starts a shard's rewrites and applies their outcomes. There are three queues, so that reclaiming the log never waits
 * for a rewrite of packed runs, and a small rewrite never waits for a large one.
 */
public final class Maintenance implements LogReclaimer.RoundPlanner {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(30);

    /** The cost of a small rewrite, in checkpoints. */
    private static final int SMALL_CHECKPOINT_COUNT = 8;

    /** The packed input of a fold that writers may have to wait for, in checkpoints. */
    private static final int DIRECT_FOLD_CHECKPOINT_COUNT = 4;

    /** A round does not wait for less than this fraction of a checkpoint, so that a light group holds up no other. */
    private static final int MIN_AWAITED_DIVISOR = 8;

    /** Below this, a fold is worth its scattered writes for the overwritten blocks that it frees, and nothing is paced. */
    private static final double LOW_HEADROOM = 0.25;

    /** Below 1, so that a volume that is really full ends in a refused write and not in a stall. */
    private static final double MAX_SHORTAGE_BACKLOG = 0.97;

    /** From this backlog of the {@link CompactionBacklog} on, the rate of folds matters more than the latency of writes. */
    private static final double LONG_STEP_BACKLOG = 0.25;

    /** A layer with more deltas in bulk files is rewritten in any case, so an endless catch-up has bounded space. */
    private static final int MAX_DEFERRED_SERIES_COUNT = 16;

    /** Once such groups and large seedings have this much bulk data, their rewrites are unpaced. */
    private static final int MAX_BULK_CHECKPOINT_COUNT = 512;

    /** A run of this fraction of the reserve can be copied on a full volume. */
    private static final int PACKED_RESERVE_DIVISOR = 2;

    private static final int BUSY_MIN_COMPACTED_RUN_COUNT = 12;

    /** More groups are planned while the small rewrites have less than this fraction of a checkpoint left. */
    private static final int QUEUED_INPUT_DIVISOR = 8;

    /** A rewrite that lacked space. Another one may have held that only briefly, so it is retried at either threshold. */
    private record RefusedTask(RewriteTarget group, RewriteTask task, long retryUsableBytes, long retryMillis) {}

    private final List<RefusedTask> refusedTasks = new ArrayList<>();
    private final StorageContext context;
    private final ShardLoad load;
    private final Collection<? extends RewriteTarget> groups;
    private final LogReclaimer reclaimer;
    private final RewriteQueue smallRewrites;
    private final RewriteQueue largeRewrites;
    private final CompactionBacklog foldDebt;
    private final BulkIndexMerger indexMerger;

    /** The groups whose fold or compaction waits until the disk has more time. */
    private final Set<RewriteTarget> deferredGroups = new LinkedHashSet<>();

    private final Set<RewriteTarget> groupsWithDeferredBulkRuns = new LinkedHashSet<>();
    private final SequencedSet<RewriteTarget> unplannedGroups = new LinkedHashSet<>();
    private int maxPackedRunCount;

    /** The bulk data whose rewrites do not wait for the transfers to end. */
    private long bulkRunBytes;

    private boolean foldsSeeding;

    /** True for the first checkpoint interval, during which the groups' state machines declare their layers. */
    private boolean isStarting = true;

    /** {@code groups} is a live view of the shard's groups. */
    public Maintenance(StorageContext context, ShardLoad load, Collection<? extends RewriteTarget> groups) {
        this.context = context;
        this.load = load;
        this.groups = groups;
        foldDebt = new CompactionBacklog(context.options().checkpointBytes());
        WriteAheadLog writeAheadLog = load.writeAheadLog();
        reclaimer = new LogReclaimer(context, writeAheadLog, load, this, this::completeRewrite);
        indexMerger = new BulkIndexMerger(context);
        smallRewrites = new RewriteQueue(context, writeAheadLog, this::choosePace, this::completeRewrite);
        largeRewrites = new RewriteQueue(context, writeAheadLog, this::choosePace, this::completeRewrite);
    }

    /** {@code firstSegmentNumber} is that of the manifest that was loaded. */
    public void start(long firstSegmentNumber) {
        List<Run> referenceRuns = groups.stream()
                .flatMap(group -> LayerImage.listAllRuns(group.getTree().listImages()).stream())
                .filter(run -> !run.holdsOwnData())
                .toList();
        reclaimer.adoptGenerations(firstSegmentNumber, referenceRuns);
        groups.forEach(this::planPackedRewrites);
        context.loop().schedule(context.options().checkpointInterval(), () -> {
            isStarting = false;
            unplannedGroups.addAll(groups);
        });
        context.loop().scheduleRepeatedly(CHECK_INTERVAL, this::runPeriodicCheck);
    }

    /** Besides the log's, a shortage of space and the {@link CompactionBacklog} are backlogs: slower writers give rewrites time. */
    public Backlog describeBacklog(double checkpointBacklog) {
        double shortage = 1 - load.computeHeadroom() / SpaceMonitor.SPARE_FILE_HEADROOM;
        updateFoldDebt();
        double byteBacklog = Math.max(checkpointBacklog, Math.min(shortage, MAX_SHORTAGE_BACKLOG));
        double rewriteBacklog =
                Math.max(reclaimer.measureBacklog(), Math.min(foldDebt.measureBacklog(), MAX_SHORTAGE_BACKLOG));
        return new Backlog(
                Math.max(byteBacklog, rewriteBacklog), rewriteBacklog > byteBacklog && !load.yieldsToBulkTransfer());
    }

    public LogReclaimer getReclaimer() {
        return reclaimer;
    }

    /** A group waits for its turn unplanned, because a later plan merges more runs and skips more overwritten blocks. */
    public void planPackedRewrites(RewriteTarget group) {
        foldDebt.updateUsage(group);
        unplannedGroups.add(group);
        planWaitingGroups();
    }

    private void planWaitingGroups() {
        long maxQueuedBytes = context.options().checkpointBytes() / QUEUED_INPUT_DIVISOR;
        while (!unplannedGroups.isEmpty() && smallRewrites.getRemainingBytes() < maxQueuedBytes) {
            planGroup(unplannedGroups.removeFirst());
        }
    }

    private void planGroup(RewriteTarget group) {
        if (group.isRetired()) {
            return;
        }
        RewritePlanner planner = group.getPlanner();
        boolean defersBulkRuns = defersBulkRuns(group);
        boolean requiresFold = foldDebt.requiresFold(group) && group.allowsFolds() && !load.yieldsToBulkTransfer();
        for (RewriteTask task : planner.planPackedRewrites(
                selectMovableRuns(defersBulkRuns && !group.foldsStagingLayer()),
                selectMovableRuns(defersBulkRuns),
                runs -> group.allowsFolds() && (RewritePlanner.isDense(runs) || allowsScatteredFolds() || requiresFold),
                prefersBandwidthToSpace() ? BUSY_MIN_COMPACTED_RUN_COUNT : RewritePlanner.MIN_COMPACTED_RUN_COUNT,
                requiresFold ? foldDebt.computeMaxCompactionBytes() : Long.MAX_VALUE)) {
            addRewrite(group, task);
        }
        if (load.isVolumeFull()) {
            // A resync was accepted for the size of its blocks alone. A slice would take space and free none.
            planner.planBulkPacking(group.getStagingLayerId(), context.getReservedBytes() / PACKED_RESERVE_DIVISOR)
                    .forEach(task -> smallRewrites.addRewrite(new Rewrite(context, group, task, false)));
        }
        if (defersBulkRuns) {
            groupsWithDeferredBulkRuns.add(group);
            indexMerger.startMergeIfDue(group);
        } else if (planner.hasFoldableRuns() || prefersBandwidthToSpace()) {
            deferredGroups.add(group);
        }
    }

    private void addRewrite(RewriteTarget group, RewriteTask task) {
        boolean isSmall = task.estimateCostBytes()
                <= SMALL_CHECKPOINT_COUNT * context.options().checkpointBytes();
        (isSmall ? smallRewrites : largeRewrites).addRewrite(new Rewrite(context, group, task, true));
    }

    /** Bulk data stays in place while its delta is incomplete, and then while the node takes part in any transfer. */
    private boolean defersBulkRuns(RewriteTarget group) {
        int seriesCount = group.getTree().countMaxBulkSeries();
        return seriesCount > 0
                && seriesCount <= MAX_DEFERRED_SERIES_COUNT
                && load.hasSpareSpace()
                && (isStarting || load.hasBulkTransfer() || group.getTree().hasBulkRuns(group.getStagingLayerId()));
    }

    private static Predicate<Run> selectMovableRuns(boolean defersBulkRuns) {
        return defersBulkRuns ? Run::isPacked : Run::holdsOwnData;
    }

    @Override
    public void planRound(long endSegmentNumber) {
        long maxFoldBytes = computeMaxDirectFoldBytes();
        boolean foldsScatteredBlocks = load.isVolumeFull() || !packsScatteredBlocks();
        for (RewriteTarget group : groups) {
            for (RewriteTask task : group.getPlanner()
                    .planLogReclaim(
                            endSegmentNumber,
                            runs -> group.allowsFolds()
                                    && (RewritePlanner.isDense(runs) || foldsScatteredBlocks)
                                    && Run.sumBytes(runs.stream()
                                                    .filter(Run::holdsOwnData)
                                                    .toList())
                                            <= maxFoldBytes)) {
                reclaimer.addRewrite(new Rewrite(context, group, task, false));
            }
        }
    }

    @Override
    public boolean gainsFromWaiting(long endSegmentNumber) {
        boolean foldsScatteredBlocks = !packsScatteredBlocks();
        long awaitedBytes = groups.stream()
                .filter(RewriteTarget::allowsFolds)
                .map(group -> group.getPlanner().listAwaitedRuns(endSegmentNumber, computeMaxDirectFoldBytes()))
                .filter(runs -> foldsScatteredBlocks || RewritePlanner.isDense(runs))
                .mapToLong(Run::sumBytes)
                .sum();
        return awaitedBytes >= context.options().checkpointBytes() / MIN_AWAITED_DIVISOR;
    }

    /** It takes the space that packed runs would. */
    @Override
    public long computeScatteredExtensionBytes() {
        return Math.min((long) foldDebt.computeLimitBytes(), computeMaxDirectFoldBytes());
    }

    private long computeMaxDirectFoldBytes() {
        return DIRECT_FOLD_CHECKPOINT_COUNT * context.options().checkpointBytes();
    }

    /** Packing frees the log faster than a scattered fold, but costs a third write and only defers that fold. */
    private boolean packsScatteredBlocks() {
        return load.yieldsToBulkTransfer() || (reclaimer.hasFallenBehind() && foldDebt.hasLargeLimit());
    }

    private boolean allowsScatteredFolds() {
        return reclaimer.hasSpareCapacity() || load.computeHeadroom() < LOW_HEADROOM;
    }

    private boolean prefersBandwidthToSpace() {
        return reclaimer.isUnderPressure() && load.hasSpareSpace();
    }

    private Pace choosePace(RewriteQueue queue) {
        if (load.isBackgroundPaused()) {
            return Pace.WAIT;
        }
        long remainingBytes = unplannedGroups.isEmpty() ? queue.getRemainingBytes() : Long.MAX_VALUE;
        boolean isUrgent = load.allowsFullSpeed(remainingBytes)
                || (reclaimer.isPostponed() && !load.yieldsToBulkTransfer())
                || load.computeHeadroom() < LOW_HEADROOM
                || bulkRunBytes > MAX_BULK_CHECKPOINT_COUNT * context.options().checkpointBytes();
        updateFoldDebt();
        if (foldDebt.measureBacklog() > LONG_STEP_BACKLOG) {
            return Pace.LONG_STEP;
        }
        if (isUrgent || foldDebt.requiresStep()) {
            return Pace.FULL_STEP;
        }
        Pace pace = load.choosePace(queue, maxPackedRunCount);
        boolean hasMinRate = foldsSeeding
                || (queue.getRemainingBytes() > context.options().checkpointBytes()
                        && queue.hasBulkInput()
                        && !load.yieldsToBulkTransfer());
        return hasMinRate && pace != Pace.FULL_STEP ? Pace.RATED_STEP : pace;
    }

    private void updateFoldDebt() {
        foldDebt.recordProgress(
                load.writeAheadLog().getEndOffset(),
                smallRewrites.getFoldedBytes() + largeRewrites.getFoldedBytes(),
                reclaimer.getPendingBytes() + smallRewrites.getPendingBytes() + largeRewrites.getPendingBytes(),
                !(smallRewrites.isEmpty() && largeRewrites.isEmpty()) && !load.yieldsToBulkTransfer());
    }

    private GarbageFiles.Policy chooseGarbagePolicy() {
        if (load.computeHeadroom() < LOW_HEADROOM || foldDebt.requiresStep()) {
            return GarbageFiles.Policy.DELETE_AT_ONCE;
        }
        return GarbageFiles.Policy.DELETE_SLOWLY;
    }

    private void retryRefusedTasks() {
        long usableBytes = load.space().getMaintenanceBytes();
        long nowMillis = context.loop().getMonotonicMillis();
        Predicate<RefusedTask> isDue =
                refused -> usableBytes >= refused.retryUsableBytes() || nowMillis >= refused.retryMillis();
        List<RefusedTask> dueTasks = refusedTasks.stream().filter(isDue).toList();
        refusedTasks.removeIf(isDue);
        dueTasks.forEach(refused -> retryTask(refused.group(), refused.task()));
    }

    private void runPeriodicCheck() {
        retryRefusedTasks();
        reclaimer.startRoundIfDue();
        context.files().setGarbagePolicy(chooseGarbagePolicy());
        foldsSeeding = groupsWithDeferredBulkRuns.stream().anyMatch(RewriteTarget::foldsStagingLayer);
        if (!smallRewrites.isEmpty() || !largeRewrites.isEmpty()) {
            maxPackedRunCount = groups.stream()
                    .mapToInt(group -> group.getPlanner().countMaxSeries(selectMovableRuns(defersBulkRuns(group))))
                    .max()
                    .orElse(0);
            bulkRunBytes = groups.stream()
                    .filter(group -> group.getTree().countMaxBulkSeries() > MAX_DEFERRED_SERIES_COUNT
                            || group.foldsStagingLayer())
                    .mapToLong(group -> group.getTree().countBulkRunBytes())
                    .sum();
        }
        for (RewriteTarget group : List.copyOf(groupsWithDeferredBulkRuns)) {
            if (group.isRetired() || !defersBulkRuns(group)) {
                groupsWithDeferredBulkRuns.remove(group);
                unplannedGroups.add(group);
            }
        }
        foldDebt.removeRetiredGroups();
        if (allowsScatteredFolds() || (foldDebt.requiresFolds() && !load.yieldsToBulkTransfer())) {
            unplannedGroups.addAll(deferredGroups);
            deferredGroups.clear();
        }
        planWaitingGroups();
    }

    private void completeRewrite(Rewrite rewrite) {
        RewriteTarget group = rewrite.getGroup();
        RewriteTask task = rewrite.getTask();
        switch (rewrite.isObsolete() ? new Rewrite.Outcome.Cancelled() : requireNonNull(rewrite.getOutcome())) {
            case Rewrite.Outcome.Written(List<Run> runs) -> {
                rewrite.installRuns(runs);
                continueGroup(rewrite);
            }
            case Rewrite.Outcome.Folded(Base base) -> {
                rewrite.installBase(base);
                continueGroup(rewrite);
            }
            case Rewrite.Outcome.OutOfSpace(boolean wasStarted, long usableBytes) -> {
                if (wasStarted && task instanceof RewriteTask.Fold) {
                    group.getPlanner().recordInterruptedFold(task);
                }
                refusedTasks.add(new RefusedTask(
                        group,
                        task,
                        usableBytes + context.options().checkpointBytes(),
                        context.loop().getMonotonicMillis() + RETRY_DELAY.toMillis()));
            }
            case Rewrite.Outcome.BaseUnreadable() -> {
                group.verifyAddresses(rewrite.getDamagedAddresses());
                retryAfterReadError(group, task);
            }
            case Rewrite.Outcome.Failed(UnreadableSectorException damage) -> {
                group.reportDamage(damage);
                retryAfterReadError(group, task);
            }
            // The inputs stay in place, and stay claimed: a retry would meet the same damage.
            case Rewrite.Outcome.Failed(CorruptDataException damage) -> group.reportDamage(damage);
            case Rewrite.Outcome.Cancelled() -> retryTask(group, task);
        }
        rewrite.releaseFiles();
        planWaitingGroups();
    }

    private void continueGroup(Rewrite rewrite) {
        RewriteTarget group = rewrite.getGroup();
        group.verifyAddresses(rewrite.getDamagedAddresses());
        group.getPlanner().releaseClaim(rewrite.getTask());
        RewriteTask nextSlice = group.getPlanner().planNextSlice(rewrite.getTask(), rewrite.listRemainders());
        if (nextSlice != null) {
            addRewrite(group, nextSlice);
        }
        planPackedRewrites(group);
    }

    /** A new plan would add later runs to the unreadable one, and so keep ever more of the log. */
    private void retryAfterReadError(RewriteTarget group, RewriteTask task) {
        RewritePlanner planner = group.getPlanner();
        if (task instanceof RewriteTask.CopyOut) {
            planner.setCopyOutsSuspended(true);
            retryTask(group, task);
        } else if (task instanceof RewriteTask.Fold) {
            planner.recordInterruptedFold(task);
        }
        context.loop().schedule(context.options().checkpointInterval(), () -> {
            if (task instanceof RewriteTask.CopyOut) {
                planner.setCopyOutsSuspended(false);
                planPackedRewrites(group);
            } else if (!group.isRetired()) {
                planner.releaseClaim(task);
                Stream.ofNullable(planner.planNextSlice(task, task.inputs()))
                        .forEach(retry -> addRewrite(group, retry));
            }
        });
    }

    /** The checkpoint that this causes plans the group's rewrites again, and leads to another round. */
    private static void retryTask(RewriteTarget group, RewriteTask task) {
        if (!group.isRetired()) {
            group.getPlanner().releaseClaim(task);
            group.markDirty();
        }
    }
}
