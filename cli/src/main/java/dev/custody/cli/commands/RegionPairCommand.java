package dev.custody.cli.commands;

import dev.custody.api.model.RegionView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionReplacement;
import dev.custody.cli.client.WitnessSetup;
import dev.custody.model.Addresses;
import dev.custody.model.WitnessStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "pair", description = "Pair the regions of the client configuration. Safe to repeat.")
final class RegionPairCommand extends ClusterCommand {
    private static final String NO_WITNESS = "none";

    /** Covers a failed connection attempt, and the witness's exchange with both regions. */
    private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(20);

    @Mixin
    private ChangeOptions changeOptions;

    @Option(names = "--replace", description = "Adopt an empty region in place of a lost one of the same name.")
    private boolean replace;

    @Option(names = "--witness", paramLabel = "HOST:PORT", description = "Add or replace the witness; none removes it.")
    private @Nullable String witnessAddress;

    @Override
    boolean repairsPairing() {
        return replace;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        if (witnessAddress != null && !witnessAddress.equals(NO_WITNESS) && !Addresses.isValidAddress(witnessAddress)) {
            throw new CommandException(
                    ExitCode.USAGE, "--witness=%s is invalid, expected HOST:PORT or none".formatted(witnessAddress));
        }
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
        Map<String, WitnessStatus> witness = updateWitness(new WitnessSetup(cluster), regions);
        output.printResult(
                Map.of("regions", regions, "witness", witness),
                () -> formatRows(regions) + WitnessReport.formatLines(witness));
        return ExitCode.DONE;
    }

    private Map<String, WitnessStatus> updateWitness(WitnessSetup setup, List<RegionView> regions) {
        String address = NO_WITNESS.equals(witnessAddress) ? null : witnessAddress;
        try {
            if (witnessAddress == null && !changeOptions.dryRun) {
                setup.completeChange();
            } else if (witnessAddress != null && regions.stream().allMatch(region -> region.peerRegion() != null)) {
                setup.changeWitness(_ -> address, changeOptions.dryRun);
            }
        } catch (ApiException exception) {
            throw CommandException.convertRefusal(exception);
        }
        if (address == null || changeOptions.dryRun || changeOptions.noWait) {
            return setup.readStatuses();
        }
        Map<String, WitnessStatus> statuses = setup.awaitLeases(getDeadline().limitTo(LEASE_TIMEOUT));
        if (!WitnessSetup.areLeased(statuses)) {
            reportIncomplete(
                    "the regions have stored the witness, but no group takes over automatically until both reach it");
        }
        return statuses;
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
