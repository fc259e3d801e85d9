package dev.custody.storage.compaction;

import dev.custody.storage.layer.LayerImage;
import dev.custody.storage.layer.LayerTree;
import dev.custody.storage.layer.RewriteTask;
import dev.custody.storage.layer.Run;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which of a group's runs to rewrite, and keeps concurrent rewrites apart. It does no I/O. */
public final class RewritePlanner {
    public static final int MIN_COMPACTED_RUN_COUNT = 4;

    /** A run this large is worth a file of its own unless newer runs overwrite it. */
    private static final long MIN_STANDALONE_RUN_BYTES = 8 << 20;

    /** Such runs are merged this many at a time, so that their count stays logarithmic in a layer that is never folded. */
    private static final int STANDALONE_FAN_IN = 12;

    /** The most such runs that wait for a fold. Reads and each plan take longer with their count. */
    private static final int MAX_UNMERGED_RUN_COUNT = 256;

    /** Folding this many scattered extents costs no more than creating a run. */
    private static final int FREE_EXTENT_COUNT = 16;

    /** The most runs that a path index refers to; far fewer than its format allows. */
    private static final int MAX_INDEXED_RUN_COUNT = 10_000;

    private final LayerTree tree;

    /** The inputs of folds and compactions that are queued or running, or that failed. */
    private final Set<Run> claimedRuns = new HashSet<>();

    /** The runs under which an interrupted fold may have allocated blocks that the base does not count. */
    private final Set<Run> partlyFoldedRuns = new HashSet<>();

    private List<LayerImage> durableLayers;
    private Set<Run> durableRootRuns;
    private boolean isIndexing;

    public RewritePlanner(LayerTree tree, List<LayerImage> durableLayers) {
        this.tree = tree;
        this.durableLayers = durableLayers;
        durableRootRuns = Set.copyOf(durableLayers.getFirst().runs());
        partlyFoldedRuns.addAll(durableRootRuns);
    }

    public void setDurableLayers(List<LayerImage> layers) {
        durableLayers = layers;
        durableRootRuns = Set.copyOf(layers.getFirst().runs());
    }

    /** Returns the size of the runs that only a checkpoint keeps from being folded or deleted. */
    public long countReclaimableBytes() {
        List<List<Run>> runsByLayer = tree.listRunsByLayer();
        Set<Run> runs = new HashSet<>();
        durableLayers.forEach(layer -> runs.addAll(layer.runs()));
        runsByLayer.forEach(layerRuns -> layerRuns.forEach(runs::remove));
        runsByLayer.getFirst().stream()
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
        for (List<Run> layerRuns : tree.listRunsByLayer()) {
            listUnclaimedSequences(layerRuns, isOld).forEach(runs -> tasks.add(claimCompaction(runs, layerRuns)));
        }
        return tasks;
    }

    /** Plans the folds, compactions and indexing of packed runs. Only those that {@code isMovable} accepts are copied. */
    List<RewriteTask> planPackedRewrites(
            Predicate<Run> isMovable, Predicate<List<Run>> isFoldAffordable, int minCompactedCount) {
        List<RewriteTask> tasks = new ArrayList<>();
        List<Run> foldedRuns = listFoldableRuns(isMovable);
        if (!foldedRuns.isEmpty() && isFoldAffordable.test(foldedRuns)) {
            tasks.add(claimFold(foldedRuns));
        }
        for (List<Run> layerRuns : tree.listRunsByLayer()) {
            for (List<Run> sequence : listUnclaimedSequences(layerRuns, isMovable)) {
                List<Run> runs = selectCompactedRuns(sequence, minCompactedCount, tree.hasBranchPoint());
                if (!runs.isEmpty()) {
                    tasks.add(claimCompaction(runs, layerRuns));
                }
            }
        }
        tree.listRunsByLayer().stream()
                .skip(1)
                .forEach(layerRuns -> tasks.addAll(planErasedRuns(layerRuns, isMovable)));
        Stream.ofNullable(planIndexing()).forEach(tasks::add);
        return tasks;
    }

    boolean hasFoldableRuns() {
        return !listFoldableRuns(Run::holdsOwnData).isEmpty();
    }

    /** Returns whether folding {@code runs} takes a disk at most about twice as long as writing them sequentially. */
    static boolean isDense(List<Run> runs) {
        long extentCount = 0;
        long dataBlockCount = 0;
        for (Run run : runs) {
            extentCount += run.changes().extentCount();
            dataBlockCount += run.changes().dataBlockCount();
        }
        return isDense(extentCount, dataBlockCount);
    }

    public static boolean isDense(long extentCount, long dataBlockCount) {
        return extentCount <= FREE_EXTENT_COUNT + dataBlockCount / RewriteTask.SEEK_BLOCK_COUNT;
    }

    /** Records that {@code replacement} has taken the place of the task's inputs. */
    public void recordReplacement(RewriteTask task, List<Run> replacement) {
        if (partlyFoldedRuns.removeAll(Set.copyOf(task.inputs()))) {
            partlyFoldedRuns.addAll(replacement);
        }
    }

    void recordInterruptedFold(RewriteTask task) {
        partlyFoldedRuns.addAll(task.inputs());
    }

    void releaseClaim(RewriteTask task) {
        if (task instanceof RewriteTask.Indexing) {
            isIndexing = false;
        } else {
            task.inputs().forEach(claimedRuns::remove);
        }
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
     * Selects the runs from the oldest one that is no larger than all newer ones together. Sizes then at least double
     * with age, which keeps the file count logarithmic and the space near twice the distinct blocks.
     *
     * @param mergesStandaloneRuns false if they will be folded, so that only an excess of them is worth the copy
     */
    static List<Run> selectCompactedRuns(List<Run> runs, int minCount, boolean mergesStandaloneRuns) {
        long newerBytes = Run.sumBytes(runs);
        for (int firstIndex = 0; firstIndex + minCount <= runs.size(); firstIndex++) {
            Run run = runs.get(firstIndex);
            newerBytes -= run.countBytes();
            List<Run> newerRuns = runs.subList(firstIndex + 1, runs.size());
            boolean hasFanIn = (mergesStandaloneRuns || newerRuns.size() >= MAX_UNMERGED_RUN_COUNT)
                    && newerRuns.size() >= STANDALONE_FAN_IN
                    && STANDALONE_FAN_IN * run.countBytes() <= newerBytes;
            if (hasFanIn || (run.countBytes() <= newerBytes && !isStandalone(run, newerRuns))) {
                return runs.subList(firstIndex, runs.size());
            }
        }
        return List.of();
    }

    private static boolean isStandalone(Run run, List<Run> newerRuns) {
        return run.countBytes() >= MIN_STANDALONE_RUN_BYTES
                && newerRuns.stream().noneMatch(run::overlaps);
    }

    /**
     * Plans the runs that newer zeroes have erased, in a layer that no fold reaches. Zeroes take no space, so {@link
     * #selectCompactedRuns} never counts them. Each compaction copies only what its masks leave.
     */
    private List<RewriteTask> planErasedRuns(List<Run> layerRuns, Predicate<Run> isMovable) {
        List<RewriteTask> tasks = new ArrayList<>();
        List<Run> newerRunsWithZeroes = new ArrayList<>();
        for (Run run : layerRuns.reversed()) {
            if (isMovable.test(run)
                    && !claimedRuns.contains(run)
                    && newerRunsWithZeroes.stream().anyMatch(run::isMostlyOverwrittenBy)) {
                tasks.add(claimCompaction(List.of(run), layerRuns));
            }
            if (run.changes().blockCount() > run.changes().dataBlockCount()) {
                newerRunsWithZeroes.add(run);
            }
        }
        return tasks;
    }

    private @Nullable RewriteTask planIndexing() {
        RewriteTask.Indexing task = isIndexing ? null : tree.findUnindexedPath();
        if (task == null
                || task.inputs().size() < MIN_COMPACTED_RUN_COUNT
                || task.inputs().size() > MAX_INDEXED_RUN_COUNT
                || !task.inputs().stream().allMatch(run -> run.holdsOwnData() && !claimedRuns.contains(run))) {
            return null;
        }
        isIndexing = true;
        return task;
    }

    private RewriteTask claimFold(List<Run> runs) {
        claimedRuns.addAll(runs);
        // Scattered masks would cut the fold into scattered writes, and fragment the base.
        List<Run> masks = listMasks(runs, tree.listRootRuns()).stream()
                .filter(mask -> isDense(List.of(mask)))
                .toList();
        return new RewriteTask.Fold(runs, masks, tree.getBase(), !isPartlyFolded(runs));
    }

    private RewriteTask claimCompaction(List<Run> runs, List<Run> layerRuns) {
        claimedRuns.addAll(runs);
        return new RewriteTask.Compaction(runs, listMasks(runs, layerRuns));
    }

    /** Partly folded runs keep all their addresses, so that the fold that ends the uncertainty writes them all. */
    private List<Run> listMasks(List<Run> runs, List<Run> layerRuns) {
        return isPartlyFolded(runs)
                ? List.of()
                : layerRuns.subList(layerRuns.indexOf(runs.getLast()) + 1, layerRuns.size());
    }

    private boolean isPartlyFolded(List<Run> runs) {
        return runs.stream().anyMatch(partlyFoldedRuns::contains);
    }
}
