package dev.custody.group.delta;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.model.Blocks;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.Layers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles damage that a delta's read finds. A block that no replica can supply blocks its snapshot for good, but once a
 * client has overwritten it, a newer snapshot can be sent instead. A block that a restore took from a backup is sent as lost.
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
        boolean isRepairExpected = context.getLog().reportDamage(exception);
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

    /** Returns whether {@code block} is lost, and the delta's target shares it with a backup or with restored content. */
    boolean isLostInBackup(DamagedBlocks block) {
        // The read may have outlasted its transfer, and the target's layer with it.
        return context.getLog().isLostOnAllReplicas(block)
                && context.getCommitted().listRetainedLayerIds().contains(block.layerId())
                && context.getCommitted().listBackups().stream()
                        .flatMap(backup -> Stream.of(backup.layerId(), backup.forkLayerId()))
                        .anyMatch(layerId ->
                                layerId != Layers.EMPTY && !isChanged(layerId, block.layerId(), block.startAddress()));
    }

    private boolean isChanged(long baseLayerId, long layerId, long address) {
        return !context.getLayers()
                .listChanges(baseLayerId, layerId, address, address + 1, 1)
                .extents()
                .isEmpty();
    }

    private boolean isOverwritten(long layerId, long address) {
        long headLayerId = context.getCommitted().getChain().getHeadLayerId();
        try {
            return isChanged(layerId, headLayerId, address);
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
