package dev.custody.group;

import dev.custody.mirror.Layout;
import dev.custody.model.Backup;
import org.jspecify.annotations.Nullable;

/** A backup's label and the layers that it pins: its own and, to list what changed, the fork's, if any. */
record StoredBackup(Backup label, Layout layout, long layerId, long forkLayerId) {
    StoredBackup withSizes(long divergedBytes, @Nullable Long differingBytes) {
        Backup sizedLabel = new Backup(
                label.id(),
                label.group(),
                label.region(),
                label.epoch(),
                label.spannedEpochs(),
                label.forkSnapshot(),
                label.forkTimeMillis(),
                label.sealTimeMillis(),
                label.requestId(),
                label.operator(),
                label.spec(),
                divergedBytes,
                differingBytes);
        return new StoredBackup(sizedLabel, layout, layerId, forkLayerId);
    }
}
