package dev.custody.nbd;

import dev.custody.gateway.ExportName;
import dev.custody.model.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What block status describes: the allocation if {@code sinceBackupId} is null, and otherwise the changes since that backup. */
record MetaContext(@Nullable String sinceBackupId) {
    static final MetaContext ALLOCATION = new MetaContext(null);

    private static final String DIRTY_BITMAP_PREFIX = "qemu:dirty-bitmap:";
    private static final int DIRTY_BITMAP_CONTEXT_ID = 2;
    private static final int STATE_DIRTY = 1;

    /** Returns the same disk in the backup of the first dirty bitmap in {@code queries}, if both are backups of one group. */
    static @Nullable ExportName findEarlierExport(@Nullable ExportName export, List<String> queries) {
        if (export == null || export.backupId() == null) {
            return null;
        }
        return queries.stream()
                .filter(query -> query.startsWith(DIRTY_BITMAP_PREFIX))
                .findFirst()
                .map(query -> ExportName.parseName(
                        Names.formatBackupExport(query.substring(DIRTY_BITMAP_PREFIX.length()), export.diskName())))
                .filter(earlier -> earlier.groupName().equals(export.groupName()))
                .orElse(null);
    }

    String getName() {
        return sinceBackupId == null ? Protocol.ALLOCATION_CONTEXT : DIRTY_BITMAP_PREFIX + sinceBackupId;
    }

    int getId() {
        return sinceBackupId == null ? Protocol.ALLOCATION_CONTEXT_ID : DIRTY_BITMAP_CONTEXT_ID;
    }

    int encodeFlags(BlockStatus descriptor) {
        if (sinceBackupId == null) {
            return descriptor.hole() ? Protocol.STATE_HOLE | Protocol.STATE_ZERO : 0;
        }
        return descriptor.hole() ? 0 : STATE_DIRTY;
    }
}
