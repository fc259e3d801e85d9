package dev.custody.group.primary;

import dev.custody.replication.ReplicatedLog;
import dev.custody.storage.ShardStore;
import dev.custody.storage.SpaceLedger;
import java.util.List;
import java.util.function.Supplier;

/** A primary's view of the space on its group's replicas. It knows their free space, and only its own node's ledger. */
public final class GroupSpace {
    /** Optional data is discarded below one reserve of available space, so data that grows back is not discarded again. */
    private static final int GROWTH_MARGIN_RESERVE_COUNT = 2;

    private final ShardStore store;
    private final SpaceLedger ledger;
    private final ReplicatedLog log;
    private final Supplier<List<String>> memberNames;
    private final SpaceReservations resyncReservations;
    private final SpaceReservations reserveLocks;

    GroupSpace(
            ShardStore store,
            ReplicatedLog log,
            Supplier<List<String>> memberNames,
            SpaceReservations resyncReservations,
            SpaceReservations reserveLocks) {
        this.store = store;
        this.ledger = store.getSpaceLedger();
        this.log = log;
        this.memberNames = memberNames;
        this.resyncReservations = resyncReservations;
        this.reserveLocks = reserveLocks;
    }

    /** Returns whether {@code byteCount} of optional data fit on every replica, if each has this node's resyncs. */
    public boolean hasSpareSpace(long byteCount) {
        long unreservedBytes = findMinBytes(ledger.getReservedBytes(SpaceLedger.Purpose.REBUILD))
                - ledger.getReservedBytes(SpaceLedger.Purpose.RESYNC);
        return unreservedBytes - GROWTH_MARGIN_RESERVE_COUNT * store.getReservedBytes() > Math.max(0, byteCount);
    }

    /** Returns whether writers, resyncs or rebuilds are about to need the space that the group could free. */
    public boolean isShort() {
        return countMissingBytes() > 0;
    }

    /** Returns what the fullest replica must free to have more than one reserve of unreserved space, or 0. */
    public long countMissingBytes() {
        long reservedBytes = ledger.getReservedBytes(SpaceLedger.Purpose.REBUILD)
                + ledger.getReservedBytes(SpaceLedger.Purpose.RESYNC);
        return Math.max(0, store.getReservedBytes() + 1 - findMinBytes(reservedBytes));
    }

    /** Returns the size of a volume's reserve. */
    public long getReserveBytes() {
        return store.getReservedBytes();
    }

    /** Returns an estimate of what a shortage would discard, of any group, on each in-sync replica. */
    public long countDiscardableBytes() {
        return memberNames.get().stream()
                .mapToLong(ledger::getDiscardableBytes)
                .min()
                .orElse(0);
    }

    public SpaceReservations getResyncReservations() {
        return resyncReservations;
    }

    public SpaceReservations getReserveLocks() {
        return reserveLocks;
    }

    private long findMinBytes(long localReservedBytes) {
        return Math.min(log.getMinAvailableBytes(), store.getAvailableBytes() - localReservedBytes);
    }
}
