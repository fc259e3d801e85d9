package dev.custody.storage.engine;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.file.StorageContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;

/** Reads every layer of every group at a low rate, so that damage is reported while another replica is intact. */
final class Scrubber {
    private static final Duration STEP_INTERVAL = Duration.ofMillis(100);
    private static final int STEP_BLOCK_COUNT = 256;

    private final StorageContext context;
    private final Collection<DiskGroupStore> groups;
    private final Queue<DiskGroupStore> remainingGroups = new ArrayDeque<>();

    /** The scrub covers one address range in all layers at once, so that merges between steps hide no block. */
    private long address;

    private long stepEndAddress;
    private int pendingReadCount;

    /** {@code groups} is a live view of the shard's groups. */
    Scrubber(StorageContext context, Collection<DiskGroupStore> groups) {
        this.context = context;
        this.groups = groups;
    }

    void schedulePass() {
        context.loop().schedule(context.options().scrubInterval(), () -> {
            remainingGroups.addAll(groups);
            verifyNextRange();
        });
    }

    private void verifyNextRange() {
        DiskGroupStore group = remainingGroups.peek();
        if (group == null) {
            schedulePass();
            return;
        }
        List<LayerLink> layers = group.isRetired() ? List.of() : group.getTree().listLinks();
        stepEndAddress = END_ADDRESS;
        pendingReadCount = layers.size() + 1;
        for (LayerLink layer : layers) {
            group.getLayers().verifyBlocks(layer, address, END_ADDRESS, STEP_BLOCK_COUNT, this::completeRead);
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
            remainingGroups.remove();
            address = 0;
        }
        context.loop().schedule(STEP_INTERVAL, this::verifyNextRange);
    }
}
