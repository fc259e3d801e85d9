package dev.custody.group;

import dev.custody.mirror.Layout;
import dev.custody.model.Backup;
import org.jspecify.annotations.Nullable;

/** A backup's label and the layers that it pins: its own and, to list what changed, the fork's, if any. */
record StoredBackup(Backup label, Layout layout, long layerId, long forkLayerId) {
    StoredBackup withSizes(long divergedBytes, @Nullable Long differingBytes) {
        return new StoredBackup(
                label.withState(divergedBytes, differingBytes, label.held()), layout, layerId, forkLayerId);
    }

    StoredBackup withHold(boolean held) {
        return new StoredBackup(
                label.withState(label.divergedBytes(), label.differingBytes(), held), layout, layerId, forkLayerId);
    }
}
