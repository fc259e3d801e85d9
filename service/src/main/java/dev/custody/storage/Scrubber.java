package dev.custody.storage;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.ReplicaHeader.LayerLink;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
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
        long endAddress = END_ADDRESS;
        if (!group.isRetired()) {
            for (LayerLink layer : group.getTree().listLinks()) {
                endAddress = group.getLayers().verifyBlocks(layer, address, endAddress, STEP_BLOCK_COUNT);
            }
        }
        address = endAddress;
        if (address == END_ADDRESS) {
            remainingGroups.remove();
            address = 0;
        }
        context.loop().schedule(STEP_INTERVAL, this::verifyNextRange);
    }
}
