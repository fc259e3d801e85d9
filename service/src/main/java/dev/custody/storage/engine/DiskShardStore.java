package dev.custody.storage.engine;

import dev.custody.runtime.EventLoop;
import dev.custody.storage.Backlog;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupStore;
import dev.custody.storage.ShardStore;
import dev.custody.storage.SpaceLedger;
import dev.custody.storage.StateBudget;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.compaction.Maintenance;
import dev.custody.storage.compaction.ShardLoad;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.file.Volume;
import dev.custody.storage.log.EntryCache;
import dev.custody.storage.log.EntryLocation;
import dev.custody.storage.log.LogGap;
import dev.custody.storage.log.LogRecord;
import dev.custody.storage.log.RecordHeader;
import dev.custody.storage.log.WriteActivity;
import dev.custody.storage.log.WriteAheadLog;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A shard's replicas in the files of one {@link Volume}. docs/internals/storage.md describes the design and the formats. */
public final class DiskShardStore implements ShardStore {
    /** A start leaves the recount of a larger replica to the scrub, unless an earlier release stored it. */
    private static final long MAX_RECOUNTED_BYTES = 1 << 30;

    private final StorageContext context;
    private final Map<UUID, DiskGroupStore> groups = new TreeMap<>();
    private final ShardServices services;
    private final ShardLoad load;
    private final Maintenance maintenance;
    private final DamageReporter damageReporter;
    private final StateBudget stateBudget;
    private @Nullable HiddenGroups hiddenGroups;

    private DiskShardStore(StorageContext context, Manifest manifest, WriteActivity activity) {
        this.context = context;
        stateBudget = new StateBudget(context.options().maxStateBytes());
        damageReporter = new DamageReporter(context.loop());
        var writeAheadLog = new WriteAheadLog(context, activity, manifest.salt(), manifest.firstSegmentNumber());
        load = new ShardLoad(context, writeAheadLog, activity, context.space());
        maintenance = new Maintenance(context, load, groups.values());
        services = new ShardServices(
                writeAheadLog,
                new EntryCache(writeAheadLog, context.options().cacheBytes()),
                new Checkpointer(load, manifest.salt(), groups.values(), maintenance),
                damageReporter,
                this::installImage);
        manifest.groupImages().forEach(image -> addGroup(GroupImage.decode(image), image));
    }

    /**
     * Opens or creates the store, blocking until it has recovered.
     *
     * @throws CorruptDataException if the manifest or the structure of the shared log is damaged
     */
    public static DiskShardStore open(EventLoop loop, Volume volume, StorageOptions options) {
        return open(loop, volume, options, new WriteActivity());
    }

    /** Opens a store whose disk also serves the other stores of {@code activity}. */
    static DiskShardStore open(EventLoop loop, Volume volume, StorageOptions options, WriteActivity activity) {
        Manifest manifest = Manifest.readOrCreate(volume, loop.getRandom());
        DiskShardStore store = new DiskShardStore(
                StorageContext.create(loop, volume, options, activity.getSpaceLedger()), manifest, activity);
        Manifest replayedManifest = store.replayLog(manifest);
        if (replayedManifest == null) {
            return store.finishRecovery(manifest);
        }
        replayedManifest.writeDurably(volume);
        var successor = new DiskShardStore(
                StorageContext.create(loop, volume, options, activity.getSpaceLedger()), replayedManifest, activity);
        store.groups.forEach((groupId, group) -> successor
                .getOrCreateGroup(groupId)
                .getLog()
                .getContinuations()
                .addEntries(group.getLog().getContinuations()));
        successor.hiddenGroups = store.hiddenGroups;
        if (store.hiddenGroups != null) {
            successor.context.files().holdFiles(store.hiddenGroups.listFiles());
        }
        return successor.finishRecovery(replayedManifest);
    }

    @Override
    public List<UUID> listGroups() {
        return List.copyOf(groups.keySet());
    }

    @Override
    public GroupStore openGroup(UUID groupId) {
        return getOrCreateGroup(groupId);
    }

    @Override
    public void sync(Runnable callback) {
        WriteAheadLog log = services.writeAheadLog();
        log.runAfterAllBulkWrites(() -> log.sync(callback));
    }

    @Override
    public void sync(UUID groupId, Runnable callback) {
        WriteAheadLog log = services.writeAheadLog();
        log.runAfterBulkWrites(groupId, () -> log.sync(callback));
    }

    @Override
    public void probeDisk(Runnable callback) {
        sync(() -> {
            if (context.reads().hasRunningRead()) {
                // The age of those reads proves nothing: a large, scattered one is slow on a healthy disk too.
                context.loop()
                        .runInBackground(() -> ScrubPosition.readFromDevice(context.volume()), _ -> callback.run());
            } else {
                callback.run();
            }
        });
    }

    @Override
    public long measureSyncMillis() {
        return services.writeAheadLog().measureSyncMillis();
    }

    @Override
    public void requestSyncSample() {
        services.writeAheadLog().appendSyncMarker();
    }

    @Override
    public void pauseBackgroundWork() {
        load.activity().pauseBackgroundWork(context.loop().getMonotonicMillis());
    }

    @Override
    public boolean isBackgroundPaused() {
        return load.isBackgroundPaused();
    }

    @Override
    public Backlog describeBacklog() {
        return maintenance.describeBacklog(services.checkpointer().measureBacklog());
    }

    @Override
    public long getReservedBytes() {
        return context.getReservedBytes();
    }

    @Override
    public long getAvailableBytes() {
        return services.checkpointer().getObtainableBytes();
    }

    @Override
    public long getExtendedBytes() {
        return services.checkpointer().getExtendedBytes();
    }

    @Override
    public StateBudget getStateBudget() {
        return stateBudget;
    }

    @Override
    public SpaceLedger getSpaceLedger() {
        return load.activity().getSpaceLedger();
    }

    @Override
    public void recordBulkTransfer() {
        load.activity().recordBulkTransfer(context.loop().getMonotonicMillis());
    }

    @Override
    public boolean hasBulkTransfer() {
        return load.hasBulkTransfer();
    }

    @Override
    public void deleteGroup(UUID groupId) {
        if (groups.containsKey(groupId)) {
            services.writeAheadLog().append(LogRecord.createWithIndex(LogRecord.Type.DELETE_GROUP, groupId, 0));
            removeGroup(groupId);
        }
    }

    @Override
    public void setDamageListener(BiConsumer<UUID, CorruptDataException> listener) {
        damageReporter.setListener(listener);
    }

    private GroupStore installImage(GroupImage image) {
        byte[] encodedImage = image.encode();
        services.writeAheadLog()
                .append(LogRecord.createWithPayload(LogRecord.Type.REPLACE_GROUP, image.groupId(), encodedImage));
        return replaceGroup(image, encodedImage);
    }

    private DiskGroupStore getOrCreateGroup(UUID groupId) {
        DiskGroupStore group = groups.get(groupId);
        if (group != null) {
            return group;
        }
        GroupImage image = GroupImage.createEmpty(groupId);
        LogGap gap = hiddenGroups == null ? null : hiddenGroups.claimGap(groupId);
        if (gap != null) {
            image = image.withReplayedRecords(image.log().withGap(gap), null);
            services.checkpointer().requestCheckpoint();
        }
        return replaceGroup(image, image.encode());
    }

    private DiskGroupStore addGroup(GroupImage image, byte[] encodedImage) {
        DiskGroupStore group = new DiskGroupStore(context, services, image, encodedImage);
        groups.put(image.groupId(), group);
        if (!image.log().tail().isEmpty()) {
            group.markDirty();
        }
        return group;
    }

    private DiskGroupStore replaceGroup(GroupImage image, byte[] encodedImage) {
        removeGroup(image.groupId());
        DiskGroupStore group = addGroup(image, encodedImage);
        group.markDirty();
        return group;
    }

    private void removeGroup(UUID groupId) {
        DiskGroupStore group = groups.remove(groupId);
        if (group != null) {
            group.retire();
            stateBudget.removeGroup(groupId);
        }
    }

    /** Returns null, or after unreadable sectors the manifest from which a new store must continue in place of this one. */
    private @Nullable Manifest replayLog(Manifest manifest) {
        var replay = new LogReplay(context, manifest.salt(), groups, this::replayRecord);
        long nextSegmentNumber = replay.replaySegments(manifest.firstSegmentNumber(), services.writeAheadLog());
        replay.replayEarlierGaps(manifest.firstSegmentNumber());
        hiddenGroups = replay.findHiddenGroups();
        return replay.needsManifest()
                ? new Manifest(
                        manifest.salt(),
                        nextSegmentNumber,
                        groups.values().stream()
                                .map(DiskGroupStore::encodeReplayedImage)
                                .toList())
                : null;
    }

    private DiskShardStore finishRecovery(Manifest manifest) {
        ScrubPosition scrubPosition =
                ScrubPosition.readOrCreate(context.volume(), context.loop().getWallClockMillis());
        reconcileFiles();
        context.loop().execute(() -> startBackgroundWork(manifest, scrubPosition));
        return this;
    }

    private void replayRecord(RecordHeader header, EntryLocation location, byte[] payload) {
        switch (header.type()) {
            case SYNC_MARKER -> {}
            case DELETE_GROUP -> removeGroup(header.groupId());
            case REPLACE_GROUP -> replaceGroup(GroupImage.decode(payload), payload);
            case STAGE_COPY -> getOrCreateGroup(header.groupId()).getStaging().replayRecord(payload);
            default -> getOrCreateGroup(header.groupId()).getLog().replayRecord(header, location, payload);
        }
    }

    /** Deletes the files of interrupted work, and reports the groups whose files are missing or truncated. */
    private void reconcileFiles() {
        Set<String> fileNames = new TreeSet<>(context.volume().listFiles());
        fileNames.stream()
                .filter(name ->
                        FileKind.isNumberedFile(name) && !context.files().isHeld(name))
                .forEach(context.volume()::deleteFile);
        context.volume().syncDirectory();
        for (DiskGroupStore group : groups.values()) {
            group.listFiles().forEach(name -> context.files().reserveFileNumber(FileKind.parseNumber(name)));
            group.getStaging().verifyFiles(fileNames);
            group.getChanges().verifyFiles(fileNames);
            group.listFiles().stream()
                    .filter(name -> !fileNames.contains(name))
                    .findFirst()
                    .ifPresentOrElse(
                            name -> group.reportDamage(new CorruptDataException("file=%s is missing".formatted(name))),
                            () -> verifyBase(group));
        }
    }

    private void verifyBase(DiskGroupStore group) {
        try {
            group.getTree().getBase().verifyFileSizes(context);
            if (group.getHoleCheck().isPending() || group.estimateCopyBytes() <= MAX_RECOUNTED_BYTES) {
                group.requestRecount();
            }
        } catch (CorruptDataException damage) {
            group.reportDamage(damage);
        }
    }

    private void startBackgroundWork(Manifest manifest, ScrubPosition scrubPosition) {
        context.space().startPolling();
        maintenance.start(manifest.firstSegmentNumber());
        services.checkpointer().start();
        new Scrubber(context, groups, load::isBackgroundPaused).schedulePass(scrubPosition);
        new BaseCounter(context, groups.values()).countNextBase();
    }
}
