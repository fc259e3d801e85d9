package dev.custody.cli.commands;

import dev.custody.api.model.GroupRecoveryRequest;
import dev.custody.api.model.GroupRecoveryView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MaintenanceClient;
import dev.custody.model.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "recover", description = "Stop groups from waiting for nodes that are dead or have lost their disks.")
final class GroupRecoverCommand extends MaintenanceCommand {
    @Parameters(paramLabel = "GROUP", description = "The groups' names.")
    private List<String> groupNames = new ArrayList<>();

    @Option(names = "--all", description = "Every group that waits for one of the nodes.")
    private boolean allGroups;

    @Option(names = "--region", required = true, paramLabel = "REGION", description = "The region of the lost nodes.")
    private String regionName;

    @Option(
            names = "--lost",
            split = ",",
            paramLabel = "NODE",
            description = "A lost node. Only an unlisted group needs none.")
    private List<String> lostNodes = new ArrayList<>();

    @Option(
            names = "--accept-data-loss",
            description = "Continue even from fewer than two in-sync copies, and give up the lost nodes' copies.")
    private boolean acceptDataLoss;

    @Override
    ApiClient selectRegion(ClusterClient cluster) {
        return cluster.getRegion(regionName);
    }

    @Override
    int runMaintenance(MaintenanceClient client) {
        if (allGroups != groupNames.isEmpty()) {
            throw new CommandException(ExitCode.USAGE, "pass either group names or --all");
        } else if (allGroups && lostNodes.isEmpty()) {
            throw new CommandException(ExitCode.USAGE, "--all needs --lost");
        }
        GroupRecoveryView plan =
                client.recoverGroups(new GroupRecoveryRequest(groupNames, lostNodes, acceptDataLoss, null), true);
        boolean hasEffect = plan.allowsGroupCreation()
                || plan.results().stream().anyMatch(result -> result.outcome() == Outcome.DONE);
        if (changeOptions.dryRun || !hasEffect) {
            return printResults(
                    new GroupRecoveryView(changeOptions.dryRun, plan.results(), plan.allowsGroupCreation()));
        }
        confirmChange(formatResults(plan), "Recover these groups in region %s?".formatted(regionName));
        // The request covers only what was shown: no further group, and in each group no other loss of data.
        GroupRecoveryRequest confirmed = new GroupRecoveryRequest(
                plan.results().stream().map(GroupRecoveryView.Result::group).toList(),
                lostNodes,
                acceptDataLoss,
                plan.results().stream()
                        .filter(result -> result.outcome() == Outcome.DONE && result.risksDataLoss())
                        .collect(Collectors.toMap(GroupRecoveryView.Result::group, GroupRecoveryView.Result::message)));
        return printResults(client.recoverGroups(confirmed, false));
    }

    private int printResults(GroupRecoveryView view) {
        output.printResult(view, () -> formatResults(view));
        List<Outcome> outcomes =
                view.results().stream().map(GroupRecoveryView.Result::outcome).toList();
        if (outcomes.contains(Outcome.REFUSED)) {
            return ExitCode.REFUSED;
        }
        return outcomes.contains(Outcome.RUNNING) ? ExitCode.INCOMPLETE : ExitCode.DONE;
    }

    private String formatResults(GroupRecoveryView view) {
        if (view.allowsGroupCreation()) {
            return "region %s has no group, and %s new ones without %s, which may hold groups that its recovery lost"
                    .formatted(
                            regionName,
                            view.dryRun() ? "would create" : "now creates",
                            String.join(" and ", lostNodes));
        } else if (view.results().isEmpty()) {
            return "no selected group waits for " + String.join(" or ", lostNodes);
        }
        Table table = new Table("GROUP", "OUTCOME", "DETAIL");
        for (GroupRecoveryView.Result result : view.results()) {
            boolean planned = view.dryRun() && result.outcome() == Outcome.DONE;
            table.addRow(result.group(), planned ? "planned" : Formats.formatEnum(result.outcome()), result.message());
        }
        boolean risksDataLoss =
                view.results().stream().anyMatch(result -> result.outcome() == Outcome.DONE && result.risksDataLoss());
        return table.formatRows()
                + (risksDataLoss
                        ? "Unmanaged clients cannot write to a group that may have lost writes. After the recovery, stop them and run: custody attachment clear GROUPS --region "
                                + regionName
                        : "");
    }
}
