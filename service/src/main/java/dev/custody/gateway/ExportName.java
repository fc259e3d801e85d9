package dev.custody.gateway;

import dev.custody.model.Names;
import dev.custody.model.Shards;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of an export: {@code GROUP/DISK}, {@code GROUP/DISK@EPOCH}, {@code backup:ID/DISK}, {@code fork:ID/DISK} or, for a managed server,
 * {@code GROUP/DISK@EPOCH/INSTANCE_ID}.
 */
public record ExportName(
        String groupName,
        String diskName,
        @Nullable Long epoch,
        @Nullable String backupId,
        @Nullable UUID instanceId) {
    public static final String SYNTAX = "GROUP/DISK, GROUP/DISK@EPOCH, backup:ID/DISK or fork:ID/DISK";

    private static final Pattern LIVE_DISK =
            Pattern.compile("([^/]+)/([^@]+)(?:@([0-9]{1,18})(?:/([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}))?)?");
    private static final Pattern BACKUP_DISK = Pattern.compile("(?:backup|fork):([A-Za-z0-9._-]{1,128})/(.+)");

    public ExportName(String groupName, String diskName, @Nullable Long epoch, @Nullable String backupId) {
        this(groupName, diskName, epoch, backupId, null);
    }

    /** Returns null if {@code text} is malformed. */
    public static @Nullable ExportName parseName(String text) {
        Matcher backup = BACKUP_DISK.matcher(text);
        if (backup.matches()) {
            String backupId = text.startsWith("fork:") ? Names.formatForkId(backup.group(1)) : backup.group(1);
            String groupName = Names.findGroupOfBackup(backup.group(1));
            return groupName != null && Names.isValidName(backup.group(2))
                    ? new ExportName(groupName, backup.group(2), null, backupId)
                    : null;
        }
        Matcher live = LIVE_DISK.matcher(text);
        if (!live.matches() || !Names.isValidName(live.group(1)) || !Names.isValidName(live.group(2))) {
            return null;
        }
        Long epoch = live.group(3) == null ? null : Long.valueOf(live.group(3));
        UUID instanceId = live.group(4) == null ? null : UUID.fromString(live.group(4));
        return new ExportName(live.group(1), live.group(2), epoch, null, instanceId);
    }

    public UUID getGroupId() {
        return Names.deriveGroupId(groupName);
    }

    public int getShardIndex() {
        return Shards.getShardIndex(getGroupId());
    }

    @Override
    public String toString() {
        if (backupId != null) {
            return Names.formatBackupExport(backupId, diskName);
        }
        return groupName + "/" + diskName + (epoch == null ? "" : "@" + epoch)
                + (instanceId == null ? "" : "/" + instanceId);
    }
}
