package dev.custody.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.BlockRepair;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupLog;
import dev.custody.storage.GroupStore;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ShardStore;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.Volume;
import dev.custody.storage.log.WriteActivity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** One store on a simulated event loop, with helpers for one of its groups. */
public final class StoreFixture {
    static final UUID GROUP_ID = new UUID(1, 0);
    static final UUID OTHER_GROUP_ID = new UUID(2, 0);
    public static final long ROOT = Layers.INITIAL_LAYER_ID;

    final Scheduler scheduler = new Scheduler(1);
    final WriteActivity activity = new WriteActivity();
    final List<CorruptDataException> reportedDamage = new ArrayList<>();
    private final Volume volume;
    private final StorageOptions options;
    private SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private ShardStore store;
    private long foldTargetId = Layers.EMPTY;

    public StoreFixture(Volume volume, StorageOptions options) {
        this.volume = volume;
        this.options = options;
        restart();
    }

    public void restart() {
        loop.kill();
        loop = new SimulatedEventLoop(scheduler);
        store = DiskShardStore.open(loop, volume, options, activity);
        store.setDamageListener((_, damage) -> reportedDamage.add(damage));
        if (foldTargetId != Layers.EMPTY) {
            setFoldTarget(foldTargetId);
        }
    }

    /** The target is declared again after each restart. */
    void setFoldTarget(long layerId) {
        foldTargetId = layerId;
        getLayers().setFoldTargetSource(() -> layerId);
    }

    SimulatedEventLoop getLoop() {
        return loop;
    }

    ShardStore getStore() {
        return store;
    }

    GroupStore getGroup() {
        return store.openGroup(GROUP_ID);
    }

    public GroupLog getLog() {
        return getGroup().getLog();
    }

    public Layers getLayers() {
        return getGroup().getLayers();
    }

    void append(UUID groupId, LayerCommand command, BlockBatch blocks) {
        GroupLog log = store.openGroup(groupId).getLog();
        log.append(new LogEntry(1, log.getLastIndex() + 1, command.encode(), blocks));
    }

    /** Appends a write to the root and waits until it is durable, without applying it. */
    void appendWrite(BlockBatch blocks) {
        append(GROUP_ID, LayerCommand.createWrite(ROOT), blocks);
        sync();
    }

    void commit(LayerCommand command, BlockBatch blocks) {
        append(GROUP_ID, command, blocks);
        sync();
        applyAll();
    }

    public void write(long layerId, BlockBatch blocks) {
        commit(LayerCommand.createWrite(layerId), blocks);
    }

    void createLayer(long layerId, long parentLayerId) {
        commit(LayerCommand.createChild(layerId, parentLayerId), null);
    }

    void retainLayers(Long... layerIds) {
        commit(LayerCommand.createRetention(List.of(layerIds)), null);
    }

    public void applyAll() {
        LayerCommand.applyEntries(getGroup(), getLog().getLastIndex());
    }

    public void sync() {
        AtomicBoolean synced = new AtomicBoolean();
        store.sync(() -> synced.set(true));
        scheduler.runUntil("the sync", synced::get, Duration.ofSeconds(10));
    }

    /** Lets enough checkpoints pass for all flushes, folds, compactions and deletions to complete. */
    public void finishBackgroundWork() {
        scheduler.runFor(options.checkpointInterval().multipliedBy(6));
    }

    BlockBatch read(long layerId, long startAddress, int blockCount) {
        return getLayers()
                .readChanges(Layers.EMPTY, layerId, startAddress, startAddress + blockCount, blockCount)
                .blocks();
    }

    /** Offers {@code blocks} as those of a replica at the same applied index, and returns whether the damage has ended. */
    boolean repairBlocks(CorruptDataException damage, BlockBatch blocks) {
        BlockRepair repair = getGroup().startRepair(damage);
        writeBlocks(
                repair,
                blocks,
                awaitRequest(repair).range().endAddress(),
                getGroup().getAppliedIndex());
        repair.close();
        return awaitRequest(repair) == null;
    }

    BlockRepair.Request awaitRequest(BlockRepair repair) {
        BlockRepair.Request request = repair.findRequest(() -> {});
        while (repair.isBusy()) {
            scheduler.runUntil("the search for a layer", () -> !repair.isBusy(), Duration.ofSeconds(10));
            request = repair.findRequest(() -> {});
        }
        return request;
    }

    /** Returns whether the request's first block was repaired. */
    boolean writeBlocks(BlockRepair repair, BlockBatch blocks, long endAddress, long sourceAppliedIndex) {
        var outcome = new CompletableFuture<BlockRepair.Outcome>();
        repair.writeBlocks(blocks, endAddress, sourceAppliedIndex, outcome::complete);
        scheduler.runUntil("the repair's write", outcome::isDone, Duration.ofSeconds(10));
        return outcome.join() == BlockRepair.Outcome.REPAIRED;
    }

    ReplicaChunk readChunk(ReplicaExport export, int maxBlockCount) {
        return readChunk(scheduler, export, maxBlockCount);
    }

    static ReplicaChunk readChunk(Scheduler scheduler, ReplicaExport export, int maxBlockCount) {
        CompletableFuture<ReplicaChunk> chunk = new CompletableFuture<>();
        export.requestChunk(maxBlockCount, chunk::complete, chunk::completeExceptionally);
        scheduler.runUntil("the chunk", chunk::isDone, Duration.ofSeconds(10));
        return chunk.join();
    }

    public NavigableMap<Long, Long> readVersions(long layerId) {
        return TestBlocks.readVersions(getLayers(), layerId);
    }

    List<String> listFiles(FileKind kind) {
        return volume.listFiles().stream().filter(kind::matchesName).toList();
    }

    String getOnlyFile(FileKind kind) {
        assertThat(listFiles(kind)).hasSize(1);
        return listFiles(kind).getFirst();
    }
}
