package dev.custody.group.state;

import static java.util.Objects.requireNonNull;

import dev.custody.mirror.ChangeSize;
import dev.custody.mirror.Delta;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.LayerEditor;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.mirror.SnapshotChain.Staging;
import dev.custody.model.Names;
import dev.custody.model.Stored;
import dev.custody.storage.Layers;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The peer's side of a split, mirrored into layers under the fork beside this region's own head. Only a seal moves any of
 * it to the live history. It is part of {@link GroupState}.
 */
public final class PeerBranch {
    /** The newest complete snapshot of a branch, and the fork that it descends from. */
    public record Content(
            @Stored("fork") Retained fork, @Stored("newest") Retained newest) {
        public UUID getSnapshotId() {
            return newest.snapshot().id();
        }

        /** Returns the ID of the backup that would keep it, which depends on the snapshot alone. */
        public String deriveBackupId() {
            Snapshot snapshot = newest.snapshot();
            return Names.formatBackupId(requireNonNull(snapshot.layout()).spec().name(), snapshot.epoch(), (int)
                    snapshot.id().getLeastSignificantBits());
        }
    }

    /** The branches of earlier splits, newest first. Each stays until the copy of its source's backup replaces it. */
    @Stored("formerBranches")
    private final List<Content> formerBranches = new ArrayList<>();

    /** Like {@link #history}, null unless a branch is open. */
    @Stored("fork")
    private @Nullable Retained fork;

    /** The newest complete snapshot, which is at first the fork, and the delta being staged on it. */
    @Stored("history")
    private @Nullable SnapshotChain history;

    @Stored("stagedBytes")
    private long stagedBytes;

    /** Outlives the branch, so that a delayed chunk cannot bring back a snapshot that its sender has since dropped. */
    @Stored("latestDelta")
    private @Nullable Delta latestDelta;

    @Stored("awaitsAdoption")
    private boolean awaitsAdoption;

    /** The peer's backup whose copy replaces the branch once it is complete. */
    @Stored("backupId")
    private @Nullable String backupId;

    public @Nullable Retained getFork() {
        return fork;
    }

    public @Nullable SnapshotChain getHistory() {
        return history;
    }

    /** Returns the fork while the branch is empty, and null unless one is open. */
    public @Nullable Retained findNewest() {
        return history == null ? null : history.getNewest();
    }

    public @Nullable UUID findNewestId() {
        return history == null ? null : history.getNewest().snapshot().id();
    }

    /** Returns the newest complete snapshot after the fork. */
    public @Nullable Retained findSnapshot() {
        Retained newest = findNewest();
        return newest == null || startsAt(newest.snapshot().id()) ? null : newest;
    }

    public boolean startsAt(@Nullable UUID snapshotId) {
        return fork != null && fork.snapshot().id().equals(snapshotId);
    }

    /** Returns whether a branch is open, and {@code snapshotIds} has its newest snapshot. */
    public boolean isListedIn(List<UUID> snapshotIds) {
        return history != null && snapshotIds.contains(findNewestId());
    }

    public @Nullable Staging findStaging() {
        return history == null ? null : history.getStaging();
    }

    public long getStagedBytes() {
        return findStaging() == null ? 0 : stagedBytes;
    }

    public @Nullable Delta getLatestDelta() {
        return latestDelta;
    }

    public boolean supersedes(Delta delta) {
        return latestDelta != null && delta.isOlderThan(latestDelta);
    }

    /** Returns whether a stand-down is past its point of no return, and its seal will adopt the branch. */
    public boolean awaitsAdoption() {
        return awaitsAdoption;
    }

    public boolean belongsToBackup() {
        return backupId != null;
    }

    /** Returns an upper bound on the branch's data, staged or complete. {@code layers} must match this state. */
    public long estimateDataBytes(Layers layers) {
        if (fork == null || history == null) {
            return 0;
        }
        Staging staging = history.getStaging();
        long layerId = staging == null ? history.getNewest().layerId() : staging.layerId();
        return ChangeSize.estimateChanges(layers, fork.layerId(), layerId).dataBytes();
    }

    /** Returns null unless the open branch has a complete snapshot after its fork. */
    public @Nullable Content findContent() {
        Retained newest = findSnapshot();
        return newest == null ? null : new Content(requireNonNull(fork), newest);
    }

    public List<Content> listFormerBranches() {
        return List.copyOf(formerBranches);
    }

    public List<UUID> listFormerBranchIds() {
        return formerBranches.stream().map(Content::getSnapshotId).toList();
    }

    /** Lists the open branch's content, if any, and then that of the former branches. */
    public List<Content> listContents() {
        return Stream.concat(Stream.ofNullable(findContent()), formerBranches.stream())
                .toList();
    }

    void collectLayerIds(Set<Long> layerIds) {
        for (Content former : formerBranches) {
            layerIds.add(former.fork().layerId());
            layerIds.add(former.newest().layerId());
        }
        if (fork != null && history != null) {
            layerIds.add(fork.layerId());
            history.collectLayerIds(layerIds);
        }
    }

    void apply(long logIndex, GroupCommand.BranchCommand command, GroupState state, LayerEditor editor) {
        switch (command) {
            case GroupCommand.OpenBranch(UUID forkSnapshotId) -> {
                fork = requireNonNull(state.getChain().findSnapshot(forkSnapshotId));
                history = new SnapshotChain();
                history.resetTo(fork);
            }
            case GroupCommand.StageBranchChunk chunk -> stageChunk(logIndex, chunk, editor);
            case GroupCommand.DiscardBranchStaging(boolean forgetsLatestDelta) -> {
                discardStaging();
                latestDelta = forgetsLatestDelta ? null : latestDelta;
            }
            case GroupCommand.DiscardBranch _ -> close();
            case GroupCommand.RetireBranch _ -> {
                Content content = findContent();
                if (content != null) {
                    formerBranches.addFirst(content);
                }
                close();
            }
            case GroupCommand.DiscardFormerBranch(UUID snapshotId) ->
                formerBranches.removeIf(former -> former.getSnapshotId().equals(snapshotId));
            case GroupCommand.KeepBranch keep -> keepAsBackup(keep, state);
        }
    }

    void setAwaitsAdoption(boolean isAdoptable) {
        awaitsAdoption = isAdoptable;
    }

    /** Makes the newest snapshot and the staged delta those of {@code chain}, and closes the branch. */
    void moveTo(SnapshotChain chain) {
        chain.adoptHistory(requireNonNull(history, "only an open branch is adopted"));
        if (findSnapshot() != null) {
            forgetLatestDelta();
        }
        close();
    }

    /** Call it when the disks leave the fork, after which no earlier delta has a base here. */
    void forgetLatestDelta() {
        latestDelta = null;
    }

    void assignToBackup(String peerBackupId) {
        backupId = peerBackupId;
        discardStaging();
    }

    void closeIfReplacedBy(String copiedBackupId) {
        if (copiedBackupId.equals(backupId)) {
            close();
        }
    }

    private void stageChunk(long logIndex, GroupCommand.StageBranchChunk chunk, LayerEditor editor) {
        SnapshotChain openHistory = requireNonNull(history, "a chunk is staged after its branch has opened");
        stagedBytes = (openHistory.getStagedAddress(chunk.delta()) == 0 ? 0 : stagedBytes) + chunk.dataBytes();
        latestDelta = chunk.delta();
        openHistory.stageChunk(logIndex, chunk.delta(), chunk.endAddress(), chunk.completed(), editor);
    }

    private void keepAsBackup(GroupCommand.KeepBranch keep, GroupState state) {
        Content content = listContents().stream()
                .filter(candidate -> candidate.deriveBackupId().equals(keep.backupId()))
                .findFirst()
                .orElseThrow();
        if (state.findBackup(keep.backupId()) == null) {
            state.getBackups().addBackup(StoredBackup.captureBranch(content.fork(), content.newest(), keep));
        }
        if (keep.request() != null) {
            state.getRequests().putEntry(keep.request());
        } else if (!formerBranches.remove(content)) {
            close();
        }
    }

    private void discardStaging() {
        if (history != null) {
            history.resetTo(history.getNewest());
        }
    }

    private void close() {
        fork = null;
        history = null;
        backupId = null;
        awaitsAdoption = false;
    }
}
