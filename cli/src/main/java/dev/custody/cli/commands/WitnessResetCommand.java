package dev.custody.cli.commands;

import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.model.WitnessStatus;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "reset", description = "Let a restarted witness serve one region while the other is down.")
final class WitnessResetCommand extends ClusterCommand {
    @Option(names = "--region", required = true, paramLabel = "REGION", description = "The region that is running.")
    private String regionName;

    @Mixin
    private ChangeOptions changeOptions;

    @Override
    int runCommand(ClusterClient cluster) {
        ApiClient region = cluster.getRegion(regionName);
        try {
            boolean isNeeded = region.resetWitness(true).state() == WitnessStatus.State.AWAITING_PEER;
            if (isNeeded) {
                output.printWarning(
                        "the witness will trust region %s alone. If its peer is running and has taken over, both will acknowledge writes"
                                .formatted(regionName));
            }
            boolean resets = isNeeded && !changeOptions.dryRun;
            if (resets) {
                if (!changeOptions.confirmed) {
                    askForConfirmation("Is the peer of region %s down?".formatted(regionName));
                }
                region.resetWitness(false);
            }
            String text = resets ? "the witness now serves region %s" : "dry run: the witness would serve region %s";
            output.printResult(
                    Map.of("region", regionName, "reset", resets),
                    () -> (isNeeded ? text : "the witness already serves region %s").formatted(regionName));
            return ExitCode.DONE;
        } catch (ApiException exception) {
            throw CommandException.convertRefusal(exception);
        }
    }
}
