package dev.custody.group;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.RegionCustody;
import dev.custody.mirror.Layout;
import dev.custody.mirror.SnapshotChain;
import dev.custody.model.Backup;
import dev.custody.model.Stored;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A backup's label and the layers that it pins: its own and, to list what changed, the fork's, if any. */
record StoredBackup(
        @Stored("label") Backup label,
        @Stored("layout") Layout layout,
        @Stored("layerId") long layerId,
        @Stored("forkLayerId") long forkLayerId) {
    /** The part of a new backup's label that the group's state does not determine. */
    record Order(String backupId, Backup.Cause cause, RequestTable.Entry request, String region) {}

    static StoredBackup captureHead(
            SnapshotChain chain, RegionCustody custody, SnapshotChain.Retained fork, Order order) {
        Layout layout = requireNonNull(chain.getLayout(), "a group that is backed up has a spec");
        Backup label = new Backup(
                order.backupId(),
                layout.spec().name(),
                order.region(),
                custody.current().epoch(),
                custody.heldEpochs().stream()
                        .filter(epoch -> epoch >= fork.snapshot().epoch())
                        .toList(),
                fork.snapshot().id(),
                fork.snapshot().timeMillis(),
                order.request().timeMillis(),
                order.request().requestId(),
                order.request().operator(),
                layout.spec(),
                0,
                null,
                order.cause(),
                false,
                null,
                List.of());
        return new StoredBackup(label, layout, chain.getHeadLayerId(), fork.layerId());
    }

    StoredBackup withSizes(long divergedBytes, @Nullable Long differingBytes) {
        return new StoredBackup(
                label.withState(divergedBytes, differingBytes, label.held()), layout, layerId, forkLayerId);
    }

    StoredBackup withHold(boolean held) {
        return new StoredBackup(
                label.withState(label.divergedBytes(), label.differingBytes(), held), layout, layerId, forkLayerId);
    }
}
