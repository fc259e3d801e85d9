package dev.custody.custody;

import dev.custody.model.Stored;
import dev.custody.model.Wire;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a region tells its peer about a group.
 *
 * @param logIndex the position in the sender's log, which orders its records
 * @param snapshotIds the snapshots retained on its live history, oldest first; after a release the last is final
 * @param atFork whether it has stood down, or is being reseeded, and has not yet received the survivor's delta
 * @param branchSnapshotId the newest snapshot of the peer branch that it holds, which is no part of its live history
 * @param epochFloor see {@link RegionCustody#epochFloor}
 * @param resumedTerm the term in which the sender last resumed from its disks, with no replica running; 0 if it never has
 * @param resumedIndex the end of the log on those disks
 * @param checkedPeerTerm the receiver's {@code resumedTerm} that the sender has checked for a rollback
 * @param witnessTerms what the sender has logged; absent in data of releases before 0.4.0
 * @param checkedSettingsVersion that of the receiver's terms which the sender has logged
 */
public record PeerRecord(
        @Wire(1) @Stored("logIndex") long logIndex,
        @Wire(2) @Stored("custody") CustodyRecord custody,
        @Wire(3) @Stored("snapshotIds") List<UUID> snapshotIds,
        @Wire(4) @Stored("atFork") boolean atFork,
        @Wire(5) @Stored("branchSnapshotId") @Nullable UUID branchSnapshotId,
        @Wire(6) @Stored("epochFloor") long epochFloor,
        @Wire(7) @Stored("resumedTerm") long resumedTerm,
        @Wire(8) @Stored("resumedIndex") long resumedIndex,
        @Wire(9) @Stored("checkedPeerTerm") long checkedPeerTerm,
        @Wire(60) @Stored("witnessTerms") WitnessTerms witnessTerms,
        @Wire(61) @Stored("checkedSettingsVersion") long checkedSettingsVersion) {
    public PeerRecord {
        witnessTerms = Objects.requireNonNullElse(witnessTerms, WitnessTerms.NONE);
    }

    /** How far the peer's log is known to have reached. */
    public record Progress(long resumedTerm, long logIndex) {}

    public PeerRecord(long logIndex, CustodyRecord custody, List<UUID> snapshotIds, boolean atFork) {
        this(logIndex, custody, snapshotIds, atFork, null, 0, 0, 0, 0, WitnessTerms.NONE, 0);
    }

    /**
     * Returns whether the sender's log lacks an entry of {@code known}: the record is delayed, or the sender has lost data. A log
     * that resumed before that entry lacks it however long it has grown since.
     */
    public boolean isBehind(Progress known) {
        return logIndex < known.logIndex() || (resumedTerm != known.resumedTerm() && resumedIndex < known.logIndex());
    }

    /** Returns the snapshot on which the sender would stage a delta. */
    public @Nullable UUID findDeltaBaseId() {
        return custody.isStandby() ? snapshotIds.getLast() : branchSnapshotId;
    }
    /**
     * Returns whether this record is not earlier than {@code known} and says something else. Two records differ at one
     * index if the sender was restored from old media, and its log has since grown back to that index.
     */
    public boolean supersedes(@Nullable PeerRecord known) {
        return known == null
                || (logIndex >= known.logIndex
                        && !known.equals(new PeerRecord(
                                known.logIndex,
                                custody,
                                snapshotIds,
                                atFork,
                                branchSnapshotId,
                                epochFloor,
                                resumedTerm,
                                resumedIndex,
                                checkedPeerTerm,
                                witnessTerms,
                                checkedSettingsVersion)));
    }

    /** Returns the newest snapshot that both regions retain, or null if there is none. */
    public @Nullable UUID findFork(List<UUID> localSnapshotIds) {
        return localSnapshotIds.reversed().stream()
                .filter(snapshotIds::contains)
                .findFirst()
                .orElse(null);
    }
}
