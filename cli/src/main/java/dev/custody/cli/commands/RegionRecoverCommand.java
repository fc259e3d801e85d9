package dev.custody.cli.commands;

import dev.custody.api.model.RegionRecoveryView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MaintenanceClient;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = "Let a region's ZooKeeper form a quorum without members that are permanently lost.")
final class RegionRecoverCommand extends MaintenanceCommand {
    @Option(names = "--region", required = true, paramLabel = "REGION", description = "The region without a quorum.")
    private String regionName;

    @Option(
            names = "--nodes",
            split = ",",
            paramLabel = "NODE",
            description = "The region's nodes, if the recovered configuration lacks any. Groups wait for them too.")
    private List<String> statedNodes = new ArrayList<>();

    @Override
    ApiClient selectRegion(ClusterClient cluster) {
        return cluster.getRegion(regionName);
    }

    @Override
    int runMaintenance(MaintenanceClient client) {
        RegionRecoveryView plan = client.recoverRegion(List.of(), statedNodes, null, true);
        if (changeOptions.dryRun) {
            output.printResult(plan, () -> markDryRun(plan.message()));
            return ExitCode.DONE;
        }
        confirmChange(plan.message(), "Recover region %s?".formatted(regionName));
        RegionRecoveryView result = client.recoverRegion(plan.lostMembers(), statedNodes, plan.message(), false);
        if (!changeOptions.noWait) {
            client.awaitQuorum();
        }
        output.printResult(
                result,
                () ->
                        "region %s %s. Its groups resume once every storage node has answered, or after `custody group recover`; see `custody status`"
                                .formatted(regionName, changeOptions.noWait ? "is recovering" : "has a quorum"));
        return ExitCode.DONE;
    }
}
