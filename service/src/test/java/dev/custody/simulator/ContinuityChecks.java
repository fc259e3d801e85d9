package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Detail;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.Backup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Checks each attach at once. It applies only to a group that is never restored or deleted. */
final class ContinuityChecks implements ClientChecks {
    /** The first backup taken after {@code acknowledged} must hold it, and at most the {@code unanswered} writes more. */
    record ExpectedBackup(
            String backupId, Version acknowledged, List<Version> unanswered, boolean mayIncludePeerWrites) {}

    private final GroupOracle oracle;
    private final String regionName;
    private final List<ExpectedBackup> expectedBackups = new ArrayList<>();
    private int knownBackupCount;
    private long knownReleaseCount;
    private boolean hasAttached;

    ContinuityChecks(GroupOracle oracle, String regionName) {
        this.oracle = oracle;
        this.regionName = regionName;
    }

    List<ExpectedBackup> listExpectedBackups() {
        return expectedBackups;
    }

    /** Returns the check of the backup that the restore makes. The oracle releases the disks only from writes that it holds. */
    Consumer<byte[]> beginRestore(byte[] backupImage) {
        Version mirrored = oracle.getMirroredVersion();
        oracle.recordRestore(oracle.identifyImage(backupImage, "the restored backup"));
        return replacedImage -> {
            Version replaced = oracle.identifyImage(replacedImage, "the restore's backup");
            assertThat(replaced.includes(mirrored))
                    .as("the restore's backup holds %s, which lacks mirrored %s", replaced, mirrored)
                    .isTrue();
        };
    }

    @Override
    public Consumer<Version> beginAttach(Detail detail, Version acknowledged, List<Version> unanswered) {
        Version mirrored = oracle.getMirroredVersion();
        String evidence = oracle.getMirroredEvidence();
        return found -> {
            assertThat(found.includes(mirrored))
                    .as(
                            "%s in %s holds %s, but %s must be mirrored because of %s",
                            oracle.getGroupName(), regionName, found, mirrored, evidence)
                    .isTrue();
            checkOwnWrites(detail, found, acknowledged, unanswered);
        };
    }

    @Override
    public void recordMirrored(Status status, Version version, String evidence) {
        oracle.recordMirrored(version, evidence);
    }

    private void checkOwnWrites(Detail detail, Version found, Version acknowledged, List<Version> unanswered) {
        String context = "%s in %s at epoch %d holds %s"
                .formatted(oracle.getGroupName(), regionName, detail.status().epoch(), found);
        long releaseCount = detail.history().stream()
                .filter(event -> List.of("release", "failover").contains(event.action()))
                .count();
        boolean followsRelease = releaseCount > knownReleaseCount;
        List<Backup> backups = BackupCatalog.listOriginals(detail, regionName);
        if (backups.size() > knownBackupCount) {
            expectedBackups.add(new ExpectedBackup(
                    backups.get(knownBackupCount).id(), acknowledged, unanswered, followsRelease || !hasAttached));
        } else if (followsRelease || !hasAttached) {
            assertThat(found.includes(acknowledged))
                    .as("%s, which lacks acknowledged %s", context, acknowledged)
                    .isTrue();
        } else {
            assertThat(found.equals(acknowledged) || unanswered.contains(found))
                    .as("%s, expected acknowledged %s or one of %s", context, acknowledged, unanswered)
                    .isTrue();
        }
        knownBackupCount = backups.size();
        knownReleaseCount = releaseCount;
        hasAttached = true;
    }
}
