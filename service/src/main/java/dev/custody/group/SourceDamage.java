package dev.custody.group;

import static java.util.Objects.requireNonNull;

import dev.custody.model.Blocks;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.Layers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles damage that a delta's read finds. A block that no replica can supply blocks its snapshot for good, but once a
 * client has overwritten it, a newer snapshot can be sent instead.
 */
final class SourceDamage {
    private static final Logger LOG = LoggerFactory.getLogger(SourceDamage.class);

    private final PrimaryContext context;
    private long abandonedLayerId = Layers.EMPTY;

    SourceDamage(PrimaryContext context) {
        this.context = context;
    }

    /** Returns whether the snapshot of {@code layerId} must give way to a newer one. */
    boolean isAbandoned(long layerId) {
        return layerId <= abandonedLayerId;
    }

    /** Reports damage in the delta to {@code targetLayerId}, and returns whether a repair is expected. */
    boolean reportDamage(long targetLayerId, CorruptDataException exception) {
        context.reportCorruption(exception);
        boolean isRepairExpected = context.isRepairExpected();
        DamagedBlocks blocks = exception.getDamagedBlocks();
        if (!isRepairExpected && blocks != null) {
            if (isOverwritten(targetLayerId, blocks.startAddress())) {
                abandonedLayerId = targetLayerId;
            } else {
                logBlockedMirror(blocks.startAddress());
            }
        }
        return isRepairExpected;
    }

    private boolean isOverwritten(long layerId, long address) {
        long headLayerId = context.getCommitted().getChain().getHeadLayerId();
        try {
            return !context.getLayers()
                    .listChanges(layerId, headLayerId, address, address + 1, 1)
                    .extents()
                    .isEmpty();
        } catch (CorruptDataException exception) {
            context.reportCorruption(exception);
            return false;
        }
    }

    private void logBlockedMirror(long address) {
        int diskNumber = Blocks.toDiskNumber(address);
        LOG.error(
                "group={}: the mirror is blocked; no running replica can supply the 4 KiB block of disk={} at offset={}",
                context.getGroupName(),
                requireNonNull(context.getCommitted().getChain().getLayout())
                        .diskNames()
                        .get(diskNumber),
                Blocks.toOffset(diskNumber, address));
    }
}
