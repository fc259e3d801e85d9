package dev.custody.gateway;

import dev.custody.model.DiskSource;
import dev.custody.model.Names;
import dev.custody.model.Shards;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of an export: {@code GROUP/DISK}, {@code GROUP/DISK@EPOCH}, {@code GROUP/DISK@EPOCH/INSTANCE},
 * {@code read-only:GROUP/DISK}, {@code backup:ID/DISK} or {@code fork:ID/DISK}.
 *
 * @param instanceId {@code INSTANCE} of a managed server, which is a UUID
 * @param instanceNumber {@code INSTANCE} of an external server, which is a number that rises with each start
 * @param isLiveReadOnly whether the name has the prefix {@code read-only:}
 */
public record ExportName(
        String groupName,
        String diskName,
        @Nullable Long epoch,
        @Nullable String backupId,
        @Nullable UUID instanceId,
        @Nullable Long instanceNumber,
        boolean isLiveReadOnly) {
    public static final String SYNTAX =
            "GROUP/DISK, GROUP/DISK@EPOCH, GROUP/DISK@EPOCH/INSTANCE_NUMBER, read-only:GROUP/DISK, backup:ID/DISK or fork:ID/DISK";

    private static final String READ_ONLY_PREFIX = "read-only:";
    private static final Pattern LIVE_DISK = Pattern.compile(
            "([^/]+)/([^@]+)(?:@([0-9]{1,18})(?:/([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})|/([0-9]{1,18}))?)?");

    public ExportName(String groupName, String diskName, @Nullable Long epoch, @Nullable String backupId) {
        this(groupName, diskName, epoch, backupId, null, null, false);
    }

    /** Returns null if {@code text} is malformed. */
    public static @Nullable ExportName parseName(String text) {
        DiskSource source = DiskSource.parseExportName(text);
        if (source != null) {
            return new ExportName(source.getGroupName(), source.diskName(), null, source.backupId());
        }
        boolean isReadOnly = text.startsWith(READ_ONLY_PREFIX);
        Matcher live = LIVE_DISK.matcher(isReadOnly ? text.substring(READ_ONLY_PREFIX.length()) : text);
        if (!live.matches() || !Names.isValidName(live.group(1)) || !Names.isValidName(live.group(2))) {
            return null;
        }
        Long epoch = live.group(3) == null ? null : Long.valueOf(live.group(3));
        UUID instanceId = live.group(4) == null ? null : UUID.fromString(live.group(4));
        Long instanceNumber = live.group(5) == null ? null : Long.valueOf(live.group(5));
        return isReadOnly && (instanceId != null || instanceNumber != null)
                ? null
                : new ExportName(live.group(1), live.group(2), epoch, null, instanceId, instanceNumber, isReadOnly);
    }

    public boolean isWritable() {
        return backupId == null && !isLiveReadOnly;
    }

    ExportName withoutInstanceId() {
        return new ExportName(groupName, diskName, epoch, backupId, null, instanceNumber, isLiveReadOnly);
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
        return (isLiveReadOnly ? READ_ONLY_PREFIX : "") + groupName + "/" + diskName
                + (epoch == null ? "" : "@" + epoch) + (instanceId == null ? "" : "/" + instanceId)
                + (instanceNumber == null ? "" : "/" + instanceNumber);
    }
}
