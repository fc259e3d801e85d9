package dev.custody.group.backup;

import dev.custody.group.primary.ChangeCounter;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.state.CloneOrigin;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.ChangeSize;
import dev.custody.mirror.Layout;
import dev.custody.mirror.SnapshotChain;
import dev.custody.model.Backup;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Measures how the live disks and the backups differ from their fork, reading only the ranges written since. */
public final class Divergence {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    /** Lets the other stand-downs of a storm, and its small deltas, go first. It is not repeated while backups wait. */
    private static final long COMPARISON_DELAY_MILLIS = 2_000;

    /** Leaves time for the rest of a status within the API's timeout. */
    private static final Duration COUNT_TIMEOUT = Duration.ofMillis(750);

    private static final long NOT_SCHEDULED = Long.MIN_VALUE;

    private enum ComparisonEnd {
        FINISHED,
        OUTDATED,
        REPAIR_PENDING,
        CORRUPT
    }

    private record LayerPair(long forkLayerId, long headLayerId) {}

    private final PrimaryContext context;
    private final ChangeCounter counter;
    private boolean isComparingBackup;
    private long comparisonStartMillis = NOT_SCHEDULED;

    public Divergence(PrimaryContext context) {
        this.context = context;
        this.counter = new ChangeCounter(context, () -> getDivergedLayers().forkLayerId());
    }

    public ChangeSize countDivergence() {
        LayerPair layers = getDivergedLayers();
        return addRenumberedDisks(countChanges(layers.forkLayerId(), layers.headLayerId(), findLayout()));
    }

    /** Like {@link #countDivergence}, but scans any number of ranges if a plan may need them and some may be trimmed. */
    public void countDivergenceForPlan(Consumer<Supplier<ChangeSize>> callback) {
        if (needsScan()) {
            counter.countChanges(
                    COUNT_TIMEOUT,
                    size -> callback.accept(size == null ? this::countDivergence : () -> addRenumberedDisks(size)));
        } else {
            callback.accept(this::countDivergence);
        }
    }

    /** An estimate against {@link Layers#EMPTY} does not show whether there are zeroes. */
    private boolean needsScan() {
        if (!context.getCommitted().getCustody().isSplit()) {
            return false;
        }
        LayerPair layers = getDivergedLayers();
        Layers.ChangeEstimate estimate =
                context.getLayers().estimateChanges(layers.forkLayerId(), layers.headLayerId());
        return ChangeSize.exceedsCountLimit(estimate)
                && (layers.forkLayerId() == Layers.EMPTY || estimate.dataBlockCount() < estimate.blockCount());
    }

    /** Returns upper bounds, in time independent of the divergence. */
    public ChangeSize estimateDivergence() {
        LayerPair layers = getDivergedLayers();
        return addRenumberedDisks(
                ChangeSize.estimateChanges(context.getLayers(), layers.forkLayerId(), layers.headLayerId())
                        .limitToDisks(findLayout()));
    }

    private ChangeSize addRenumberedDisks(ChangeSize size) {
        SnapshotChain.Retained fork = context.getCommitted().findLikelyFork();
        Layout layout = findLayout();
        return fork == null || layout == null
                ? size
                : size.addRenumberedDisks(layout, fork.snapshot().findOtherDiskOrder(layout));
    }

    public Backup describeBackup(StoredBackup storedBackup) {
        StoredBackup backup = storedBackup
                .withValidComparison()
                .withKnownChangeList(context.getCommitted().getRequests());

        Long differingBytes = backup.label().differingBytes();
        // Earlier releases logged the whole length of an erasure.
        long divergedBytes = differingBytes != null
                ? Math.min(backup.label().divergedBytes(), backup.layout().countBlockBytes())
                : countChanges(backup.forkLayerId(), backup.layerId(), backup.layout())
                        .addRenumberedDisks(backup.layout(), backup.findForkDiskNames())
                        .changedBytes();
        return backup.withSizes(divergedBytes, differingBytes).label();
    }

    /** Starts comparing a backup whose {@code differingBytes} is not known yet, and logs the result. */
    public void compareNewBackups(long nowMillis) {
        if (isComparingBackup) {
            return;
        }
        for (StoredBackup backup : context.getCommitted().listBackups()) {
            Backup.Fork fork = backup.inferUnrecordedFork(context.getCommitted().getRequests());
            if (backup.needsNewComparison() || (fork != null && hasSameLayers(context.getProposed(), backup))) {
                isComparingBackup = true;
                String backupId = backup.label().id();
                context.propose(
                        fork != null
                                ? new GroupCommand.RecordFork(backupId, fork)
                                : new GroupCommand.ResetComparison(backupId));
                context.getLog().runAfterCommit(() -> isComparingBackup = false);
                return;
            }
            if (backup.withValidComparison().label().awaitsComparison()) {
                if (comparisonStartMillis == NOT_SCHEDULED) {
                    comparisonStartMillis = nowMillis + COMPARISON_DELAY_MILLIS;
                } else if (nowMillis >= comparisonStartMillis) {
                    compareBackup(backup);
                }
                return;
            }
        }
        comparisonStartMillis = NOT_SCHEDULED;
    }

    public boolean hasScheduledComparison() {
        return comparisonStartMillis != NOT_SCHEDULED;
    }

    /** Compares the live disks with the fork. Writes made meanwhile may or may not be counted. */
    public void diffWithFork(Consumer<GroupReply> respond) {
        context.getLog().runUnderLease(() -> {
            GroupState state = context.getCommitted();
            CloneOrigin origin = state.getOrigin();
            if (origin != null) {
                respond.accept(new GroupReply.Diff(null, null, List.of(), origin.backupId()));
                return;
            }
            SnapshotChain.Retained fork = state.findLikelyFork();
            Layout layout = state.getChain().getLayout();
            if (fork == null || layout == null) {
                respond.accept(new GroupReply.Diff(null, null, List.of(), null));
                return;
            }
            LayerComparison comparison = new LayerComparison(
                    context.getLayers(), layout, fork.layerId(), fork.snapshot().findOtherDiskOrder(layout));
            runComparison(
                    comparison,
                    () -> state.getChain().getHeadLayerId(),
                    () -> fork.equals(state.findLikelyFork()),
                    end -> {
                        switch (end) {
                            case FINISHED ->
                                respond.accept(new GroupReply.Diff(
                                        null, fork.snapshot().id(), comparison.listResults(), null));
                            case OUTDATED -> diffWithFork(respond);
                            case REPAIR_PENDING ->
                                respond.accept(new GroupReply.Diff(DiskError.REPAIR_PENDING, null, List.of(), null));
                            case CORRUPT ->
                                respond.accept(new GroupReply.Diff(DiskError.CORRUPT_DATA, null, List.of(), null));
                        }
                    });
        });
    }

    private LayerPair getDivergedLayers() {
        GroupState state = context.getCommitted();
        SnapshotChain.Retained fork = state.findLikelyFork();
        return new LayerPair(
                fork == null ? Layers.EMPTY : fork.layerId(), state.getChain().getHeadLayerId());
    }

    private void compareBackup(StoredBackup backup) {
        isComparingBackup = true;
        LayerComparison comparison = new LayerComparison(
                context.getLayersWithLostBlocks(), backup.layout(), backup.forkLayerId(), backup.findForkDiskNames());
        Runnable logResult = () -> {
            List<GroupReply.DiskDiff> disks = comparison.listResults();
            context.propose(new GroupCommand.RecordComparison(
                    backup.label().id(),
                    disks.stream().mapToLong(GroupReply.DiskDiff::divergedBytes).sum(),
                    disks.stream()
                            .mapToLong(GroupReply.DiskDiff::differingBytes)
                            .sum()));
            context.getLog().runAfterCommit(() -> isComparingBackup = false);
        };
        runComparison(
                comparison,
                backup::layerId,
                // A backup that is deleted and copied back has the same ID and other layers.
                () -> hasSameLayers(context.getCommitted(), backup) && hasSameLayers(context.getProposed(), backup),
                end -> {
                    switch (end) {
                        case FINISHED -> logResult.run();
                        case OUTDATED -> isComparingBackup = false;
                        case REPAIR_PENDING, CORRUPT ->
                            context.getLoop().schedule(RETRY_DELAY, () -> isComparingBackup = false);
                    }
                });
    }

    private static boolean hasSameLayers(GroupState state, StoredBackup backup) {
        StoredBackup current = state.findBackup(backup.label().id());
        return current != null
                && current.layerId() == backup.layerId()
                && current.forkLayerId() == backup.forkLayerId();
    }

    /** {@code isCurrent} tells whether the compared layers are still the right ones, before and after each step's reads. */
    private void runComparison(
            LayerComparison comparison,
            LongSupplier layerId,
            BooleanSupplier isCurrent,
            Consumer<ComparisonEnd> onEnd) {
        context.startScan(onRead -> {
            Consumer<@Nullable CorruptDataException> finishStep = damage -> onRead.accept(() -> {
                if (!isCurrent.getAsBoolean()) {
                    onEnd.accept(ComparisonEnd.OUTDATED);
                } else if (damage != null) {
                    onEnd.accept(
                            context.reportCorruption(damage) == DiskError.REPAIR_PENDING
                                    ? ComparisonEnd.REPAIR_PENDING
                                    : ComparisonEnd.CORRUPT);
                } else if (comparison.isFinished()) {
                    onEnd.accept(ComparisonEnd.FINISHED);
                } else {
                    return true;
                }
                return false;
            });
            if (isCurrent.getAsBoolean()) {
                comparison.compareNextRanges(
                        layerId.getAsLong(), () -> finishStep.accept(null), damage -> finishStep.accept(damage));
            } else {
                finishStep.accept(null);
            }
        });
    }

    private @Nullable Layout findLayout() {
        return context.getCommitted().getChain().getLayout();
    }

    private ChangeSize countChanges(long baseLayerId, long layerId, @Nullable Layout layout) {
        return context.getChangeSizes().countChanges(baseLayerId, layerId, layout);
    }
}
