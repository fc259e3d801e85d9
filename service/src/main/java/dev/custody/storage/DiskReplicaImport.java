package dev.custody.storage;

import dev.custody.storage.ReplicaHeader.LayerLink;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;

/** Writes a copy to new files, which are orphans until one log record makes them the group's replica. */
final class DiskReplicaImport implements ReplicaImport {
    private enum State {
        RECEIVING,
        RECEIVED,
        SYNCED,
        CLOSED
    }

    private record PendingChunk(ReplicaChunk chunk, Runnable callback) {}

    private final StorageContext context;
    private final UUID groupId;
    private final ReplicaHeader header;
    private final Function<GroupImage, GroupStore> installer;
    private final Queue<PendingChunk> pendingChunks = new ArrayDeque<>();
    private State state = State.RECEIVING;
    private long nextSequenceNumber;

    // One background job at a time uses the fields below; the event loop does so only between jobs.
    private final OutputFiles output;
    private final BaseWriter baseWriter;
    private final Map<Long, RunWriter> runWriters = new TreeMap<>();
    private final Map<Long, List<Run>> runs = new TreeMap<>();

    DiskReplicaImport(
            StorageContext context, UUID groupId, ReplicaHeader header, Function<GroupImage, GroupStore> installer) {
        checkTree(header.layers());
        this.context = context;
        this.groupId = groupId;
        this.header = header;
        this.installer = installer;
        output = new OutputFiles(context);
        baseWriter = new BaseWriter(context, output, Base.EMPTY, true);
    }

    @Override
    public void writeChunk(ReplicaChunk chunk, Runnable callback) {
        if (state != State.RECEIVING || chunk.sequenceNumber() != nextSequenceNumber) {
            throw new IllegalArgumentException("groupId=%s: sequenceNumber=%d in state=%s, expected %d in RECEIVING"
                    .formatted(groupId, chunk.sequenceNumber(), state, nextSequenceNumber));
        }
        if (header.layers().stream().noneMatch(link -> link.layerId() == chunk.layerId())
                || !(chunk.hasLostBlocks() || chunk.blocks().hasValidChecksums())) {
            throw new IllegalArgumentException(
                    "groupId=%s: chunk with sequenceNumber=%d has an unknown layerId=%d or a damaged block"
                            .formatted(groupId, chunk.sequenceNumber(), chunk.layerId()));
        }
        nextSequenceNumber++;
        state = chunk.last() ? State.RECEIVED : State.RECEIVING;
        pendingChunks.add(new PendingChunk(chunk, callback));
        if (pendingChunks.size() == 1) {
            startNextWrite();
        }
    }

    @Override
    public GroupStore install(byte[] replicaState) {
        if (state != State.SYNCED) {
            throw new IllegalStateException("groupId=%s: cannot install a copy in state=%s".formatted(groupId, state));
        }
        state = State.CLOSED;
        List<GroupImage.LayerImage> layers = header.layers().stream()
                .map(link -> new GroupImage.LayerImage(link, runs.getOrDefault(link.layerId(), List.of())))
                .toList();
        var log = GroupImage.LogImage.createEmpty(header.appliedIndex(), header.appliedTerm(), replicaState);
        return installer.apply(new GroupImage(
                groupId, header.appliedIndex(), header.machineState(), baseWriter.finishBase(), layers, log));
    }

    @Override
    public void abort() {
        if (state != State.CLOSED && pendingChunks.isEmpty()) {
            context.files().discardFiles(output.getCreatedNames());
        }
        state = State.CLOSED;
    }

    private static void checkTree(List<LayerLink> links) {
        Set<Long> layerIds = new HashSet<>();
        for (LayerLink link : links) {
            boolean hasParent =
                    layerIds.isEmpty() ? link.parentLayerId() == Layers.EMPTY : layerIds.contains(link.parentLayerId());
            if (!hasParent || link.layerId() == Layers.EMPTY || !layerIds.add(link.layerId())) {
                throw new IllegalArgumentException("layers=%s is not a tree with parents first".formatted(links));
            }
        }
        if (links.isEmpty()) {
            throw new IllegalArgumentException("layers is empty, expected at least a root");
        }
    }

    private void startNextWrite() {
        ReplicaChunk chunk = pendingChunks.element().chunk();
        context.loop().runInBackground(() -> writeFiles(chunk), this::completeWrite);
    }

    /** Returns whether the copy is now complete and durable. */
    private boolean writeFiles(ReplicaChunk chunk) {
        if (chunk.layerId() == header.layers().getFirst().layerId()) {
            baseWriter.writeBlocks(chunk.blocks());
        } else if (chunk.blocks().getExtentCount() > 0) {
            runWriters
                    .computeIfAbsent(chunk.layerId(), _ -> new RunWriter(new AppendFile(output, FileKind.RUN)))
                    .writeBlocks(chunk.blocks());
        }
        if (chunk.last()) {
            runWriters.forEach((layerId, writer) -> runs.put(layerId, writer.finishPackedRun()));
            OutputFiles.syncAll(context.volume(), List.of(output));
        }
        return chunk.last();
    }

    private void completeWrite(boolean isSynced) {
        PendingChunk written = pendingChunks.remove();
        if (state == State.CLOSED) {
            context.files().discardFiles(output.getCreatedNames());
            return;
        }
        if (isSynced) {
            state = State.SYNCED;
        } else if (!pendingChunks.isEmpty()) {
            startNextWrite();
        }
        written.callback().run();
    }
}
