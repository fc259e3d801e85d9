package dev.custody.model;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rules for the names of groups, servers, disks, nodes and regions, and the identifiers derived from them. */
public final class Names {
    private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}(\\.drill)?");
    private static final String DRILL_SUFFIX = ".drill";
    private static final String FORK_SUFFIX = "-fork";
    private static final String ROW_SEPARATOR = "#";
    private static final String JOB_NUMBER_SEPARATOR = "~";
    private static final Pattern JOB_NUMBER = Pattern.compile(JOB_NUMBER_SEPARATOR + "(\\d+)");
    private static final Pattern BACKUP_ID = Pattern.compile(".+\\.e\\d+-[0-9a-f]{8}");
    private static final Pattern VALID_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]{0,127}");

    private Names() {}

    public static boolean isValidName(String name) {
        return VALID_NAME.matcher(name).matches();
    }

    /** Returns {@code name}, or throws {@link IllegalArgumentException} with a message that names {@code kind}. */
    public static String checkName(String kind, @Nullable String name) {
        if (name == null || !isValidName(name)) {
            throw new IllegalArgumentException(
                    "%s name \"%s\" is invalid: use 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit"
                            .formatted(kind, name));
        }
        return name;
    }

    public static boolean isValidId(String id) {
        return VALID_ID.matcher(id).matches();
    }

    /** Returns {@code id} if it is a well-formed request or backup ID, and therefore a single path segment. */
    public static String checkId(String kind, String id) {
        if (!isValidId(id)) {
            throw new IllegalArgumentException(
                    "%s ID \"%s\" is invalid: use 1 to 128 letters, digits, '.', '_', ':' or '-', starting with a letter or digit"
                            .formatted(kind, id));
        }
        return id;
    }

    /**
     * Derives a group's ID from its name. Two regions that create the same name during a link cut therefore hold one
     * split group, which an ordinary resync resolves with a backup.
     */
    public static UUID deriveGroupId(String groupName) {
        return UUID.nameUUIDFromBytes(("custody-group:" + groupName).getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the name of the group that a drill of {@code groupName} creates. No other group may have such a name. */
    public static String formatDrillName(String groupName) {
        return groupName + DRILL_SUFFIX;
    }

    public static String removeDrillSuffix(String groupName) {
        return isDrillName(groupName) ? groupName.substring(0, groupName.length() - DRILL_SUFFIX.length()) : groupName;
    }

    public static boolean isDrillName(String groupName) {
        return groupName.endsWith(DRILL_SUFFIX);
    }

    /** Like {@link #checkName}, for a group that an operator creates. */
    public static String checkNewGroupName(@Nullable String name) {
        String validName = checkName("group", name);
        if (isDrillName(validName)) {
            throw new IllegalArgumentException(
                    "group name \"%s\" is invalid: the suffix %s is reserved for drills".formatted(name, DRILL_SUFFIX));
        }
        return validName;
    }

    /** No client can choose such an ID, because of its separator. The IDs that a group derives have a slash. */
    public static String formatRowRequestId(String jobRequestId, int rowIndex) {
        return jobRequestId + ROW_SEPARATOR + rowIndex;
    }

    /** Returns the ID under which groups record the job {@code requestId:jobNumber}. No client can choose it. */
    public static String addJobNumber(String requestId, String jobNumber) {
        return requestId + JOB_NUMBER_SEPARATOR + jobNumber;
    }

    /** Returns the ID that the job's submitter chose, which is the same in both regions. */
    public static String removeJobNumber(String groupRequestId) {
        return JOB_NUMBER.matcher(groupRequestId).replaceFirst("");
    }

    /** Converts the result of {@link #addJobNumber} to the job's key. Any other ID is unchanged. */
    public static String formatJobKey(String groupRequestId) {
        return JOB_NUMBER.matcher(groupRequestId).replaceFirst(":$1");
    }

    /** Returns whether {@code requestId} is that of a job's second or later row for one group. */
    public static boolean isRowRequestId(String requestId) {
        return requestId.contains(ROW_SEPARATOR);
    }

    /** Returns the ID under which a group logs that the request's managed servers did not start. */
    public static String formatServerFailureId(String jobRequestId) {
        return jobRequestId + ROW_SEPARATOR + "servers";
    }

    /** Removes the suffix of a row, of a server failure, or of an ID that a group has derived. Any other ID is unchanged. */
    public static String parseJobRequestId(String requestId) {
        return requestId.split("[/" + ROW_SEPARATOR + "]", 2)[0];
    }

    /** Formats {@code GROUP.eEPOCH-RANDOM}, from which {@link #findGroupOfBackup} recovers the group. */
    public static String formatBackupId(String groupName, long epoch, int randomSuffix) {
        return "%s.e%d-%08x".formatted(groupName, epoch, randomSuffix);
    }

    public static boolean isBackupId(String text) {
        return BACKUP_ID.matcher(text).matches();
    }

    /** Returns the ID under which a backup's fork is read and restored like a backup. */
    public static String formatForkId(String backupId) {
        return backupId + FORK_SUFFIX;
    }

    public static boolean isForkId(String backupId) {
        return backupId.endsWith(FORK_SUFFIX);
    }

    /** Returns the ID of the backup that retains a fork. Any other ID is unchanged. */
    public static String removeForkSuffix(String backupId) {
        return isForkId(backupId) ? backupId.substring(0, backupId.length() - FORK_SUFFIX.length()) : backupId;
    }

    /** Returns the NBD export name of a disk of a backup or a fork. */
    public static String formatBackupExport(String backupId, String diskName) {
        return (isForkId(backupId) ? "fork:" : "backup:") + removeForkSuffix(backupId) + "/" + diskName;
    }

    /** Returns the group name in {@code backupId}, or null if the ID is malformed. */
    public static @Nullable String findGroupOfBackup(String backupId) {
        String groupName = backupId.substring(0, Math.max(0, backupId.lastIndexOf('.')));
        return isValidName(groupName) ? groupName : null;
    }
}
