package dev.custody.mirror;

import static java.util.Objects.requireNonNull;

import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import dev.custody.model.GroupSpec;
import dev.custody.model.PointLineage;
import dev.custody.model.Stored;
import dev.custody.storage.Layers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's live history in one region: its retained snapshots, the writable head above them and, on a standby, the
 * delta being staged. Each layer's ID is the index of the log entry that created it.
 */
public final class SnapshotChain {
    /** Stands for "no write". */
    public static final long NEVER = Long.MAX_VALUE;

    /** The blocks of an entry that may call {@link #eraseAll}. */
    public static final BlockBatch ERASURE =
            BlockBatch.create(List.of(new Extent(0, Blocks.END_ADDRESS, true)), new byte[0]);

    /** {@code oldestWriteMillis} is the time of the first write that the snapshot holds and its parent lacks. */
    public record Retained(
            @Stored("snapshot") Snapshot snapshot,
            @Stored("layerId") long layerId,
            @Stored("oldestWriteMillis") long oldestWriteMillis) {}

    /** The blocks of {@code delta} below {@code endAddress} are in the layer. */
    public record Staging(
            @Stored("delta") Delta delta,
            @Stored("layerId") long layerId,
            @Stored("endAddress") long endAddress) {}

    /** Receives the layer changes of the entry being applied. */
    public interface LayerEditor {
        void createLayer(long layerId, long parentLayerId);

        void writeBlocks(long layerId);
    }

    /** Never empty. The first is the last one that the peer acknowledged, or that a takeover recovered from. */
    @Stored("snapshots")
    private List<Retained> snapshots = List.of(new Retained(Snapshot.INITIAL, Layers.INITIAL_LAYER_ID, NEVER));

    /** The newest snapshot's own layer unless the region is active. */
    @Stored("headLayerId")
    private long headLayerId = Layers.INITIAL_LAYER_ID;

    @Stored("oldestHeadWriteMillis")
    private long oldestHeadWriteMillis = NEVER;

    @Stored("layout")
    private @Nullable Layout layout;

    @Stored("lineage")
    private @Nullable PointLineage lineage;

    @Stored("staging")
    private @Nullable Staging staging;

    public Retained getOldest() {
        return snapshots.getFirst();
    }

    public Retained getNewest() {
        return snapshots.getLast();
    }

    public @Nullable Retained findSnapshot(@Nullable UUID snapshotId) {
        return snapshots.stream()
                .filter(retained -> retained.snapshot().id().equals(snapshotId))
                .findFirst()
                .orElse(null);
    }

    /** Returns the snapshot as the base of a delta or backup. The initial one is always available, being empty. */
    public @Nullable Retained findBase(UUID snapshotId) {
        Retained retained = findSnapshot(snapshotId);
        return retained == null && snapshotId.equals(Snapshot.INITIAL.id())
                ? new Retained(Snapshot.INITIAL, Layers.EMPTY, NEVER)
                : retained;
    }

    public List<Retained> listSnapshots() {
        return snapshots;
    }

    public List<UUID> listSnapshotIds() {
        return snapshots.stream().map(retained -> retained.snapshot().id()).toList();
    }

    /** Lists the layouts of the snapshots and of the head. */
    public List<Layout> listLayouts() {
        return Stream.concat(
                        snapshots.stream()
                                .flatMap(retained ->
                                        Stream.ofNullable(retained.snapshot().layout())),
                        Stream.ofNullable(layout))
                .toList();
    }

    public boolean hasUnacknowledgedSnapshot() {
        return snapshots.size() > 1;
    }

    public long getHeadLayerId() {
        return headLayerId;
    }

    public @Nullable Layout getLayout() {
        return layout;
    }

    /** Returns null if the head descends from no recovery point. */
    public @Nullable PointLineage getLineage() {
        return lineage;
    }

    public void setLineage(@Nullable PointLineage newLineage) {
        lineage = newLineage;
    }

    public @Nullable Staging getStaging() {
        return staging;
    }

    public long getOldestHeadWriteMillis() {
        return oldestHeadWriteMillis;
    }

    /** Returns, by layer ID, the time of the oldest write in each layer that the peer has not acknowledged. */
    public Map<Long, Long> listUnmirroredWriteTimes() {
        Map<Long, Long> writeTimes = new HashMap<>();
        writeTimes.put(headLayerId, oldestHeadWriteMillis);
        for (Retained retained : snapshots.subList(1, snapshots.size())) {
            writeTimes.put(retained.layerId(), retained.oldestWriteMillis());
        }
        writeTimes.values().removeIf(timeMillis -> timeMillis == NEVER);
        return writeTimes;
    }

    public void collectLayerIds(Set<Long> layerIds) {
        snapshots.forEach(retained -> layerIds.add(retained.layerId()));
        layerIds.add(headLayerId);
        if (staging != null) {
            layerIds.add(staging.layerId());
        }
    }

    /** Starts a writable head on the newest snapshot, discarding any incomplete delta. */
    public void openHead(long logIndex, LayerEditor editor) {
        staging = null;
        headLayerId = logIndex;
        editor.createLayer(headLayerId, getNewest().layerId());
    }

    /** Abandons the head for a new one with the content of {@code parentLayerId}, which is mirrored like a write. */
    public void replaceHead(long logIndex, long parentLayerId, Layout newLayout, long timeMillis, LayerEditor editor) {
        staging = null;
        headLayerId = logIndex;
        layout = newLayout;
        oldestHeadWriteMillis = Math.min(oldestHeadWriteMillis, timeMillis);
        editor.createLayer(headLayerId, parentLayerId);
    }

    /** Continues the head in a new layer, so that the present one no longer changes. */
    public void extendHead(long logIndex, LayerEditor editor) {
        editor.createLayer(logIndex, headLayerId);
        headLayerId = logIndex;
    }

    public void writeHead(long timeMillis, LayerEditor editor) {
        oldestHeadWriteMillis = Math.min(oldestHeadWriteMillis, timeMillis);
        editor.writeBlocks(headLayerId);
    }

    /** Changes the spec, which is mirrored like a write. With {@code recordsEntryOrigins}, which needs feature level 2, the layout gets {@link ScheduleOrigins}. */
    public void changeSpec(GroupSpec spec, long timeMillis, boolean recordsEntryOrigins) {
        Layout previous = requireNonNull(layout, "a group is created before its spec changes");
        Layout changed = previous.withSpec(spec);
        changeLayout(recordsEntryOrigins ? changed.withEntriesAddedSince(previous, timeMillis) : changed, timeMillis);
    }

    /** Like {@link #changeSpec}. */
    public void changeLayout(Layout changed, long timeMillis) {
        layout = listLayouts().stream().filter(changed::equals).findFirst().orElse(changed);
        oldestHeadWriteMillis = Math.min(oldestHeadWriteMillis, timeMillis);
    }

    /** Makes the head the newest snapshot. Nothing is writable until {@link #openHead}. */
    public void freezeHead(UUID snapshotId, long epoch, long timeMillis) {
        Snapshot snapshot =
                new Snapshot(snapshotId, getNewest().snapshot().id(), epoch, timeMillis, layout, lineage, null);
        Retained retained = new Retained(snapshot, headLayerId, oldestHeadWriteMillis);
        snapshots = Stream.concat(snapshots.stream(), Stream.of(retained)).toList();
        oldestHeadWriteMillis = NEVER;
    }

    /** Drops the snapshots before one that the peer holds as a standby; none of them can be the fork again. */
    public void acknowledge(UUID snapshotId) {
        int index = listSnapshotIds().indexOf(snapshotId);
        if (index > 0) {
            snapshots = List.copyOf(snapshots.subList(index, snapshots.size()));
        }
    }

    /**
     * Drops the snapshots before the one in the peer's branch, except the oldest and the candidates for the fork, which
     * {@code peerSnapshotIds} has. Their writes still count as unmirrored.
     */
    public void acknowledgeBranch(UUID branchSnapshotId, List<UUID> peerSnapshotIds) {
        int branchIndex = listSnapshotIds().indexOf(branchSnapshotId);
        List<Retained> kept = new ArrayList<>();
        long oldestWriteMillis = NEVER;
        for (int index = 0; index < snapshots.size(); index++) {
            Retained retained = snapshots.get(index);
            oldestWriteMillis = Math.min(oldestWriteMillis, retained.oldestWriteMillis());
            if (index == 0
                    || index >= branchIndex
                    || peerSnapshotIds.contains(retained.snapshot().id())) {
                kept.add(new Retained(retained.snapshot(), retained.layerId(), oldestWriteMillis));
                oldestWriteMillis = NEVER;
            }
        }
        snapshots = List.copyOf(kept);
    }

    /** Replaces the history by the newest snapshot of {@code branch}, and continues the delta that is staged there. */
    public void adoptHistory(SnapshotChain branch) {
        resetTo(branch.getNewest());
        staging = branch.staging;
    }

    /** Points the disks and the spec at {@code retained}, and forgets the rest of the history. */
    public void resetTo(Retained retained) {
        snapshots = List.of(retained);
        headLayerId = retained.layerId();
        oldestHeadWriteMillis = NEVER;
        layout = retained.snapshot().layout();
        lineage = retained.snapshot().lineage();
        staging = null;
    }

    /** Returns to the initial snapshot when it is no longer retained, by covering the head with {@link #ERASURE}. */
    public void eraseAll(long logIndex, LayerEditor editor) {
        editor.createLayer(logIndex, headLayerId);
        editor.writeBlocks(logIndex);
        resetTo(new Retained(Snapshot.INITIAL, logIndex, NEVER));
    }

    /** Returns whether {@code delta} continues the newest snapshot and is not superseded by the one being staged. */
    public boolean canStage(Delta delta) {
        return delta.baseId().equals(getNewest().snapshot().id())
                && (staging == null || !delta.isOlderThan(staging.delta()));
    }

    /**
     * Discards a staged delta whose target the sender does not retain. A sender that was restored from old media never
     * completes it, and numbers its new deltas lower, so {@link #canStage} would refuse them forever.
     */
    public void discardForgottenStaging(List<UUID> senderSnapshotIds) {
        if (staging != null && !senderSnapshotIds.contains(staging.delta().targetId())) {
            staging = null;
        }
    }

    /** Returns the address at which the next chunk of {@code delta} must start. */
    public long getStagedAddress(Delta delta) {
        return staging != null && staging.delta().targetId().equals(delta.targetId()) ? staging.endAddress() : 0;
    }

    /** Stages a delta's next chunk. The last one carries {@code completed}, which becomes the only snapshot. */
    public void stageChunk(
            long logIndex, Delta delta, long endAddress, @Nullable Snapshot completed, LayerEditor editor) {
        long layerId = staging != null && getStagedAddress(delta) > 0 ? staging.layerId() : logIndex;
        if (layerId == logIndex) {
            editor.createLayer(layerId, getNewest().layerId());
        }
        editor.writeBlocks(layerId);
        staging = new Staging(delta, layerId, endAddress);
        if (completed != null) {
            resetTo(new Retained(completed.withPoint(null), layerId, NEVER));
        }
    }
}
