package dev.custody.storage.engine;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.file.StorageContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;

/**
 * Reads every layer of every group from the disk at a low rate, so that damage is reported while another replica is intact.
 */
final class Scrubber {
    private static final Duration STEP_INTERVAL = Duration.ofMillis(100);
    private static final int STEP_BLOCK_COUNT = 256;
    private static final int STEPS_PER_SAVE = 30;

    private final StorageContext context;
    private final Collection<DiskGroupStore> groups;
    private final Queue<DiskGroupStore> remainingGroups = new ArrayDeque<>();

    /** Its cache has only the indexes that the current pass has read. */
    private StorageContext readContext;

    /** The scrub covers one address range in all layers at once, so that merges between steps hide no block. */
    private long address;

    private long stepEndAddress;
    private long stepCount;
    private int pendingReadCount;

    /** {@code groups} is a live view of the shard's groups, in the order of their IDs. */
    Scrubber(StorageContext context, Collection<DiskGroupStore> groups) {
        this.context = context;
        this.groups = groups;
        readContext = context.withoutCaches();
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
        groups.stream()
                .filter(group -> group.getGroupId().compareTo(position.groupId()) >= 0)
                .forEach(remainingGroups::add);
        DiskGroupStore firstGroup = remainingGroups.peek();
        address = firstGroup != null && firstGroup.getGroupId().equals(position.groupId()) ? position.address() : 0;
        verifyNextRange();
    }

    private void verifyNextRange() {
        DiskGroupStore group = remainingGroups.peek();
        if (group == null) {
            finishPass();
        } else if (++stepCount % STEPS_PER_SAVE == 0) {
            var position = new ScrubPosition(0, group.getGroupId(), address);
            context.loop().runInBackground(() -> position.writeDurably(context.volume()), _ -> verifyLayers(group));
        } else {
            verifyLayers(group);
        }
    }

    /** The checkpoint replaces the manifest, which an idle shard would otherwise read only at its next start. */
    private void finishPass() {
        groups.stream().findFirst().ifPresent(DiskGroupStore::markDirty);
        ScrubPosition position =
                ScrubPosition.createBetweenPasses(context.loop().getWallClockMillis());
        context.loop().runInBackground(() -> position.writeDurably(context.volume()), this::schedulePass);
    }

    private void verifyLayers(DiskGroupStore group) {
        List<LayerLink> layers = group.isRetired() ? List.of() : group.getTree().listLinks();
        stepEndAddress = END_ADDRESS;
        pendingReadCount = layers.size() + 1;
        DiskLayers reader = group.getLayers().withContext(readContext);
        for (LayerLink layer : layers) {
            reader.verifyBlocks(layer, address, END_ADDRESS, STEP_BLOCK_COUNT, this::completeRead);
        }
        completeRead(END_ADDRESS);
    }

    private void completeRead(long endAddress) {
        stepEndAddress = Math.min(stepEndAddress, endAddress);
        if (--pendingReadCount > 0) {
            return;
        }
        address = stepEndAddress;
        if (address == END_ADDRESS) {
            remainingGroups.remove().requestRecount();
            address = 0;
        }
        context.loop().schedule(STEP_INTERVAL, this::verifyNextRange);
    }
}
