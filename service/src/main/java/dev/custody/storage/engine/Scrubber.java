package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.AddressRange;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.file.StorageContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * Reads every layer of every group from the disk, so that damage is reported while another replica is intact. Its rate follows
 * the stored bytes.
 */
final class Scrubber {
    private static final Duration PASS_DURATION = Duration.ofDays(13);
    private static final long STEP_MILLIS = 100;
    private static final int STEPS_PER_SAVE = 30;

    /** The size of a read, and the least of a step. */
    private static final int READ_BLOCK_COUNT = 256;

    /** What a read counts as that finds fewer blocks. */
    private static final int MIN_CHARGED_BLOCK_COUNT = 16;

    private final StorageContext context;
    private final Map<UUID, DiskGroupStore> groups;
    private final BooleanSupplier isPaused;
    private final Queue<UUID> remainingGroupIds = new ArrayDeque<>();

    /** Its cache has only the indexes that the current pass has read. */
    private StorageContext readContext;

    /** All layers of the first remaining group have been read below this address. */
    private long address;

    /** How far each layer has been read. A merge changes the link, so the merged layer continues at {@link #address}. */
    private Map<LayerLink, Long> layerAddresses = new LinkedHashMap<>();

    private long stepCount;
    private long stepStartMillis;
    private long stepBlockCount;
    private long dueBlockCount;

    /** {@code groups} is a live view of the shard's groups, in the order of their IDs. */
    Scrubber(StorageContext context, Map<UUID, DiskGroupStore> groups, BooleanSupplier isPaused) {
        this.context = context;
        this.groups = groups;
        this.isPaused = isPaused;
        readContext = context.withoutCaches();
    }

    static long computeStepBlockCount(long storedBytes) {
        return Math.max(READ_BLOCK_COUNT, storedBytes / BLOCK_BYTES / (PASS_DURATION.toMillis() / STEP_MILLIS));
    }

    /** See {@link DiskGroupStore#scrubRange}. */
    static void readRange(StorageContext context, DiskGroupStore group, AddressRange range) {
        Layers layers = group.getLayers().withContext(context.withoutCaches());
        for (LayerLink layer : group.getTree().listLinks()) {
            var query = new Layers.Query(
                    layer.parentLayerId(),
                    layer.layerId(),
                    range.startAddress(),
                    range.endAddress(),
                    READ_BLOCK_COUNT,
                    READ_BLOCK_COUNT);
            layers.readChangesInBackground(
                    query, _ -> {}, slice -> slice.blocks().releaseData(), _ -> {});
        }
    }

    void schedulePass(ScrubPosition position) {
        long intervalMillis = context.options().scrubInterval().toMillis();
        long elapsedMillis = context.loop().getWallClockMillis() - position.passEndMillis();
        // After a step back of the clock, the pause is unknown.
        long delayMillis = elapsedMillis < 0 ? 0 : Math.max(0, intervalMillis - elapsedMillis);
        context.loop().schedule(Duration.ofMillis(delayMillis), () -> startPass(position));
    }

    private void startPass(ScrubPosition position) {
        readContext = context.withoutCaches();
        groups.keySet().stream()
                .filter(groupId -> groupId.compareTo(position.groupId()) >= 0)
                .forEach(remainingGroupIds::add);
        address = position.groupId().equals(remainingGroupIds.peek()) ? position.address() : 0;
        updateRate();
        startStep();
    }

    private void startStep() {
        stepStartMillis = context.loop().getMonotonicMillis();
        dueBlockCount = Math.min(0, dueBlockCount) + stepBlockCount;
        UUID groupId = remainingGroupIds.peek();
        if (groupId == null) {
            finishPass();
        } else if (isPaused.getAsBoolean()) {
            context.loop().schedule(Duration.ofMillis(STEP_MILLIS), this::startStep);
        } else if (++stepCount % STEPS_PER_SAVE == 0) {
            updateRate();
            var position = new ScrubPosition(0, groupId, address);
            context.loop().runInBackground(() -> position.writeDurably(context.volume()), _ -> continueStep());
        } else {
            continueStep();
        }
    }

    private void updateRate() {
        stepBlockCount = computeStepBlockCount(groups.values().stream()
                .mapToLong(DiskGroupStore::estimateCopyBytes)
                .sum());
    }

    /** The checkpoint replaces the manifest, which an idle shard would otherwise read only at its next start. */
    private void finishPass() {
        groups.values().stream().findFirst().ifPresent(DiskGroupStore::markDirty);
        ScrubPosition position =
                ScrubPosition.createBetweenPasses(context.loop().getWallClockMillis());
        context.loop().runInBackground(() -> position.writeDurably(context.volume()), this::schedulePass);
    }

    /** A replica that a repair has replaced is continued, because it may share most of its files with its predecessor. */
    private void continueStep() {
        DiskGroupStore group = groups.get(remainingGroupIds.element());
        if (group == null) {
            finishGroup();
            return;
        }
        Map.Entry<LayerLink, Long> next = selectLayer(group);
        address = next.getValue();
        if (address == END_ADDRESS) {
            group.requestRecount();
            finishGroup();
        } else if (dueBlockCount > 0) {
            readLayer(group, next.getKey());
        } else {
            scheduleStep();
        }
    }

    private Map.Entry<LayerLink, Long> selectLayer(DiskGroupStore group) {
        Map<LayerLink, Long> previous = layerAddresses;
        layerAddresses = new LinkedHashMap<>();
        group.getTree().listLinks().forEach(link -> layerAddresses.put(link, previous.getOrDefault(link, address)));
        return Collections.min(layerAddresses.entrySet(), Map.Entry.comparingByValue());
    }

    /** The store reports any damage to its listener. */
    private void readLayer(DiskGroupStore group, LayerLink layer) {
        var query = new Layers.Query(
                layer.parentLayerId(), layer.layerId(), address, END_ADDRESS, READ_BLOCK_COUNT, READ_BLOCK_COUNT);
        group.getLayers()
                .withContext(readContext)
                .readChangesInBackground(
                        query,
                        _ -> {},
                        slice -> {
                            int blockCount = slice.blocks().getDataBlockCount();
                            slice.blocks().releaseData();
                            completeRead(layer, slice.endAddress(), blockCount);
                        },
                        damage -> completeRead(layer, findDamageEnd(damage), READ_BLOCK_COUNT));
    }

    /** Damage without a range ends the layer, because the whole replica will be replaced. */
    private static long findDamageEnd(CorruptDataException damage) {
        DamagedBlocks blocks = damage.getDamagedBlocks();
        if (blocks != null) {
            return blocks.endAddress();
        }
        return damage.listRanges().isEmpty()
                ? END_ADDRESS
                : damage.listRanges().getLast().endAddress();
    }

    private void completeRead(LayerLink layer, long endAddress, int blockCount) {
        layerAddresses.put(layer, endAddress);
        dueBlockCount -= Math.max(MIN_CHARGED_BLOCK_COUNT, blockCount);
        continueStep();
    }

    private void finishGroup() {
        remainingGroupIds.remove();
        layerAddresses.clear();
        address = 0;
        scheduleStep();
    }

    /** A slow step is followed by a pause of its own length, up to {@link #STEP_MILLIS}. */
    private void scheduleStep() {
        long elapsedMillis = context.loop().getMonotonicMillis() - stepStartMillis;
        context.loop()
                .schedule(
                        Duration.ofMillis(Math.clamp(elapsedMillis, STEP_MILLIS - elapsedMillis, STEP_MILLIS)),
                        this::startStep);
    }
}
