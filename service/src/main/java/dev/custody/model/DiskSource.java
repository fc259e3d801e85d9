package dev.custody.model;

import static java.util.Objects.requireNonNull;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The disk of a backup or a fork whose content a new disk starts with. */
public record DiskSource(@Wire(1) String backupId, @Wire(2) String diskName) {
    private static final Pattern EXPORT_NAME = Pattern.compile("(backup|fork):([A-Za-z0-9._-]{1,128})/(.+)");

    /** Returns null unless {@code text} is {@code backup:ID/DISK} or {@code fork:ID/DISK}. */
    public static @Nullable DiskSource parseExportName(String text) {
        Matcher matcher = EXPORT_NAME.matcher(text);
        if (!matcher.matches()
                || Names.findGroupOfBackup(matcher.group(2)) == null
                || !Names.isValidName(matcher.group(3))) {
            return null;
        }
        String backupId = matcher.group(2);
        return new DiskSource(
                matcher.group(1).equals("fork") ? Names.formatForkId(backupId) : backupId, matcher.group(3));
    }

    public String getGroupName() {
        return requireNonNull(Names.findGroupOfBackup(backupId));
    }

    public String formatExportName() {
        return Names.formatBackupExport(backupId, diskName);
    }
}
