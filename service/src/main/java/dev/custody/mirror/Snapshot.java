package dev.custody.mirror;

import dev.custody.model.Backup;
import dev.custody.model.PointLineage;
import dev.custody.model.Stored;
import dev.custody.model.Wire;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A crash-consistent point of all of a group's disks, as both regions know it.
 *
 * @param epoch the custody under which it was taken
 * @param layout null only for {@link #INITIAL}
 * @param lineage null if the snapshot descends from no recovery point
 * @param point only in a delta: the recovery point as which the standby retains the snapshot
 */
public record Snapshot(
        @Wire(1) @Stored("id") UUID id,
        @Wire(2) @Stored("parentId") @Nullable UUID parentId,
        @Wire(3) @Stored("epoch") long epoch,
        @Wire(4) @Stored("timeMillis") long timeMillis,
        @Wire(5) @Stored("layout") @Nullable Layout layout,
        @Wire(6) @Stored("lineage") @Nullable PointLineage lineage,
        @Wire(7) @Stored("point") @Nullable Backup point) {
    /** The empty state from which every group starts in both regions. Seeding is an ordinary delta from it. */
    public static final Snapshot INITIAL = new Snapshot(new UUID(0, 0), null, 0, 0, null);

    public Snapshot(UUID id, @Nullable UUID parentId, long epoch, long timeMillis, @Nullable Layout layout) {
        this(id, parentId, epoch, timeMillis, layout, null, null);
    }

    public Snapshot withPoint(@Nullable Backup newPoint) {
        return new Snapshot(id, parentId, epoch, timeMillis, layout, lineage, newPoint);
    }

    /** Returns this snapshot's disks by number, or null if {@code otherLayout} numbers them in the same way. */
    public @Nullable List<String> findOtherDiskOrder(Layout otherLayout) {
        return layout == null || layout.hasSameDiskNumbers(otherLayout) ? null : layout.diskNames();
    }

    /** Returns this snapshot's disks by number if one of them is incomplete, and otherwise null. */
    public @Nullable List<String> findIncompleteDiskOrder() {
        return layout == null || layout.incompleteDisks() == null ? null : layout.diskNames();
    }

    public boolean isInitial() {
        return id.equals(INITIAL.id);
    }

    /** Returns null if the snapshot has no disks. */
    public Backup.@Nullable Fork describeAsFork() {
        return layout == null || layout.spec().describesDeletedGroup() || layout.incompleteDisks() != null
                ? null
                : new Backup.Fork(layout.spec(), layout.diskNames(), lineage);
    }
}
