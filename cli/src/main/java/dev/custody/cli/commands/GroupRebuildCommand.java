package dev.custody.cli.commands;

import dev.custody.api.model.RebuildView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MaintenanceClient;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rebuild",
        description = "Replace replicas that `group verify` found to be wrong with copies of another.")
final class GroupRebuildCommand extends MaintenanceCommand {
    @Parameters(paramLabel = "GROUP", description = "The group's name.")
    private String groupName;

    @Option(names = "--region", required = true, paramLabel = "REGION", description = "The region of the nodes.")
    private String regionName;

    @Option(
            names = "--node",
            required = true,
            split = ",",
            paramLabel = "NODE",
            description = "A node with a wrong replica. Name all of the region's at once.")
    private List<String> nodeNames;

    @Override
    ApiClient selectRegion(ClusterClient cluster) {
        return cluster.getRegion(regionName);
    }

    @Override
    int runMaintenance(MaintenanceClient client) {
        RebuildView plan = client.rebuildReplicas(groupName, nodeNames, true);
        if (!changeOptions.dryRun) {
            confirmChange(formatPlan(plan), "Replace these replicas in region %s?".formatted(regionName));
        }
        RebuildView view = changeOptions.dryRun ? plan : client.rebuildReplicas(groupName, nodeNames, false);
        output.printResult(
                view,
                () -> view.dryRun()
                        ? markDryRun(formatPlan(view))
                        : "%s: the rebuild has started; once `custody group show %s` lists all replicas as in sync, run `custody group verify %s`"
                                .formatted(groupName, groupName, groupName));
        return ExitCode.DONE;
    }

    private static String formatPlan(RebuildView plan) {
        return "%s: the data on %s will be replaced by a copy from %s%s"
                .formatted(
                        plan.group(),
                        String.join(" and ", plan.nodes()),
                        String.join(" or ", plan.sourceNodes()),
                        plan.sourceNodes().size() == 1 ? "; writes wait until the first copy is complete" : "");
    }
}
