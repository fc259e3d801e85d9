package dev.custody.cli.commands;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.GroupSelection;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A command that runs a job on one backup. */
abstract class BackupJobCommand extends JobCommand {
    abstract String getBackupId();

    final JobRunner.Order createOrder(JobAction action, JobTarget target) {
        return createOrder(action, GroupSelection.selectNames(List.of(getGroupName())), false, target);
    }

    final String getGroupName() {
        String groupName = Names.findGroupOfBackup(Names.checkId("backup", getBackupId()));
        if (groupName == null) {
            throw new ApiException(
                    ApiError.Code.UNKNOWN_BACKUP,
                    "backup %s does not exist; see `custody backup list`".formatted(getBackupId()));
        }
        return groupName;
    }

    /** Returns the regions that hold the backup or a copy of it. */
    final List<ApiClient> findHolders(ClusterClient cluster) {
        return reportFailures(
                        cluster.findInRegions("backup " + getBackupId(), region -> region.findBackup(getBackupId())))
                .responses()
                .keySet()
                .stream()
                .map(cluster::getRegion)
                .toList();
    }

    /** A repeated request goes where it went before, even if the backup has been deleted or copied since. */
    final ApiClient chooseRegion(ClusterClient cluster, Supplier<ApiClient> chooseForNewRequest) {
        return findRegionOfRequest(cluster).orElseGet(chooseForNewRequest);
    }

    final Optional<ApiClient> findRegionOfRequest(ClusterClient cluster) {
        return listRegions(
                        cluster,
                        region -> region.findJob(changeOptions.getRequestId()).isPresent())
                .stream()
                .findFirst();
    }

    /** Returns the regions that answer, and for which {@code query} is true. */
    static List<ApiClient> listRegions(ClusterClient cluster, Predicate<ApiClient> query) {
        return cluster.queryRegions(query::test).responses().entrySet().stream()
                .filter(Map.Entry::getValue)
                .map(entry -> cluster.getRegion(entry.getKey()))
                .toList();
    }
}
