package dev.custody.group.delta;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.Snapshot;
import dev.custody.model.Backup;
import dev.custody.model.Blocks;
import dev.custody.model.FeatureLevels;
import dev.custody.storage.AddressRange;
import dev.custody.storage.CacheMissException;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.Layers;
import dev.custody.storage.Layers.Query;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles damage that a delta's read finds. A block that no replica can supply blocks its snapshot for good, but once a
 * client has overwritten it, a newer snapshot can be sent instead. A block that a restore took from a backup is sent as lost.
 */
final class SourceDamage {
    private static final Logger LOG = LoggerFactory.getLogger(SourceDamage.class);

    /** Bounds the group's state. A lost block beyond these ranges blocks a reseed, like any other. */
    private static final int MAX_MIRRORED_LOSS_COUNT = 64;

    private final PrimaryContext context;

    /** Whether the address of a lookup that missed the cache has changed; null while it runs. Its layers are frozen. */
    private final Map<Query, @Nullable Boolean> lookupResults = new HashMap<>();

    private long lookupLayerId = Layers.EMPTY;

    /** Whether a block since the last report may have been refused only because its lookup had not ended. */
    private boolean hasMissedLookup;

    private long abandonedLayerId = Layers.EMPTY;

    SourceDamage(PrimaryContext context) {
        this.context = context;
    }

    /** Returns whether the snapshot of {@code layerId} must give way to a newer one. */
    boolean isAbandoned(long layerId) {
        return layerId <= abandonedLayerId;
    }

    /** Reports damage in the delta to {@code targetLayerId}, and returns whether a repair or a lookup is expected to end it. */
    boolean reportDamage(long targetLayerId, CorruptDataException exception) {
        boolean isRepairExpected = context.getLog().reportDamage(exception) || hasMissedLookup;
        hasMissedLookup = false;
        DamagedBlocks blocks = exception.getDamagedBlocks();
        if (!isRepairExpected && blocks != null) {
            abandonIfOverwritten(targetLayerId, blocks.startAddress());
        }
        return isRepairExpected;
    }

    /**
     * Returns whether the delta from {@code base} may carry {@code block} as lost, and then records it. A reseed also covers restores that
     * the peer has acknowledged. A block of those was intact at the restore, unless it is recorded.
     */
    boolean acceptLostBlock(Snapshot base, DamagedBlocks block) {
        if (!context.hasFeatureLevel(FeatureLevels.SECOND)) {
            return isLostInRestore(base, block);
        }
        var range = new AddressRange(block.startAddress(), block.endAddress());
        if (context.getProposed().listMirroredLosses().stream().anyMatch(loss -> loss.containsRange(range))) {
            return isLostInRestore(base, block);
        }
        Snapshot acknowledged = context.getCommitted().getChain().getOldest().snapshot();
        boolean isAccepted = isLostInRestore(base.isInitial() ? acknowledged : base, block);
        if (isAccepted) {
            context.getLoop().execute(() -> recordMirroredLoss(range));
        }
        return isAccepted;
    }

    private void recordMirroredLoss(AddressRange range) {
        List<AddressRange> recorded = context.getProposed().listMirroredLosses();
        List<AddressRange> merged = AddressRange.mergeRanges(recorded, List.of(range));
        if (!context.isStopped() && !merged.equals(recorded) && merged.size() <= MAX_MIRRORED_LOSS_COUNT) {
            context.propose(new GroupCommand.RecordMirroredLosses(merged));
        }
    }

    /**
     * Returns whether {@code block} is lost, and a restore in place since the delta's {@code base} took it from a backup, and replaced
     * another. Any other block is a write that the standby lacks, or one that it has had intact.
     */
    private boolean isLostInRestore(Snapshot base, DamagedBlocks block) {
        // The read may have outlasted its transfer, and the target's layer with it.
        return context.getLog().isLostOnAllReplicas(block)
                && context.getCommitted().listRetainedLayerIds().contains(block.layerId())
                && streamReplacedContents(base).anyMatch(backup -> matchesChange(true, backup.layerId(), block))
                && streamRestorableLayerIds(base)
                        .anyMatch(layerId -> layerId != Layers.EMPTY && matchesChange(false, layerId, block));
    }

    private Stream<StoredBackup> streamReplacedContents(Snapshot base) {
        return context.getCommitted().listBackups().stream()
                .filter(backup -> backup.label().cause() == Backup.Cause.RESTORE_IN_PLACE
                        && backup.label().epoch() >= base.epoch());
    }

    /**
     * A restore's backup has the last epoch before that restore. Later content shares a block with a backup of such an epoch
     * only through the restore. The layer that the restore's backup is compared with outlasts the restored backup.
     */
    private Stream<Long> streamRestorableLayerIds(Snapshot base) {
        long replacedEpoch = streamReplacedContents(base)
                .mapToLong(backup -> backup.label().epoch())
                .max()
                .orElse(-1);
        return context.getCommitted().listBackups().stream()
                .filter(backup -> backup.label().epoch() <= replacedEpoch)
                .flatMap(backup -> Stream.of(backup.layerId(), backup.forkLayerId()));
    }

    /**
     * Returns whether {@code block} is among the changes from {@code baseLayerId} exactly if {@code expectsChange}. After a cache miss
     * it returns false, until a lookup in the background has the answer. The transfer repeats its read.
     */
    private boolean matchesChange(boolean expectsChange, long baseLayerId, DamagedBlocks block) {
        long layerId = block.layerId();
        long address = block.startAddress();
        if (layerId != lookupLayerId) {
            lookupLayerId = layerId;
            lookupResults.clear();
        }
        Query query = createQuery(baseLayerId, layerId, address);
        if (!lookupResults.containsKey(query)) {
            try {
                return expectsChange
                        != context.getLayers()
                                .withoutBlocking()
                                .listChanges(baseLayerId, layerId, address, address + 1, 1)
                                .extents()
                                .isEmpty();
            } catch (CacheMissException _) {
                lookupResults.put(query, null);
                context.getLayers()
                        .listChangesInBackground(
                                query,
                                slice -> lookupResults.replace(
                                        query, !slice.extents().isEmpty()),
                                damage -> {
                                    lookupResults.remove(query);
                                    reportIndexDamage(damage);
                                });
            }
        }
        Boolean isChanged = lookupResults.get(query);
        hasMissedLookup |= isChanged == null;
        return isChanged != null && isChanged == expectsChange;
    }

    private void abandonIfOverwritten(long layerId, long address) {
        long headLayerId = context.getCommitted().getChain().getHeadLayerId();
        context.getLayers()
                .listChangesInBackground(
                        createQuery(layerId, headLayerId, address),
                        slice -> {
                            if (!slice.extents().isEmpty()) {
                                abandonedLayerId = Math.max(abandonedLayerId, layerId);
                            } else if (!context.isStopped()) {
                                logBlockedMirror(address);
                            }
                        },
                        this::reportIndexDamage);
    }

    private void reportIndexDamage(CorruptDataException damage) {
        if (!context.isStopped()) {
            context.reportCorruption(damage);
        }
    }

    private static Query createQuery(long baseLayerId, long layerId, long address) {
        return new Query(baseLayerId, layerId, address, address + 1, 1, 1);
    }

    private void logBlockedMirror(long address) {
        int diskNumber = Blocks.toDiskNumber(address);
        List<String> diskNames =
                requireNonNull(context.getCommitted().getChain().getLayout()).diskNames();
        LOG.error(
                "group={}: the mirror is blocked; no running replica can supply the 4 KiB block of disk={} at offset={}",
                context.getGroupName(),
                diskNumber < diskNames.size() ? diskNames.get(diskNumber) : diskNumber,
                Blocks.toOffset(diskNumber, address));
    }
}
