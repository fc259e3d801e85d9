package dev.custody.storage;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.ReplicaHeader.LayerLink;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;

/** Reads every layer of every group at a low rate. The reads themselves report the damage that they meet. */
final class Scrubber {
    private static final Duration STEP_INTERVAL = Duration.ofMillis(100);
    private static final int STEP_BLOCK_COUNT = 256;

    private final StorageContext context;
    private final Collection<DiskGroupStore> groups;
    private final LinkedHashMap<DiskGroupStore, GroupScrub> pendingScrubs = new LinkedHashMap<>();
    private boolean running;

    /** {@code groups} is a live view of the shard's groups. */
    Scrubber(StorageContext context, Collection<DiskGroupStore> groups) {
        this.context = context;
        this.groups = groups;
    }

    void start() {
        context.loop().scheduleRepeatedly(context.options().scrubInterval(), () -> {
            if (!running) {
                groups.forEach(group -> pendingScrubs.put(group, new GroupScrub(group)));
                scheduleStep();
            }
        });
    }

    /** Locates damage that background work has met without knowing in which layer it is visible now. */
    void scrubGroupNext(DiskGroupStore group) {
        pendingScrubs.putFirst(group, new GroupScrub(group));
        if (!running) {
            scheduleStep();
        }
    }

    private void scheduleStep() {
        running = !pendingScrubs.isEmpty();
        if (running) {
            context.loop().schedule(STEP_INTERVAL, () -> {
                if (!pendingScrubs.firstEntry().getValue().verifyNextBlocks()) {
                    pendingScrubs.pollFirstEntry();
                }
                scheduleStep();
            });
        }
    }

    private static final class GroupScrub {
        private final DiskGroupStore group;

        /** Layers come and go during a scrub; it continues at the same address in the oldest unfinished one. */
        private final Set<Long> finishedLayerIds = new HashSet<>();

        private long address;

        GroupScrub(DiskGroupStore group) {
            this.group = group;
        }

        /** Returns false once nothing is left to verify. */
        boolean verifyNextBlocks() {
            LayerLink next = group.getTree().listLinks().stream()
                    .filter(link -> !finishedLayerIds.contains(link.layerId()))
                    .findFirst()
                    .orElse(null);
            if (next == null || group.isRetired()) {
                return false;
            }
            try {
                address = group.getLayers()
                        .readChanges(next.parentLayerId(), next.layerId(), address, END_ADDRESS, STEP_BLOCK_COUNT)
                        .endAddress();
            } catch (CorruptDataException damage) {
                DamagedBlocks blocks = damage.getDamagedBlocks();
                if (blocks == null) {
                    return false;
                }
                address = blocks.endAddress();
            }
            if (address == END_ADDRESS) {
                finishedLayerIds.add(next.layerId());
                address = 0;
            }
            return true;
        }
    }
}
