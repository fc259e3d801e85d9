package dev.custody.storage.compaction;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;

import dev.custody.storage.Backlog;
import dev.custody.storage.Layers;
import dev.custody.storage.layer.BlockSource;
import dev.custody.storage.layer.LayerImage;
import dev.custody.storage.layer.LayerTree;
import dev.custody.storage.layer.RewriteTask;
import dev.custody.storage.layer.Run;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which of a group's runs to rewrite, and keeps concurrent rewrites apart. It does no I/O. */
public final class RewritePlanner {
    public static final int MIN_COMPACTED_RUN_COUNT = 4;

    /** Folding this many scattered extents costs no more than creating a run. */
    private static final int FREE_EXTENT_COUNT = 16;

    /** Undo runs are disjoint and seldom read, so they are merged only to bound their count. */
    private static final int MIN_COMPACTED_UNDO_RUN_COUNT = 24;

    /** A layer's undo runs are all merged once this fraction of them may be obsolete. */
    private static final int OBSOLETE_UNDO_DIVISOR = 8;

    /** A copy-out takes space that only the fold of its inputs returns, so it waits while the root has this many slices. */
    private static final int MAX_UNFOLDED_SLICE_COUNT = 2;

    private final LayerTree tree;
    private final CompactionPolicy compactionPolicy;

    /** The tasks that are queued or running, or that failed. */
    private final List<RewriteTask> claimedTasks = new ArrayList<>();

    /** The inputs of {@link #claimedTasks}. */
    private final Set<Run> claimedRuns = new HashSet<>();

    /** The runs under which an interrupted fold may have allocated blocks that the base does not count. */
    private final Set<Run> partlyFoldedRuns = new HashSet<>();

    private List<LayerImage> durableLayers;
    private Set<Run> durableRootRuns;
    private boolean areCopyOutsSuspended;
    private LongSupplier foldTargetSource = () -> Layers.EMPTY;

    public RewritePlanner(LayerTree tree, List<LayerImage> durableLayers, long minSliceBytes) {
        this.tree = tree;
        compactionPolicy = new CompactionPolicy(minSliceBytes);
        this.durableLayers = durableLayers;
        durableRootRuns = Set.copyOf(durableLayers.getFirst().runs());
        partlyFoldedRuns.addAll(durableRootRuns);
    }

    public void setDurableLayers(List<LayerImage> layers) {
        durableLayers = layers;
        durableRootRuns = Set.copyOf(layers.getFirst().runs());
    }

    /** See {@link Layers#setFoldTargetSource}. */
    public void setFoldTargetSource(LongSupplier source) {
        foldTargetSource = source;
    }

    void setCopyOutsSuspended(boolean suspended) {
        areCopyOutsSuspended = suspended;
    }

    /** Lists the runs that the tree, a recovery or a task may read. */
    public List<Run> listNeededRuns() {
        List<Run> runs = new ArrayList<>(LayerImage.listAllRuns(tree.listImages()));
        runs.addAll(LayerImage.listAllRuns(durableLayers));
        claimedTasks.forEach(task -> runs.addAll(task.listReadRuns()));
        return runs;
    }

    /** Returns the size of the runs that only a checkpoint keeps from being folded or deleted. */
    public long countReclaimableBytes() {
        Set<Run> runs = new HashSet<>(LayerImage.listAllRuns(durableLayers));
        LayerImage.listAllRuns(tree.listImages()).forEach(runs::remove);
        tree.listRootRuns().stream()
                .filter(run -> !durableRootRuns.contains(run))
                .forEach(runs::add);
        return Run.sumBytes(runs);
    }

    /**
     * Plans the tasks after which no run refers to the log before {@code endSegmentNumber}. Writers may wait for them,
     * so they fold only if {@code isFoldAffordable} accepts the inputs, and otherwise write sequentially.
     */
    List<RewriteTask> planLogReclaim(long endSegmentNumber, Predicate<List<Run>> isFoldAffordable) {
        Predicate<Run> isOld = run -> run.refersToLogBefore(endSegmentNumber);
        List<RewriteTask> tasks = new ArrayList<>();
        List<Run> foldedRuns = listFoldableRuns(run -> run.holdsOwnData() || isOld.test(run));
        if (foldedRuns.stream().anyMatch(isOld) && isFoldAffordable.test(foldedRuns)) {
            tasks.add(claimFold(foldedRuns));
        }
        for (LayerImage layer : tree.listImages()) {
            listUnclaimedSequences(layer.runs(), isOld).forEach(runs -> tasks.add(claimCompaction(runs)));
        }
        return tasks;
    }

    /**
     * Lists the runs of the log before {@code endSegmentNumber} that cannot be folded now, but probably soon. Those of the root await
     * a checkpoint or a running fold. The others await the fold target, unless that lags by over {@code maxPackedBytes} of packed runs.
     */
    List<Run> listAwaitedRuns(long endSegmentNumber, long maxPackedBytes) {
        Predicate<Run> isOld = run -> run.refersToLogBefore(endSegmentNumber);
        List<Run> rootRuns = tree.listRootRuns();
        List<Run> awaitedRuns = new ArrayList<>();
        if (rootRuns.stream().anyMatch(run -> isClaimed(run) || (isOld.test(run) && !durableRootRuns.contains(run)))) {
            rootRuns.stream().filter(isOld.and(run -> !isClaimed(run))).forEach(awaitedRuns::add);
        }
        List<Run> laterRuns = tree.listDescendantRuns(foldTargetSource.getAsLong());
        if (Run.sumBytes(laterRuns.stream().filter(Run::isPacked).toList()) <= maxPackedBytes) {
            laterRuns.stream().filter(isOld).forEach(awaitedRuns::add);
        }
        return awaitedRuns;
    }

    /** Plans the folds, copy-outs and compactions of packed runs. {@code isMovable} selects the inputs of the first two. */
    List<RewriteTask> planPackedRewrites(
            Predicate<Run> isMovable,
            Predicate<Run> isCompactable,
            Predicate<List<Run>> isFoldAffordable,
            int minCompactedCount,
            long maxCompactedBytes) {
        List<RewriteTask> tasks = new ArrayList<>();
        List<Run> foldedRuns = listFoldableRuns(isMovable);
        if (!foldedRuns.isEmpty() && isFoldAffordable.test(foldedRuns)) {
            tasks.add(claimFold(foldedRuns));
        }
        Stream.ofNullable(planCopyOut(isMovable, isFoldAffordable)).forEach(tasks::add);
        Set<Run> waitingRuns = Set.copyOf(listCopyOutRemainders());
        Predicate<Run> isMergeable = isCompactable.and(run -> !waitingRuns.contains(run));
        for (LayerImage layer : tree.listImages()) {
            for (List<Run> sequence : listUnclaimedSequences(layer.runs(), isMergeable)) {
                addCompaction(tasks, compactionPolicy.selectRuns(sequence, minCompactedCount, maxCompactedBytes));
            }
            if (layer.link().parentLayerId() != Layers.EMPTY) {
                tasks.addAll(planErasedRuns(layer.runs(), isMergeable));
                tasks.addAll(planUndoCompactions(layer));
                tasks.addAll(planUnreadRuns(layer));
            }
        }
        return tasks;
    }

    /**
     * Plans to pack the layer's runs that are in bulk files, which frees the page that precedes each record's blocks. A run's
     * files are freed only at its end, so one above {@code maxRunBytes} stays.
     */
    List<RewriteTask> planBulkPacking(long layerId, long maxRunBytes) {
        return tree.listImages().stream()
                .filter(layer -> layer.link().layerId() == layerId)
                .flatMap(layer -> layer.runs().stream())
                .filter(run -> run.isInBulkFiles() && run.countBytes() <= maxRunBytes && !isClaimed(run))
                .map(run -> claimCompaction(List.of(run)))
                .toList();
    }

    /** Plans the next slice of a fold or compaction, whose {@code remainders} are still in the tree unless dropped. */
    @Nullable
    RewriteTask planNextSlice(RewriteTask task, List<Run> remainders) {
        if (remainders.isEmpty() || tree.listLaterRuns(remainders.getLast()) == null) {
            return null;
        }
        return switch (task) {
            case RewriteTask.Fold _ -> claimFold(remainders);
            case RewriteTask.Compaction _ -> claimCompaction(remainders);
            case RewriteTask.CopyOut _ -> null;
        };
    }

    /** Returns whether a fold is planned, running or interrupted, so that the base's files may differ from its counts. */
    public boolean hasUnfinishedFold() {
        return claimedTasks.stream().anyMatch(RewriteTask.Fold.class::isInstance)
                || isPartlyFolded(tree.listRootRuns());
    }

    boolean isClaimed(Run run) {
        return claimedRuns.contains(run);
    }

    CompactionBacklog.Usage measureUsage() {
        List<Run> runs = tree.listPathRuns(foldTargetSource.getAsLong()).stream()
                .filter(Run::isPacked)
                .toList();
        return new CompactionBacklog.Usage(tree.getBase().dataBlockCount() * BLOCK_BYTES, Run.sumBytes(runs));
    }

    boolean hasFoldableRuns() {
        return !listFoldableRuns(Run::holdsOwnData).isEmpty() || findCopyOut() != null;
    }

    /** Returns the most series that the runs accepted by {@code isCounted} form in any one layer. */
    int countMaxSeries(Predicate<Run> isCounted) {
        return tree.listImages().stream()
                .mapToInt(layer -> compactionPolicy.countSeries(
                        layer.runs().stream().filter(isCounted).toList()))
                .max()
                .orElseThrow();
    }

    /** Returns whether folding {@code runs} takes a disk at most about twice as long as writing them sequentially. */
    static boolean isDense(List<Run> runs) {
        Layers.ChangeEstimate changes = Run.sumChanges(runs);
        return isDense(changes.extentCount(), changes.dataBlockCount());
    }

    public static boolean isDense(long extentCount, long dataBlockCount) {
        return extentCount <= FREE_EXTENT_COUNT + dataBlockCount / Backlog.SEEK_BLOCK_COUNT;
    }

    void recordReplacement(List<Run> oldRuns, List<Run> replacement) {
        if (partlyFoldedRuns.removeAll(Set.copyOf(oldRuns))) {
            partlyFoldedRuns.addAll(replacement);
        }
    }

    void recordInterruptedFold(RewriteTask task) {
        partlyFoldedRuns.addAll(task.inputs());
    }

    void releaseClaim(RewriteTask task) {
        claimedTasks.remove(task);
        task.inputs().forEach(claimedRuns::remove);
    }

    /** If a crash interrupts a fold, only runs in the durable root hide the half-written blocks again. */
    private List<Run> listFoldableRuns(Predicate<Run> isIncluded) {
        return tree.listRootRuns().stream()
                .takeWhile(run -> isIncluded.test(run) && !claimedRuns.contains(run) && durableRootRuns.contains(run))
                .toList();
    }

    private List<List<Run>> listUnclaimedSequences(List<Run> layerRuns, Predicate<Run> isIncluded) {
        List<List<Run>> sequences = new ArrayList<>();
        int firstIndex = 0;
        for (int index = 0; index <= layerRuns.size(); index++) {
            if (index == layerRuns.size()
                    || !isIncluded.test(layerRuns.get(index))
                    || claimedRuns.contains(layerRuns.get(index))) {
                if (firstIndex < index) {
                    sequences.add(layerRuns.subList(firstIndex, index));
                }
                firstIndex = index + 1;
            }
        }
        return sequences;
    }

    /**
     * Plans the runs that newer zeroes have erased, in a layer that no fold reaches. Zeroes take no space, so the {@link
     * CompactionPolicy} never counts them. Each compaction copies only what its masks leave.
     */
    private List<RewriteTask> planErasedRuns(List<Run> layerRuns, Predicate<Run> isMovable) {
        List<RewriteTask> tasks = new ArrayList<>();
        List<Run> newerRunsWithZeroes = new ArrayList<>();
        for (Run run : layerRuns.reversed()) {
            if (isMovable.test(run)
                    && !claimedRuns.contains(run)
                    && newerRunsWithZeroes.stream().anyMatch(run::isMostlyOverwrittenBy)) {
                tasks.add(claimCompaction(List.of(run)));
            }
            if (run.changes().blockCount() > run.changes().dataBlockCount()) {
                newerRunsWithZeroes.add(run);
            }
        }
        return tasks;
    }

    /** Tries each run of unread blocks again once for each checkpoint. A fold does that for those of the root. */
    private List<RewriteTask> planUnreadRuns(LayerImage layer) {
        return Stream.concat(layer.runs().stream(), layer.undoRuns().stream())
                .filter(run -> run.hasUnreadBlocks()
                        && !isClaimed(run)
                        && LayerImage.listAllRuns(durableLayers).contains(run))
                .map(run -> claimCompaction(List.of(run)))
                .toList();
    }

    private List<RewriteTask> planUndoCompactions(LayerImage layer) {
        List<Run> runs = layer.undoRuns();
        List<RewriteTask> tasks = new ArrayList<>();
        if (!runs.isEmpty()
                && layer.obsoleteUndoBytes() > Run.sumBytes(runs) / OBSOLETE_UNDO_DIVISOR
                && runs.stream().noneMatch(claimedRuns::contains)) {
            addCompaction(tasks, runs);
        }
        for (List<Run> sequence : listUnclaimedSequences(runs, _ -> true)) {
            // A new undo run is inserted first.
            addCompaction(
                    tasks,
                    compactionPolicy
                            .selectRuns(sequence.reversed(), MIN_COMPACTED_UNDO_RUN_COUNT, Long.MAX_VALUE)
                            .reversed());
        }
        return tasks;
    }

    /** One copy-out runs at a time, because each changes what the next must save. */
    private @Nullable RewriteTask planCopyOut(Predicate<Run> isMovable, Predicate<List<Run>> isFoldAffordable) {
        RewriteTask.CopyOut candidate = findCopyOut();
        if (candidate == null
                || areCopyOutsSuspended
                || claimedTasks.stream().anyMatch(RewriteTask.CopyOut.class::isInstance)
                || countUnfoldedBytes(candidate.root().runs())
                        > MAX_UNFOLDED_SLICE_COUNT * compactionPolicy.minSliceBytes()) {
            return null;
        }
        List<Run> runs = selectCopiedRuns(candidate.inputs(), isMovable);
        if (runs.isEmpty() || !isFoldAffordable.test(runs)) {
            return null;
        }
        return claimTask(new RewriteTask.CopyOut(runs, candidate.masks(), candidate.root(), candidate.isReverse()));
    }

    /** Zeroes count by their length, because the base keeps the blocks under them, which a copy-out has duplicated. */
    private static long countUnfoldedBytes(List<Run> rootRuns) {
        Layers.ChangeEstimate changes = BlockSource.estimateMerge(rootRuns);
        return (changes.blockCount() - changes.dataBlockCount()) * BLOCK_BYTES
                + Run.sumBytes(rootRuns.stream().filter(Run::holdsOwnData).toList());
    }

    /** Dense runs move while their blocks are in the log, so that its reclaim can fold them without another copy. */
    private List<Run> selectCopiedRuns(List<Run> candidates, Predicate<Run> isMovable) {
        boolean isNextSlice = candidates.getFirst().isRemainder();
        List<Run> runs = candidates.stream()
                .takeWhile(run -> !claimedRuns.contains(run) && (isMovable.test(run) || !run.holdsOwnData()))
                .takeWhile(run -> run.isRemainder() || !isNextSlice)
                .toList();
        return isDense(runs) ? runs : runs.stream().takeWhile(isMovable).toList();
    }

    private List<Run> listCopyOutRemainders() {
        RewriteTask.CopyOut candidate = findCopyOut();
        return candidate == null
                ? List.of()
                : candidate.inputs().stream().takeWhile(Run::isRemainder).toList();
    }

    private RewriteTask.@Nullable CopyOut findCopyOut() {
        return tree.findCopyOut(foldTargetSource.getAsLong());
    }

    private RewriteTask claimFold(List<Run> runs) {
        // Scattered masks would cut the fold of a dense run into scattered writes, and fragment the base.
        boolean isScattered = 2
                        * Run.sumBytes(runs.stream()
                                .filter(run -> isDense(List.of(run)))
                                .toList())
                < Run.sumBytes(runs);
        List<Run> masks = listMasks(runs).stream()
                .filter(mask -> isScattered || isDense(List.of(mask)))
                .toList();
        return claimTask(new RewriteTask.Fold(runs, masks, tree.getBase(), !isPartlyFolded(runs)));
    }

    private void addCompaction(List<RewriteTask> tasks, List<Run> runs) {
        if (!runs.isEmpty()) {
            tasks.add(claimCompaction(runs));
        }
    }

    private RewriteTask claimCompaction(List<Run> runs) {
        return claimTask(new RewriteTask.Compaction(runs, listMasks(runs)));
    }

    private RewriteTask claimTask(RewriteTask task) {
        claimedTasks.add(task);
        claimedRuns.addAll(task.inputs());
        return task;
    }

    /** Partly folded runs keep all their addresses, so that the fold that ends the uncertainty writes them all. */
    private List<Run> listMasks(List<Run> runs) {
        return isPartlyFolded(runs) ? List.of() : requireNonNull(tree.listLaterRuns(runs.getLast()));
    }

    private boolean isPartlyFolded(List<Run> runs) {
        return runs.stream().anyMatch(partlyFoldedRuns::contains);
    }
}
