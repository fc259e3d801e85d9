package dev.custody.storage.engine;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.Cbor;
import dev.custody.storage.AddressRange;
import dev.custody.storage.CopyBasis;
import dev.custody.storage.CopyStaging;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupStore;
import dev.custody.storage.ReplicaHeader;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.Base;
import dev.custody.storage.layer.LayerImage;
import dev.custody.storage.log.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Owns one replica's {@link StagedCopy}, and runs one import at a time, because consecutive ones write the same base. */
final class DiskCopyStaging implements CopyStaging {
    private static final Cbor CBOR = new Cbor(List.of());

    private final StorageContext context;
    private final ShardServices shard;
    private final DiskGroupStore group;
    private @Nullable StagedCopy stagedCopy;
    private @Nullable DiskReplicaImport lastImport;

    DiskCopyStaging(
            StorageContext context, ShardServices shard, DiskGroupStore group, @Nullable StagedCopy stagedCopy) {
        this.context = context;
        this.shard = shard;
        this.group = group;
        this.stagedCopy = stagedCopy;
    }

    @Override
    public boolean prepareImport() {
        if (!group.isAppliedIndexDurable()) {
            shard.checkpointer().requestCheckpoint();
            return false;
        }
        return isIdle();
    }

    @Override
    public List<CopyBasis> listBases(@Nullable List<AddressRange> damagedRanges) {
        return listStartingPoints(damagedRanges == null ? List.of() : damagedRanges).stream()
                .filter(copy -> damagedRanges != null || copy.replicaIndex() == 0)
                .map(StagedCopy::basis)
                .toList();
    }

    @Override
    public ReplicaImport startImport(ReplicaHeader header) {
        CopyBasis basis = header.basis();
        StagedCopy start = listStartingPoints(basis == null ? List.of() : basis.damagedRanges()).stream()
                .filter(copy -> copy.basis().equals(header.basis()))
                .findFirst()
                .orElse(null);
        if (!isIdle() || (start == null && header.basis() != null)) {
            throw new IllegalArgumentException("groupId=%s: cannot start an import from basis=%s at appliedIndex=%d"
                    .formatted(group.getGroupId(), header.basis(), group.getAppliedIndex()));
        }
        var started = new DiskReplicaImport(context, group, header, start);
        if (start == null || !start.equals(stagedCopy)) {
            discardCopy();
        }
        lastImport = started;
        return started;
    }

    @Override
    public long getStagedBytes() {
        return stagedCopy == null ? 0 : stagedCopy.basis().stagedBytes();
    }

    @Override
    public void discardCopy() {
        if (stagedCopy != null && isIdle()) {
            saveCopy(null);
            // Only a checkpoint releases the files.
            shard.checkpointer().requestCheckpoint();
        }
    }

    void abortImport() {
        if (lastImport != null) {
            lastImport.abort();
        }
    }

    @Nullable
    StagedCopy getStagedCopy() {
        return stagedCopy;
    }

    List<String> listFiles() {
        return stagedCopy == null ? List.of() : stagedCopy.listFiles();
    }

    /** The files of {@code copy} have been synced. */
    void saveCopy(@Nullable StagedCopy copy) {
        byte[] payload = copy == null ? new byte[0] : CBOR.encode(copy);
        shard.writeAheadLog()
                .append(LogRecord.createWithPayload(LogRecord.Type.STAGE_COPY, group.getGroupId(), payload));
        setCopy(copy);
    }

    void replayRecord(byte[] payload) {
        setCopy(payload.length == 0 ? null : CBOR.decode(payload, StagedCopy.class));
    }

    /** Called during recovery. Forgets a copy that has a truncated base, or a file that is not among {@code fileNames}. */
    void verifyFiles(Set<String> fileNames) {

        try {
            if (!fileNames.containsAll(listFiles())) {
                setCopy(null);
            } else if (stagedCopy != null) {
                stagedCopy.base().verifyFileSizes(context);
            }
        } catch (CorruptDataException _) {
            setCopy(null);
        }
    }

    GroupStore installImage(GroupImage image) {
        return shard.installer().apply(image);
    }

    private boolean isIdle() {
        return lastImport == null || lastImport.hasEnded();
    }

    private void setCopy(@Nullable StagedCopy copy) {
        group.markDirty();
        stagedCopy = copy;
        group.holdFiles(listFiles());
    }

    /** The replica itself is a copy to which nothing has been added. */
    private List<StagedCopy> listStartingPoints(List<AddressRange> damagedRanges) {
        long appliedIndex = group.getAppliedIndex();
        boolean isReplicaReusable = appliedIndex > 0
                && group.isAppliedIndexDurable()
                && !group.getHoleCheck().isPending();
        List<StagedCopy> copies = new ArrayList<>();
        if (stagedCopy != null
                && (stagedCopy.replicaIndex() == 0
                        || (isReplicaReusable && stagedCopy.replicaIndex() == appliedIndex))) {
            copies.add(stagedCopy);
        }
        if (isReplicaReusable) {
            List<ReplicaHeader.LayerLink> links = group.getTree().listLinks();
            var basis = new CopyBasis(
                    group.getAppliedPosition(),
                    CopyBasis.listInitialOrigins(links),
                    List.of(new CopyBasis.HeldRange(END_ADDRESS, appliedIndex)),
                    0,
                    damagedRanges);
            copies.add(new StagedCopy(
                    basis,
                    appliedIndex,
                    Base.EMPTY,
                    links.stream().map(link -> new LayerImage(link, List.of())).toList()));
        }
        return copies;
    }
}
