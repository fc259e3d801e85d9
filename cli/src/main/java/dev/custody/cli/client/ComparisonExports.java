package dev.custody.cli.client;

import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobView;
import dev.custody.model.CustodyState;
import dev.custody.model.DiskSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.security.NbdUrls;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The read-only NBD exports of a three-way comparison: a backup, its fork, and a snapshot of the survivor. The snapshots are
 * recovery points, which {@link #close} deletes.
 */
public final class ComparisonExports implements AutoCloseable {
    /** Ends the snapshots of a client that is killed. */
    private static final Duration SNAPSHOT_RETENTION = Duration.ofHours(24);

    private final ClusterClient cluster;
    private final Deadline deadline;
    private final Consumer<String> warningListener;
    private final String requestId = "backup-run-" + UUID.randomUUID();
    private final Map<String, List<String>> activeRegionsByGroup = new HashMap<>();
    private final Map<String, JobView.Result> snapshotResultsByGroup = new HashMap<>();
    private final List<ApiClient> snapshotRegions = new ArrayList<>();

    public ComparisonExports(ClusterClient cluster, Deadline deadline, Consumer<String> warningListener) {
        this.cluster = cluster;
        this.deadline = deadline;
        this.warningListener = warningListener;
    }

    /** Takes a snapshot of each group that is active in exactly one of the regions that answer. */
    public void createSurvivorSnapshots(Set<String> groupNames) {
        if (groupNames.isEmpty()) {
            return;
        }
        GroupSelection selection = GroupSelection.selectNames(List.copyOf(groupNames));
        cluster.queryRegions(region -> region.queryGroups(selection))
                .responses()
                .forEach((regionName, list) -> list.groups().stream()
                        .filter(group ->
                                group.status() != null && group.status().state() == CustodyState.ACTIVE)
                        .forEach(group -> activeRegionsByGroup
                                .computeIfAbsent(group.name(), _ -> new ArrayList<>())
                                .add(regionName)));
        for (ApiClient region : cluster.listRegions()) {
            List<String> activeNames = groupNames.stream()
                    .filter(name -> List.of(region.getRegionName()).equals(activeRegionsByGroup.get(name)))
                    .toList();
            if (!activeNames.isEmpty()) {
                snapshotRegions.add(region);
                var order = new JobRunner.Order(
                        requestId,
                        JobAction.CREATE_BACKUP,
                        GroupSelection.selectNames(activeNames),
                        false,
                        false,
                        JobTarget.describeRecoveryPoint(SNAPSHOT_RETENTION, true));
                runJob(region, order).forEach(result -> snapshotResultsByGroup.put(result.group(), result));
            }
        }
    }

    /** Returns the variables for {@code backup}. The URL of a disk that one of the three lacks is empty. Thread-safe. */
    public Map<String, String> buildEnvironment(BackupView backup) throws IOException {
        if (backup.groupDeleted()) {
            throw new IOException(
                    "group %s has been deleted since backup %s, so it has no survivor. Next: custody backup export %2$s, with and without --fork"
                            .formatted(backup.group(), backup.id()));
        }
        var retrier = new OutageRetrier(deadline, warningListener);
        BackupView fork = retrier.retryRequest(() -> BackupInspector.getFork(cluster, backup));
        Map<String, BackupView> sourcesByRole =
                Map.of("FORK", fork, "BACKUP", backup, "SURVIVOR", getSurvivorSnapshot(backup.group(), retrier));
        List<String> diskNames = BackupInspector.listDisksOfBoth(backup, fork).stream()
                .map(DiskSpec::name)
                .toList();
        Map<String, String> environment = new HashMap<>(Map.of(
                "CUSTODY_GROUP",
                backup.group(),
                "CUSTODY_BACKUP_ID",
                backup.id(),
                "CUSTODY_DISK_COUNT",
                String.valueOf(diskNames.size())));
        sourcesByRole.forEach((role, source) -> {
            URI gateway = retrier.retryRequest(() -> cluster.getRegion(source.storedIn())
                    .chooseGateway(source.id().hashCode()));
            Set<String> sourceDiskNames = Set.copyOf(listDiskNames(source));
            for (int index = 0; index < diskNames.size(); index++) {
                String diskName = diskNames.get(index);
                String prefix = "CUSTODY_DISK_" + index + "_";
                environment.put(prefix + "NAME", diskName);
                environment.put(
                        prefix + role + "_URL",
                        sourceDiskNames.contains(diskName)
                                ? NbdUrls.formatExportUrl(gateway, Names.formatBackupExport(source.id(), diskName))
                                : "");
            }
        });
        return environment;
    }

    @Override
    public void close() {
        var snapshots = new BackupSelection(Set.of(), requestId, Map.of(), false);
        var order = new JobRunner.Order(
                        requestId + "-delete",
                        JobAction.DELETE_BACKUP,
                        snapshots.selectGroups(),
                        false,
                        false,
                        JobTarget.NONE)
                .withBackups(snapshots);
        for (ApiClient region : snapshotRegions) {
            String warning =
                    "snapshots of the survivors may remain in %s for %d hours; to delete them now, run custody backup delete --created-by %s"
                            .formatted(region.getRegionName(), SNAPSHOT_RETENTION.toHours(), requestId);
            try {
                if (runJob(region, order).stream().anyMatch(result -> result.outcome() != Outcome.DONE)) {
                    warningListener.accept(warning);
                }
            } catch (ApiException | IncompleteException _) {
                warningListener.accept(warning);
            }
        }
    }

    private BackupView getSurvivorSnapshot(String groupName, OutageRetrier retrier) throws IOException {
        List<String> regionNames = activeRegionsByGroup.getOrDefault(groupName, List.of());
        JobView.Result result = snapshotResultsByGroup.get(groupName);
        if (result == null) {
            throw new IOException("group %1$s is active in %2$s, so it has no survivor. Next: custody group show %1$s"
                    .formatted(groupName, regionNames.size() > 1 ? "both regions" : "no region that answers"));
        }
        String snapshotId = result.backupId();
        if (snapshotId == null) {
            throw new IOException("no snapshot of the survivor was taken: " + result.message());
        }
        return retrier.retryRequest(
                        () -> cluster.getRegion(regionNames.getFirst()).findBackup(snapshotId))
                .orElseThrow(() ->
                        new IOException("the survivor's snapshot %s has expired or was deleted; repeat the command"
                                .formatted(snapshotId)));
    }

    private List<JobView.Result> runJob(ApiClient region, JobRunner.Order order) {
        var runner = new JobRunner(region, deadline, warningListener);
        return runner.awaitJob(runner.submitJob(order), _ -> {}).results();
    }

    private static List<String> listDiskNames(BackupView backup) {
        return backup.spec().listDisks().stream().map(DiskSpec::name).toList();
    }
}
