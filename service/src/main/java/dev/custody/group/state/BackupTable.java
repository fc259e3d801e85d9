package dev.custody.group.state;

import static java.util.Objects.requireNonNull;

import dev.custody.mirror.Layout;
import dev.custody.model.Backup;
import dev.custody.model.LostRange;
import dev.custody.model.Names;
import dev.custody.model.Stored;
import dev.custody.storage.Layers;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A group's backups in one region, and the other groups that read from them. It is part of {@link GroupState}. */
public final class BackupTable {
    /**
     * A group that is being restored from a backup, or a drill. The backup cannot be deleted while this exists.
     *
     * @param created whether the clone is known to exist
     * @param force whether to create it although former clients of {@code groupName} could reconnect
     */
    public record Clone(
            @Stored("requestId") String requestId,
            @Stored("backupId") String backupId,
            @Stored("groupName") String groupName,
            @Stored("startServers") boolean startServers,
            @Stored("created") boolean created,
            @Stored("force") boolean force) {
        /** Differs from {@code backupId} if the clone reads a fork. */
        public String getRetainedBackupId() {
            return Names.removeForkSuffix(backupId);
        }
    }

    /**
     * Keeps a backup for one attempt of a restore in place.
     *
     * @param attemptNumber 0, like {@code term}, for a restore that has yet to follow the backup's copy
     */
    public record Pin(
            @Stored("requestId") String requestId,
            @Stored("attemptNumber") int attemptNumber,
            @Stored("term") long term,
            @Stored("backupId") String backupId,
            @Stored("timeMillis") long timeMillis) {}

    /** Where a backup's hold comes from, if not from a request for this copy alone. */
    private enum HoldSource {
        /** The backup is a copy that no request has held or unheld in this region. */
        @Stored("PEER")
        PEER,
        @Stored("ALL_COPIES_REQUEST")
        ALL_COPIES_REQUEST
    }

    @Stored("holdSourcesByBackupId")
    private final Map<String, HoldSource> holdSourcesByBackupId = new LinkedHashMap<>();

    @Stored("pinsByRequestId")
    private final Map<String, Pin> pinsByRequestId = new LinkedHashMap<>();

    @Stored("retentionMillisByBackupId")
    private final Map<String, Long> retentionMillisByBackupId = new LinkedHashMap<>();

    @Stored("backups")
    private final Map<String, StoredBackup> backups = new LinkedHashMap<>();

    @Stored("clonesByRequestId")
    private final Map<String, Clone> clonesByRequestId = new LinkedHashMap<>();

    /** Omits the snapshots that drills read from. */
    List<StoredBackup> listBackups() {
        return backups.values().stream()
                .filter(backup -> backup.label().cause() != Backup.Cause.DRILL)
                .toList();
    }

    @Nullable
    StoredBackup findBackup(String backupId) {
        return backups.get(backupId);
    }

    /** Like {@link #findBackup}, and also resolves the ID of a fork. */
    @Nullable
    StoredBackup findBackupOrFork(String backupId) {
        StoredBackup backup = backups.get(Names.removeForkSuffix(backupId));
        return backup != null && Names.isForkId(backupId) ? backup.findFork() : backup;
    }

    public Collection<Clone> listClones() {
        return clonesByRequestId.values();
    }

    public @Nullable Clone findClone(String requestId) {
        return clonesByRequestId.get(requestId);
    }

    public List<Pin> listPins() {
        return List.copyOf(pinsByRequestId.values());
    }

    public boolean hasPin(String requestId) {
        return pinsByRequestId.containsKey(requestId);
    }

    /** Returns the time that primaries must still count on their monotonic clocks before a backup may expire. */
    public long getRetentionMillis(String backupId) {
        StoredBackup backup = backups.get(backupId);
        Long initialMillis = backup == null ? null : backup.label().findRetentionMillis();
        return retentionMillisByBackupId.getOrDefault(
                backupId, Objects.requireNonNullElse(initialMillis, Long.MAX_VALUE));
    }

    /** Returns whether the backup is a copy that inherits its hold from the peer, and its hold is not {@code held}. */
    public boolean needsInheritedHold(String backupId, boolean held) {
        return holdSourcesByBackupId.get(backupId) == HoldSource.PEER && isHeld(backupId) != held;
    }

    /** Returns the hold of each backup whose last hold or unhold was for all its copies. */
    public Map<String, Boolean> listAllCopiesHolds() {
        Map<String, Boolean> holds = new TreeMap<>();
        holdSourcesByBackupId.forEach((backupId, source) -> {
            if (source == HoldSource.ALL_COPIES_REQUEST) {
                holds.put(backupId, isHeld(backupId));
            }
        });
        return holds;
    }

    void inheritHoldFromPeer(String backupId) {
        holdSourcesByBackupId.put(backupId, HoldSource.PEER);
    }

    void recordGroupDeletion(Layout liveLayout) {
        backups.replaceAll((_, backup) -> backup.withGroupEnd(liveLayout));
    }

    void collectLayerIds(Set<Long> layerIds) {
        for (StoredBackup backup : backups.values()) {
            layerIds.add(backup.layerId());
            layerIds.add(backup.forkLayerId());
        }
    }

    void addBackup(StoredBackup backup) {
        // Each delta brings a new object for an unchanged layout.
        Layout layout = backups.values().stream()
                .map(StoredBackup::layout)
                .filter(backup.layout()::equals)
                .findFirst()
                .orElse(backup.layout());
        backups.put(backup.label().id(), backup.withLayout(layout));
    }

    /** {@code fork} has arrived after its backup, which may have been deleted since. */
    void addFork(StoredBackup fork) {
        var description = new Backup.Fork(fork.layout().spec(), fork.layout().diskNames());
        backups.computeIfPresent(
                Names.removeForkSuffix(fork.label().id()),
                (_, backup) -> backup.withForkLayer(fork.layerId()).withFork(description));
    }

    void addClone(Clone clone) {
        clonesByRequestId.put(clone.requestId(), clone);
    }

    void apply(GroupCommand.BackupCommand command, RequestTable requests) {
        switch (command) {
            case GroupCommand.RecordCloneCreation(RequestTable.Entry request) -> {
                requests.putEntry(request);
                recordCloneCreation(request.requestId(), request.hasActed());
            }
            case GroupCommand.EndClone(String requestId) -> removeClone(requestId);
            case GroupCommand.SetHold(RequestTable.Entry request, String backupId, boolean held, boolean allCopies) -> {
                requests.putEntry(request);
                setHold(backupId, held);
                if (allCopies) {
                    holdSourcesByBackupId.put(backupId, HoldSource.ALL_COPIES_REQUEST);
                } else {
                    holdSourcesByBackupId.remove(backupId);
                }
            }
            case GroupCommand.DeleteBackup(RequestTable.Entry request, String backupId) -> {
                requests.putEntry(request);
                removeBackup(backupId);
            }
            case GroupCommand.ExpireBackup expiry -> removeBackup(expiry.backupId());
            case GroupCommand.PinBackup(Pin pin) -> pinsByRequestId.put(pin.requestId(), pin);
            case GroupCommand.UnpinBackup(String requestId) -> pinsByRequestId.remove(requestId);
            case GroupCommand.SetRetention(String backupId, long retentionMillis) ->
                retentionMillisByBackupId.put(backupId, retentionMillis);
            case GroupCommand.RecordLostRanges(String backupId, List<LostRange> ranges) ->
                backups.computeIfPresent(backupId, (_, backup) -> backup.withLostRanges(ranges));
            case GroupCommand.RecordFork(String backupId, Backup.Fork fork) ->
                backups.computeIfPresent(backupId, (_, backup) -> backup.withFork(fork));
            case GroupCommand.ResetComparison(String backupId) ->
                backups.computeIfPresent(
                        backupId,
                        (_, backup) -> backup.withForkLayer(Layers.EMPTY).withSizes(0, null));
            case GroupCommand.RecordComparison(String backupId, long divergedBytes, long differingBytes) ->
                backups.computeIfPresent(backupId, (_, backup) -> backup.withSizes(divergedBytes, differingBytes));
        }
    }

    void setHold(String backupId, boolean held) {
        backups.computeIfPresent(backupId, (_, backup) -> backup.withHold(held));
    }

    private boolean isHeld(String backupId) {
        return requireNonNull(backups.get(backupId)).label().held();
    }

    private void removeBackup(String backupId) {
        holdSourcesByBackupId.remove(backupId);
        backups.remove(backupId);
        retentionMillisByBackupId.remove(backupId);
    }

    private void recordCloneCreation(String requestId, boolean created) {
        if (created) {
            clonesByRequestId.computeIfPresent(
                    requestId,
                    (_, clone) -> new Clone(
                            requestId, clone.backupId(), clone.groupName(), clone.startServers(), true, clone.force()));
        } else {
            removeClone(requestId);
        }
    }

    private void removeClone(String requestId) {
        Clone clone = clonesByRequestId.remove(requestId);
        if (clone != null && Names.isDrillName(clone.groupName())) {
            backups.remove(clone.backupId());
        }
    }
}
