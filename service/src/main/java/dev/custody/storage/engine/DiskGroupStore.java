package dev.custody.storage.engine;

import static java.util.Objects.requireNonNull;

import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.LogPosition;
import dev.custody.storage.AddressRange;
import dev.custody.storage.BlockRepair;
import dev.custody.storage.CopyBasis;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupStore;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaHeader;
import dev.custody.storage.compaction.RewritePlanner;
import dev.custody.storage.compaction.RewriteTarget;
import dev.custody.storage.file.FileRegistry;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.Base;
import dev.custody.storage.layer.LayerTree;
import dev.custody.storage.layer.Memtable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One replica in a {@link DiskShardStore}. */
final class DiskGroupStore implements GroupStore, RewriteTarget {
    /** A smaller seeding has few files, and finishes sooner if it has the disk to itself. */
    private static final int MIN_FOLDED_SEEDING_CHECKPOINT_COUNT = 64;

    /** A delta is a seeding if other data is at most this fraction of the replica, which bounds what its copy-outs save. */
    private static final int SEEDING_BASE_DIVISOR = 8;

    private record EncodedState(long appliedIndex, byte[] bytes) {}

    private final StorageContext context;
    private final ShardServices shard;
    private final UUID groupId;
    private final byte[] loadedMachineState;
    private final long loadedAppliedIndex;
    private final LayerTree tree;
    private final RewritePlanner planner;
    private final DiskGroupLog log;
    private final DiskLayers layers;
    private final ContentReader contentReader;
    private final RunTrimmer trimmer;
    private final ChangeTracker changes;
    private final DiskCopyStaging staging;
    private final DiskHoleCheck holeCheck;

    /** Contains the files of the durable image, and those of the live state other than the newest log segments. */
    private final FileRegistry.Hold hold;

    private final List<DiskReplicaExport> exports = new ArrayList<>();
    private final List<DiskBlockRepair> repairs = new ArrayList<>();
    private Supplier<byte[]> machineStateSource;
    private LongSupplier stagingLayerSource = () -> Layers.EMPTY;
    private LongSupplier foldTargetSource = () -> Layers.EMPTY;
    private @Nullable EncodedState preparedState;
    private long appliedIndex;
    private long durableAppliedIndex;
    private byte[] encodedImage;

    /** Whether the replica that this one extends may still fold into the base, or return after a crash. */
    private boolean isBaseShared;

    private boolean isRecountRequested;
    private boolean isRecounting;

    /** Whether the last recount failed, so that repeating it at once would not help. */
    private boolean hasLostBaseBlocks;

    private boolean retired;
    private @Nullable Long copyId;
    private boolean isCopyIdStored;

    DiskGroupStore(StorageContext context, ShardServices shard, GroupImage image, byte[] encodedImage) {
        this.context = context;
        this.shard = shard;
        this.encodedImage = encodedImage;
        groupId = image.groupId();
        copyId = image.copyId();
        isCopyIdStored = copyId != null;
        appliedIndex = image.appliedIndex();
        loadedAppliedIndex = appliedIndex;
        loadedMachineState = image.machineState();
        machineStateSource = this::getLoadedMachineState;
        hold = context.files().holdFiles(image.listFiles());
        tree = new LayerTree(image.base(), image.layers());
        planner = new RewritePlanner(tree, image.layers(), context.options().checkpointBytes());
        log = new DiskGroupLog(context, this, shard, image.log());
        layers = new DiskLayers(context, this, tree, log);
        contentReader = new ContentReader(context, tree, this::reportDamage);
        trimmer = new RunTrimmer(context);
        changes = new ChangeTracker(this, image.changeHistory());
        staging = new DiskCopyStaging(context, shard, this, image.stagedCopy());
        durableAppliedIndex = appliedIndex;
        isBaseShared = hasOtherBaseHolder();
        holeCheck = new DiskHoleCheck(context.reads(), this, !image.holesVerified() && appliedIndex > 0);
    }

    @Override
    public DiskGroupLog getLog() {
        return log;
    }

    @Override
    public DiskLayers getLayers() {
        return layers;
    }

    @Override
    public long getAppliedIndex() {
        return appliedIndex;
    }

    @Override
    public void setAppliedIndex(long index) {
        if (index < appliedIndex || index > log.getLastIndex()) {
            throw new IllegalArgumentException("groupId=%s: index=%d is outside appliedIndex=%d to lastIndex=%d"
                    .formatted(groupId, index, appliedIndex, log.getLastIndex()));
        }
        markDirty();
        log.releaseAppliedEntries(appliedIndex, index);
        appliedIndex = index;
    }

    @Override
    public byte[] getLoadedMachineState() {
        return loadedMachineState;
    }

    @Override
    public void setMachineStateSource(Supplier<byte[]> source) {
        machineStateSource = source;
    }

    @Override
    public ReplicaExport startExport(List<CopyBasis> bases) {
        checkNotRetired();
        changes.pinAppliedIndex();
        DiskReplicaExport export = new DiskReplicaExport(context, this, createHeader(bases), machineStateSource.get());
        exports.add(export);
        return export;
    }

    private ReplicaHeader createHeader(List<CopyBasis> bases) {
        long appliedTerm = log.getTerm(appliedIndex);
        for (CopyBasis basis : bases) {
            List<CopyBasis.LayerOrigin> origins = changes.findOrigins(basis);
            if (origins != null) {
                return new ReplicaHeader(appliedIndex, appliedTerm, tree.listLinks(), basis, origins);
            }
        }
        return new ReplicaHeader(appliedIndex, appliedTerm, tree.listLinks(), null, List.of());
    }

    @Override
    public DiskCopyStaging getStaging() {
        return staging;
    }

    @Override
    public ChangeTracker getChanges() {
        return changes;
    }

    @Override
    public long estimateAvoidableLogBytes(long index) {
        long logBytes = log.estimateBytes(index, appliedIndex);
        // A copy also costs its receiver a checkpoint.
        return changes.isTrackedSince(index)
                        && logBytes
                                > 2 * changes.estimateBytesSince(index)
                                        + context.options().checkpointBytes()
                ? logBytes
                : 0;
    }

    LogPosition getAppliedPosition() {
        return new LogPosition(log.getTerm(appliedIndex), appliedIndex);
    }

    /** Returns whether a restart would find the same applied index. The tree then has no memtable. */
    boolean isAppliedIndexDurable() {
        return durableAppliedIndex == appliedIndex;
    }

    @Override
    public long estimateCopyBytes() {
        return layers.estimateStoredBytes();
    }

    @Override
    public boolean containsLayer(long layerId) {
        return tree.containsLayer(layerId);
    }

    @Override
    public BlockRepair startRepair(CorruptDataException damage) {
        long layerId = requireNonNull(damage.getDamagedBlocks()).layerId();
        var repair = new DiskBlockRepair(context, this, layerId, damage.listLocations());
        repairs.add(repair);
        return repair;
    }

    @Override
    public void verifyRanges(List<AddressRange> ranges, Consumer<List<AddressRange>> onDamagedRanges) {
        context.loop().execute(new RangeVerification(context, this, ranges, onDamagedRanges)::verifyNextStripe);
    }

    @Override
    public void scrubRange(AddressRange range) {
        Scrubber.readRange(context, this, range);
    }

    @Override
    public long getCopyId(boolean isStored) {
        if (copyId == null) {
            copyId = context.loop().getRandom().nextLong();
        }
        if (isStored && !isCopyIdStored) {
            isCopyIdStored = true;
            markDirty();
        }
        return copyId;
    }

    @Override
    public DiskHoleCheck getHoleCheck() {
        return holeCheck;
    }

    void removeRepair(DiskBlockRepair repair) {
        repairs.remove(repair);
    }

    /** Records that the entry at {@code index} is writing {@code blocks} to the layer. */
    void recordWrite(long layerId, long index, BlockBatch blocks) {
        tree.setLastWriteIndex(layerId, index);
        holeCheck.recordWrite(layerId, blocks);
        repairs.forEach(repair -> repair.recordWrite(layerId, blocks));
    }

    /** Returns an applied index after which no entry has written to the layer. */
    long getLastWriteIndex(long layerId) {
        return Math.max(loadedAppliedIndex, tree.getLastWriteIndex(layerId));
    }

    ContentReader getContentReader() {
        return contentReader;
    }

    UUID getGroupId() {
        return groupId;
    }

    @Override
    public LayerTree getTree() {
        return tree;
    }

    /** Returns the image in the last manifest, which is current unless the group is dirty. */
    byte[] getEncodedImage() {
        return encodedImage;
    }

    /** Returns the image with the records that recovery has replayed. No entry has been applied since the start. */
    byte[] encodeReplayedImage() {
        return GroupImage.decode(encodedImage)
                .withReplayedRecords(log.createReplayedImage(), staging.getStagedCopy())
                .encode();
    }

    List<String> listFiles() {
        return Stream.of(tree.listFiles(), log.listFiles(), changes.listFiles(), staging.listFiles())
                .flatMap(List::stream)
                .toList();
    }

    @Override
    public boolean isRetired() {
        return retired;
    }

    @Override
    public void markDirty() {
        checkNotRetired();
        shard.checkpointer().markDirty(this);
    }

    /** Makes this replica unusable, because it has been deleted or replaced. */
    void retire() {
        retired = true;
        staging.abortImport();
        shard.checkpointer().retireGroup(this, hold);
    }

    /** Runs a read, and reports any damage that it meets before passing the exception on. */
    <T> T readStoredData(Supplier<T> read) {
        try {
            return read.get();
        } catch (CorruptDataException damage) {
            reportDamage(damage);
            throw damage;
        }
    }

    /** Like {@link #readStoredData}, on another thread. */
    <T> void submitRead(Supplier<T> read, Consumer<T> onResult, Consumer<CorruptDataException> onDamage) {
        context.reads().submitRead(read, onResult, damage -> {
            reportDamage(damage);
            onDamage.accept(damage);
        });
    }

    @Override
    public void reportDamage(CorruptDataException damage) {
        shard.damageReporter().reportDamage(this, damage);
    }

    @Override
    public void requestRebuild(CorruptDataException cause) {
        shard.damageReporter().reportDamageNow(this, cause);
    }

    @Override
    public void verifyAddresses(List<Long> addresses) {
        layers.verifyAddresses(addresses);
    }

    void removeExport(DiskReplicaExport export) {
        if (exports.remove(export) && !retired) {
            // The checkpoint discards the log that the export retained, and resumes folds.
            markDirty();
        }
    }

    @Override
    public RewritePlanner getPlanner() {
        return planner;
    }

    /** An export reads the base as it was, so the root is compacted instead of folded while one is open. */
    @Override
    public boolean allowsFolds() {
        isBaseShared = isBaseShared && hasOtherBaseHolder();
        return exports.isEmpty() && !isRecounting && !isBaseShared;
    }

    private boolean hasOtherBaseHolder() {
        return !tree.getBase().listFiles().stream().allMatch(context.files()::hasSingleHolder);
    }

    void requestRecount() {
        isRecountRequested = !tree.getBase().fileNumbers().isEmpty();
    }

    boolean isRecountDue() {
        return isRecountRequested || (!hasLostBaseBlocks && !tree.getBase().hasExactCount());
    }

    /** Returns the base, which no fold changes until {@link #finishRecount}. */
    Base startRecount() {
        isRecountRequested = false;
        isRecounting = true;
        return tree.getBase();
    }

    void finishRecount(Base countedBase) {
        isRecounting = false;
        hasLostBaseBlocks = !countedBase.hasExactCount();
        if (!retired
                && !(countedBase.equals(tree.getBase()) && tree.listRootRuns().isEmpty())) {
            // The checkpoint stores the count, and resumes folds.
            markDirty();
            tree.replaceBase(countedBase, List.of());
        }
    }

    @Override
    public long getStagingLayerId() {
        return stagingLayerSource.getAsLong();
    }

    @Override
    public boolean foldsStagingLayer() {
        return getStagingLayerId() != Layers.EMPTY && getStagingLayerId() == findFoldTarget();
    }

    void setFoldTargetSource(LongSupplier source) {
        foldTargetSource = source;
        planner.setFoldTargetSource(this::findFoldTarget);
    }

    private long findFoldTarget() {
        long layerId = foldTargetSource.getAsLong();
        return layerId == getStagingLayerId() && !isLargeSeeding(layerId) ? Layers.EMPTY : layerId;
    }

    private boolean isLargeSeeding(long layerId) {
        long storedBytes = tree.containsLayer(layerId) ? estimateCopyBytes() : 0;
        if (storedBytes
                < MIN_FOLDED_SEEDING_CHECKPOINT_COUNT * context.options().checkpointBytes()) {
            return false;
        }
        long rootId = tree.listLinks().getFirst().layerId();
        long stagedBytes = layers.estimateChanges(rootId, layerId).dataBlockCount() * Blocks.BLOCK_BYTES;
        return storedBytes - stagedBytes <= storedBytes / SEEDING_BASE_DIVISOR;
    }

    void setStagingLayerSource(LongSupplier source) {
        stagingLayerSource = source;
    }

    /** Does the costly part of {@link #captureCheckpoint} in advance. It is repeated if an entry is applied meanwhile. */
    void prepareCheckpoint() {
        preparedState = new EncodedState(appliedIndex, machineStateSource.get());
    }

    GroupCheckpoint captureCheckpoint(Checkpointer.Shortage shortage) {
        long exportedIndex = exports.stream()
                .mapToLong(export -> export.getHeader().appliedIndex())
                .min()
                .orElse(appliedIndex);
        byte[] machineState = preparedState != null && preparedState.appliedIndex() == appliedIndex
                ? preparedState.bytes()
                : machineStateSource.get();
        preparedState = null;
        ChangeHistory history = changes.captureHistory(!exports.isEmpty()
                || (log.retainsAppliedEntries() && shortage != Checkpointer.Shortage.RESERVE_IN_USE));
        return new GroupCheckpoint(
                this,
                appliedIndex,
                machineState,
                tree.getBase(),
                tree.freezeLayers(),
                log.captureLog(exportedIndex, shortage),
                !holeCheck.isPending(),
                history,
                staging.getStagedCopy(),
                isCopyIdStored ? copyId : null);
    }

    void completeCheckpoint(GroupCheckpoint.Result result) {
        GroupImage image = result.image();
        for (int layerIndex = 0; layerIndex < image.layers().size(); layerIndex++) {
            List<Memtable> memtables = result.capture().layers().get(layerIndex).memtables();
            if (!memtables.isEmpty()) {
                tree.replaceMemtables(
                        memtables, image.layers().get(layerIndex).runs().getLast());
            }
        }
        log.completeCheckpoint(result.capture().log(), image.log());
        log.recordRetainedBytes();
        changes.completeCheckpoint(image.changeHistory());
        durableAppliedIndex = image.appliedIndex();
        encodedImage = result.encodedImage();
        planner.setDurableLayers(image.layers());
        Set<String> neededFiles = new LinkedHashSet<>(result.fileNames());
        neededFiles.addAll(listFiles());
        hold.addFiles(neededFiles);
        hold.releaseFiles(name -> !neededFiles.contains(name));
        if (exports.isEmpty()) {
            trimmer.trimFiles(planner.listNeededRuns());
        }
        if (!image.log().tail().isEmpty() && !retired) {
            // The next checkpoint takes these entries out of the shared log, even if the group stalls.
            markDirty();
        }
    }

    @Override
    public void holdFiles(Collection<String> fileNames) {
        hold.addFiles(fileNames);
    }

    private void checkNotRetired() {
        if (retired) {
            throw new IllegalStateException("groupId=%s: this replica has been deleted or replaced".formatted(groupId));
        }
    }
}
