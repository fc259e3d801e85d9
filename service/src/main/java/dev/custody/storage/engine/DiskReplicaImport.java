package dev.custody.storage.engine;

import dev.custody.model.BlockBatch;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.GroupStore;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaHeader;
import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.compaction.RewritePlanner;
import dev.custody.storage.file.AppendFile;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.Base;
import dev.custody.storage.layer.BaseWriter;
import dev.custody.storage.layer.LayerImage;
import dev.custody.storage.layer.Run;
import dev.custody.storage.layer.RunWriter;
import dev.custody.storage.log.LogImage;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
    /** Syncing as the copy arrives keeps a sync of the log from waiting behind all of it. */
    private static final long SYNC_INTERVAL_BYTES = 8 << 20;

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
    private final ByteArrayOutputStream machineState = new ByteArrayOutputStream();
    private long nextSequenceNumber;
    private long unsyncedBytes;
    private boolean isWriting;
    private boolean isSyncing;
    private boolean hasUnreadableRanges;

    // One background job at a time uses the fields below; the event loop does so only between jobs.
    private final OutputFiles output;
    private final BaseWriter baseWriter;
    private final Map<Long, RunWriter> runWriters = new TreeMap<>();
    private final Map<Long, RunWriter> unreadableRunWriters = new TreeMap<>();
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
        hasUnreadableRanges |= !chunk.unreadableRanges().isEmpty();
        state = chunk.last() ? State.RECEIVED : State.RECEIVING;
        machineState.writeBytes(chunk.machineStatePart());
        pendingChunks.add(new PendingChunk(chunk, callback));
        startNextJobs();
    }

    @Override
    public GroupStore install(byte[] replicaState) {
        if (state != State.SYNCED) {
            throw new IllegalStateException("groupId=%s: cannot install a copy in state=%s".formatted(groupId, state));
        }
        state = State.CLOSED;
        List<LayerImage> layers = header.layers().stream()
                .map(link -> new LayerImage(link, runs.getOrDefault(link.layerId(), List.of())))
                .toList();
        var log = LogImage.createEmpty(header.appliedIndex(), header.appliedTerm(), replicaState);
        return installer.apply(new GroupImage(
                groupId, header.appliedIndex(), machineState.toByteArray(), baseWriter.finishBase(), layers, log));
    }

    @Override
    public boolean hasUnreadableRanges() {
        return hasUnreadableRanges;
    }

    @Override
    public void abort() {
        if (state != State.CLOSED) {
            state = State.CLOSED;
            startNextJobs();
        }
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

    /** The next chunks are written while the previous ones are synced. */
    private void startNextJobs() {
        if (isWriting) {
            return;
        }
        if (state == State.CLOSED) {
            if (!isSyncing) {
                context.files().discardFiles(output.getCreatedNames());
            }
            return;
        }
        if (!isSyncing && unsyncedBytes >= SYNC_INTERVAL_BYTES && state == State.RECEIVING) {
            startSync();
        }
        PendingChunk next = pendingChunks.peek();
        if (next != null && !(isSyncing && (next.chunk().last() || unsyncedBytes >= SYNC_INTERVAL_BYTES))) {
            isWriting = true;
            context.loop().runInBackground(() -> writeFiles(next.chunk()), this::completeWrite);
        }
    }

    private void startSync() {
        isSyncing = true;
        unsyncedBytes = 0;
        List<String> names = output.takeChangedNames();
        context.loop().runInBackground(() -> syncFiles(names), _ -> {
            isSyncing = false;
            startNextJobs();
        });
    }

    private List<String> syncFiles(List<String> names) {
        context.volume().syncFiles(names);
        context.volume().releaseFiles(names);
        return names;
    }

    /** Scattered blocks of the root go to a run, which is folded when the disk has time. */
    private ReplicaChunk writeFiles(ReplicaChunk chunk) {
        BlockBatch blocks = chunk.blocks();
        if (chunk.layerId() == header.layers().getFirst().layerId()
                && RewritePlanner.isDense(blocks.getExtentCount(), blocks.getDataBlockCount())) {
            baseWriter.writeBlocks(blocks);
        } else {
            openRunWriter(runWriters, chunk.layerId()).writeBlocks(blocks);
        }
        for (DamagedBlocks range : chunk.unreadableRanges()) {
            openRunWriter(unreadableRunWriters, chunk.layerId())
                    .writeUnreadableRange(range.startAddress(), range.endAddress());
        }
        if (chunk.last()) {
            runWriters.forEach(this::finishRun);
            unreadableRunWriters.forEach(this::finishRun);
            OutputFiles.syncAll(context.volume(), List.of(output));
        }
        return chunk;
    }

    private RunWriter openRunWriter(Map<Long, RunWriter> writers, long layerId) {
        return writers.computeIfAbsent(layerId, _ -> new RunWriter(new AppendFile(output, FileKind.RUN)));
    }

    private void finishRun(long layerId, RunWriter writer) {
        runs.computeIfAbsent(layerId, _ -> new ArrayList<>()).addAll(writer.finishPackedRun());
    }

    private void completeWrite(ReplicaChunk chunk) {
        isWriting = false;
        unsyncedBytes += chunk.blocks().getBytes().length;
        PendingChunk written = pendingChunks.remove();
        boolean isAborted = state == State.CLOSED;
        if (chunk.last() && !isAborted) {
            state = State.SYNCED;
        }
        startNextJobs();
        if (!isAborted) {
            written.callback().run();
        }
    }
}
