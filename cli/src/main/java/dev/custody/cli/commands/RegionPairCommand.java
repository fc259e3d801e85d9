package dev.custody.cli.commands;

import dev.custody.api.model.RegionView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionReplacement;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "pair", description = "Pair the regions of the client configuration. Safe to repeat.")
final class RegionPairCommand extends ClusterCommand {
    @Mixin
    private ChangeOptions changeOptions;

    @Option(names = "--replace", description = "Adopt an empty region in place of a lost one of the same name.")
    private boolean replace;

    @Override
    boolean repairsPairing() {
        return replace;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        RegionReplacement replacement = replace ? RegionReplacement.planReplacement(cluster) : null;
        if (replacement != null) {
            output.printWarning(replacement.describeRisk());
            if (!changeOptions.dryRun) {
                if (!changeOptions.confirmed) {
                    askForConfirmation(
                            "Replace region " + replacement.replacement().name() + "?");
                }
                replacement.replacePeer(cluster);
            }
        }
        if (changeOptions.dryRun) {
            output.printProgress("dry run: showing the current pairing");
        }
        List<RegionView> regions = changeOptions.dryRun ? cluster.describeRegions() : cluster.pairRegions();
        if (changeOptions.dryRun && replacement == null) {
            checkPairable(regions);
        }
        output.printResult(Map.of("regions", regions), () -> formatRows(regions));
        return ExitCode.DONE;
    }

    /** Predicts the refusal of a region that has another peer. */
    private static void checkPairable(List<RegionView> regions) {
        for (RegionView region : regions) {
            if (region.peerRegionId() != null
                    && regions.stream().noneMatch(other -> other.regionId().equals(region.peerRegionId()))) {
                throw new CommandException(
                        "region %s is already paired with %s (id=%s), which is not the one in the client configuration; to adopt an empty replacement, pass --replace"
                                .formatted(region.name(), region.peerRegion(), region.peerRegionId()));
            }
        }
    }

    private static String formatRows(List<RegionView> regions) {
        Table table = new Table("REGION", "PEER", "EPOCHS", "ID");
        for (RegionView region : regions) {
            Boolean issuesOddEpochs = region.issuesOddEpochs();
            table.addRow(
                    region.name(),
                    region.peerRegion(),
                    issuesOddEpochs == null ? null : issuesOddEpochs ? "odd" : "even",
                    region.regionId());
        }
        return table.formatRows();
    }
}
