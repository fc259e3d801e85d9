package dev.custody.group.state;

import static java.util.Objects.requireNonNull;

import dev.custody.mirror.SnapshotChain.LayerEditor;
import dev.custody.model.Backup;
import dev.custody.model.Blocks;
import dev.custody.model.LostRange;
import dev.custody.model.Stored;
import dev.custody.storage.Layers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The copies of a group's backups that are crossing the link. A copy is the difference between the backup and a base
 * snapshot that both regions retained when it began. It is part of {@link GroupState}.
 */
public final class BackupCopies {
    /** {@code copyId} changes with the base, so that the receiver never mixes chunks against two bases. */
    public record Outgoing(
            @Stored("requestId") String requestId,
            @Stored("backupId") String backupId,
            @Stored("copyId") UUID copyId,
            @Stored("baseSnapshotId") UUID baseSnapshotId,
            @Stored("baseLayerId") long baseLayerId) {}

    /** The blocks below {@code endAddress} are in the backup's layer. */
    public record Incoming(
            @Stored("copyId") UUID copyId,
            @Stored("backup") StoredBackup backup,
            @Stored("endAddress") long endAddress,
            @Stored("timeMillis") long timeMillis) {}

    @Stored("outgoingByRequestId")
    private final Map<String, Outgoing> outgoingByRequestId = new LinkedHashMap<>();

    @Stored("incoming")
    private @Nullable Incoming incoming;

    /** Oldest first. Only the first is being sent. */
    public List<Outgoing> listOutgoing() {
        return List.copyOf(outgoingByRequestId.values());
    }

    public @Nullable Incoming getIncoming() {
        return incoming;
    }

    void collectLayerIds(Set<Long> layerIds) {
        outgoingByRequestId.values().forEach(copy -> layerIds.add(copy.baseLayerId()));
        if (incoming != null) {
            layerIds.add(incoming.backup().layerId());
            layerIds.add(incoming.backup().forkLayerId());
        }
    }

    void apply(
            long logIndex,
            GroupCommand.CopyCommand command,
            RequestTable requests,
            BackupTable backups,
            LayerEditor editor) {
        switch (command) {
            case GroupCommand.BeginOutgoingCopy(RequestTable.Entry request, Outgoing copy) -> {
                requests.putEntry(request);
                outgoingByRequestId.put(copy.requestId(), copy);
            }
            case GroupCommand.RebaseOutgoingCopy(Outgoing copy) -> outgoingByRequestId.put(copy.requestId(), copy);
            case GroupCommand.EndOutgoingCopy(RequestTable.Entry request) -> {
                requests.putEntry(request);
                outgoingByRequestId.remove(request.requestId());
            }
            case GroupCommand.BeginIncomingCopy begin -> beginIncoming(logIndex, begin, editor);
            case GroupCommand.StageCopyChunk chunk -> stageChunk(chunk, backups, editor);
            case GroupCommand.DiscardIncomingCopy _ -> incoming = null;
        }
    }

    /**
     * The base stands in for the fork, which this region no longer retains. The base of a replaced or deleted state may
     * be a snapshot of that state, so the changes of such a copy are all its data.
     */
    private void beginIncoming(long logIndex, GroupCommand.BeginIncomingCopy begin, LayerEditor editor) {
        editor.createLayer(logIndex, begin.baseLayerId());
        Backup label = begin.label().withLostRanges(List.of());
        boolean listsAllData = label.replacedBy() != null || label.cause() == Backup.Cause.DELETE_GROUP;
        var backup =
                new StoredBackup(label, begin.layout(), logIndex, listsAllData ? Layers.EMPTY : begin.baseLayerId());
        incoming = new Incoming(begin.copyId(), backup, 0, begin.timeMillis());
    }

    private void stageChunk(GroupCommand.StageCopyChunk chunk, BackupTable backups, LayerEditor editor) {
        Incoming current = requireNonNull(incoming, "a chunk is staged after its copy has begun");
        editor.writeBlocks(current.backup().layerId());
        StoredBackup backup = current.backup();
        if (chunk.lostRanges() != null) {
            backup = backup.withLostRanges(LostRange.mergeRanges(backup.label().lostRanges(), chunk.lostRanges()));
        }
        incoming = new Incoming(current.copyId(), backup, chunk.endAddress(), chunk.timeMillis());
        if (chunk.endAddress() == Blocks.END_ADDRESS) {
            backups.addBackup(backup);
            incoming = null;
        }
    }
}
