package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.model.LogPosition;
import dev.custody.storage.AddressRange;
import dev.custody.storage.CopyBasis;
import dev.custody.storage.CopyBasis.HeldRange;
import dev.custody.storage.CorruptDataException;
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
import dev.custody.storage.file.FileRegistry;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.Base;
import dev.custody.storage.layer.BaseWriter;
import dev.custody.storage.layer.LayerImage;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a copy beside the replica, and records its progress as a {@link StagedCopy}. One log record then replaces the replica
 * with the copy, or with both together if the copy has only the changes.
 */
final class DiskReplicaImport implements ReplicaImport {
    /** Syncing as the copy arrives keeps a sync of the log from waiting behind all of it. */
    private static final long SYNC_INTERVAL_BYTES = 8 << 20;

    /** Each saved position ends a run in every layer, so their interval grows with the copy, by this fraction of it. */
    private static final int POSITION_INTERVAL_DIVISOR = 64;

    private enum State {
        RECEIVING,
        RECEIVED,
        SYNCED,
        CLOSED
    }

    private record PendingChunk(ReplicaChunk chunk, long stagedBytes, boolean endsRuns, Runnable callback) {}

    private final StorageContext context;
    private final UUID groupId;
    private final ReplicaHeader header;
    private final DiskGroupStore group;
    private final FileRegistry.Hold hold;

    /** The base of the replica, if the copy replaces ranges of it. */
    private final Base replicaBase;

    /** See {@link StagedCopy#replicaIndex}. */
    private final long replicaIndex;

    /** From this address on, no earlier block hides one in the base. */
    private final long heldEndAddress;

    private final Queue<PendingChunk> pendingChunks = new ArrayDeque<>();
    private State state = State.RECEIVING;
    private final ByteArrayOutputStream machineState = new ByteArrayOutputStream();
    private long nextSequenceNumber;
    private long unsyncedBytes;
    private long stagedBytes;
    private long bytesSincePosition;
    private boolean isWriting;
    private boolean isSyncing;
    private boolean hasUnreadableRanges;
    private boolean mayHoldLostBlock;

    // One background job at a time uses the fields below; the event loop does so only between jobs.
    private final OutputFiles output;
    private Base base;
    private BaseWriter baseWriter;
    private List<LayerImage> layers;
    private final Map<Long, RunWriter> runWriters = new TreeMap<>();
    private final Map<Long, RunWriter> unreadableRunWriters = new TreeMap<>();
    /** {@code start} has the header's basis, and is null without one. */
    DiskReplicaImport(StorageContext context, DiskGroupStore group, ReplicaHeader header, @Nullable StagedCopy start) {
        checkTree(header.layers());
        this.context = context;
        this.group = group;
        this.header = header;
        groupId = group.getGroupId();
        if (start == null) {
            replicaIndex = 0;
            heldEndAddress = 0;
            base = Base.EMPTY;
            layers = header.layers().stream()
                    .map(link -> new LayerImage(link, List.of()))
                    .toList();
        } else {
            replicaIndex = start.replicaIndex();
            heldEndAddress = start.basis().getEndAddress();
            stagedBytes = start.basis().stagedBytes();
            base = start.base();
            layers = StagedCopy.projectLayers(start.layers(), header.layers(), header.origins());
        }
        hold = context.files().holdFiles(start == null ? List.of() : start.listFiles());
        replicaBase =
                listReplacedRanges().isEmpty() ? Base.EMPTY : group.getTree().getBase();
        hold.addFiles(replicaBase.listFiles());
        output = new OutputFiles(context);
        baseWriter = new BaseWriter(context, output, base, true);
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
        long dataBytes = (long) chunk.blocks().getDataBlockCount() * BLOCK_BYTES;
        stagedBytes += dataBytes;
        bytesSincePosition += dataBytes;
        // A later copy may come from a replica that can read those ranges.
        boolean savesPosition = chunk.completedAddress() > 0
                && !hasUnreadableRanges
                && bytesSincePosition
                        >= Math.max(
                                context.options().computeCopyStripeBytes(), stagedBytes / POSITION_INTERVAL_DIVISOR);
        if (savesPosition) {
            bytesSincePosition = 0;
        }
        pendingChunks.add(new PendingChunk(chunk, stagedBytes, savesPosition || chunk.last(), callback));
        startNextJobs();
    }

    @Override
    public GroupStore install(byte[] replicaState) {
        if (state != State.SYNCED) {
            throw new IllegalStateException("groupId=%s: cannot install a copy in state=%s".formatted(groupId, state));
        }
        GroupImage image = createImage(replicaState);
        state = State.CLOSED;
        GroupStore installed = group.getStaging().installImage(image);
        hold.releaseAll();
        return installed;
    }

    @Override
    public LogPosition getPosition() {
        return new LogPosition(header.appliedTerm(), header.appliedIndex());
    }

    @Override
    public boolean extendsReplica() {
        return replicaIndex > 0;
    }

    @Override
    public List<AddressRange> listReplacedRanges() {
        return header.basis() == null ? List.of() : header.basis().damagedRanges();
    }

    @Override
    public boolean hasUnreadableRanges() {
        return hasUnreadableRanges;
    }

    @Override
    public boolean mayHoldLostBlock() {
        return mayHoldLostBlock;
    }

    @Override
    public boolean isClosed() {
        return state == State.CLOSED;
    }

    @Override
    public void abort() {
        if (state != State.CLOSED) {
            state = State.CLOSED;
            startNextJobs();
        }
    }

    /** Returns whether no job of this import runs, or ever will. */
    boolean hasEnded() {
        return state == State.CLOSED && !isWriting && !isSyncing;
    }

    private GroupImage createImage(byte[] replicaState) {
        var log = LogImage.createEmpty(header.appliedIndex(), header.appliedTerm(), replicaState);
        return new GroupImage(
                groupId,
                header.appliedIndex(),
                machineState.toByteArray(),
                extendsReplica() ? group.getTree().getBase().withDamagedRanges(listReplacedRanges()) : base,
                extendsReplica() ? extendReplicaLayers() : layers,
                log);
    }

    /** The replica's runs are taken only now, because its rewrites have continued. */
    private List<LayerImage> extendReplicaLayers() {
        if (group.getAppliedIndex() != replicaIndex) {
            throw new IllegalStateException("groupId=%s: appliedIndex=%d, but the copy extends replicaIndex=%d"
                    .formatted(groupId, group.getAppliedIndex(), replicaIndex));
        }
        List<LayerImage> replicaLayers =
                StagedCopy.projectLayers(group.getTree().listImages(), header.layers(), header.listFirstOrigins());
        return IntStream.range(0, layers.size())
                .mapToObj(index -> replicaLayers
                        .get(index)
                        .excludeRanges(listReplacedRanges())
                        .withNewerRuns(layers.get(index).runs()))
                .toList();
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
                hold.releaseAll();
            }
            return;
        }
        if (!isSyncing && unsyncedBytes >= SYNC_INTERVAL_BYTES && state == State.RECEIVING) {
            startSync();
        }
        PendingChunk next = pendingChunks.peek();
        if (next != null && !(isSyncing && (next.endsRuns() || unsyncedBytes >= SYNC_INTERVAL_BYTES))) {
            isWriting = true;
            if (next.chunk().hasLostBlocks() && group.getAppliedIndex() > 0) {
                searchLostBlocks(next);
            } else {
                startWrite(next, next.chunk().blocks());
            }
        }
    }

    private void startWrite(PendingChunk pending, BlockBatch blocks) {
        context.loop().runInBackground(() -> tryWriteFiles(pending, blocks), Runnable::run);
    }

    private void searchLostBlocks(PendingChunk pending) {
        CopyBasis basis = header.basis();
        boolean isReplicaOldestBasis = extendsReplica()
                && basis != null
                && basis.getOldestIndex() == replicaIndex
                && group.getAppliedIndex() == replicaIndex;
        var search = new LostBlockSearch(context, group, header, isReplicaOldestBasis, pending.chunk());
        context.reads()
                .submitRead(
                        search::substituteBlocks,
                        result -> result.ifPresentOrElse(blocks -> startWrite(pending, blocks), this::keepReplica),
                        _ -> keepReplica());
    }

    private void keepReplica() {
        isWriting = false;
        mayHoldLostBlock = true;
        state = State.CLOSED;
        startNextJobs();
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

    /** Returns the continuation for the event loop. */
    private Runnable tryWriteFiles(PendingChunk pending, BlockBatch blocks) {
        try {
            ReplicaChunk chunk = writeFiles(pending, blocks);
            return () -> completeWrite(chunk);
        } catch (CorruptDataException _) {
            return this::abandonCopy;
        }
    }

    /** The staged files may be the unreadable ones, so the next import does not continue from them. */
    private void abandonCopy() {
        isWriting = false;
        state = State.CLOSED;
        if (!group.isRetired()) {
            group.getStaging().saveCopy(null);
        }
        startNextJobs();
    }

    /** Scattered blocks of the root go to a run, which is folded when the disk has time. */
    private ReplicaChunk writeFiles(PendingChunk pending, BlockBatch blocks) {
        ReplicaChunk chunk = pending.chunk();
        if (chunk.sequenceNumber() == 0 && heldEndAddress < END_ADDRESS) {
            eraseUnsavedBlocks();
        }
        if (chunk.layerId() == header.layers().getFirst().layerId()
                && blocks.getExtentCount() > 0
                && blocks.getExtent(0).startAddress() >= heldEndAddress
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
            listReplacedRanges().forEach(range -> replicaBase.freeUnreadablePages(context, output, range));
        }
        if (pending.endsRuns()) {
            finishRuns(runWriters);
            finishRuns(unreadableRunWriters);
            base = baseWriter.finishBase();
            baseWriter = new BaseWriter(context, output, base, true);
            OutputFiles.syncAll(context.volume(), List.of(output));
        }
        return chunk;
    }

    /** An interrupted import has written blocks beyond its position, which {@link #base} does not count. */
    private void eraseUnsavedBlocks() {
        new BaseWriter(context, output, base, false)
                .writeBlocks(BlockBatch.create(List.of(new Extent(heldEndAddress, END_ADDRESS, true)), new byte[0]));
    }

    private RunWriter openRunWriter(Map<Long, RunWriter> writers, long layerId) {
        return writers.computeIfAbsent(layerId, _ -> new RunWriter(new AppendFile(output, FileKind.RUN)));
    }

    private void finishRuns(Map<Long, RunWriter> writers) {
        layers = layers.stream()
                .map(layer -> {
                    RunWriter writer = writers.get(layer.link().layerId());
                    return writer == null ? layer : layer.withNewerRuns(writer.finishPackedRun());
                })
                .toList();
        writers.clear();
    }

    private void savePosition(PendingChunk written) {
        long address = written.chunk().completedAddress();
        List<HeldRange> ranges = new ArrayList<>(List.of(new HeldRange(address, header.appliedIndex())));
        if (header.basis() != null) {
            header.basis().ranges().stream()
                    .filter(range -> range.endAddress() > address)
                    .forEach(ranges::add);
        }
        var copy = new StagedCopy(
                new CopyBasis(
                        getPosition(), header.listFirstOrigins(), ranges, written.stagedBytes(), listReplacedRanges()),
                replicaIndex,
                base,
                layers);
        hold.addFiles(copy.listFiles());
        group.getStaging().saveCopy(copy);
    }

    private void completeWrite(ReplicaChunk chunk) {
        isWriting = false;
        PendingChunk written = pendingChunks.remove();
        unsyncedBytes = written.endsRuns() ? 0 : unsyncedBytes + chunk.blocks().getBytes().length;
        boolean isAborted = state == State.CLOSED;
        if (chunk.last() && !isAborted) {
            state = State.SYNCED;
        } else if (written.endsRuns() && !isAborted) {
            savePosition(written);
        }
        startNextJobs();
        if (!isAborted) {
            written.callback().run();
        }
    }
}
