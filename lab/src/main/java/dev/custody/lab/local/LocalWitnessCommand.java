package dev.custody.lab.local;

import dev.custody.cli.Output;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody local witness}. */
@Command(name = "witness", description = "Cut or heal the paths to the witness, or kill or start it.")
final class LocalWitnessCommand {
    static final class RegionOption {
        @Option(names = "--region", paramLabel = "REGION", description = "Default: both regions.")
        private @Nullable String region;

        List<String> listRegions() {
            return region == null ? LocalCluster.REGIONS : List.of(region);
        }
    }

    @Command(name = "cut", description = "Stop a region's traffic with the witness silently.")
    void cutPaths(@Mixin DirectoryOption directoryOption, @Mixin RegionOption regions, @Mixin Output output)
            throws IOException {
        setCut(directoryOption.openCluster(), regions.listRegions(), true, output);
    }

    @Command(name = "heal", description = "End a cut.")
    void healPaths(@Mixin DirectoryOption directoryOption, @Mixin RegionOption regions, @Mixin Output output)
            throws IOException {
        setCut(directoryOption.openCluster(), regions.listRegions(), false, output);
    }

    @Command(name = "kill", description = "Send the witness SIGKILL.")
    void killWitness(@Mixin DirectoryOption directoryOption, @Mixin Output output) throws IOException {
        LocalCluster cluster = directoryOption.openCluster();
        cluster.getWitness().killProcess();
        output.printResult(cluster.readState(), () -> "killed the witness");
    }

    @Command(name = "start", description = "Start the witness unless it is running.")
    void startWitness(@Mixin DirectoryOption directoryOption, @Mixin Output output) throws IOException {
        LocalCluster cluster = directoryOption.openCluster();
        cluster.getWitness().startProcess();
        output.printResult(cluster.readState(), () -> "started the witness");
    }

    private static void setCut(LocalCluster cluster, List<String> regions, boolean isCut, Output output)
            throws IOException {
        for (String region : regions) {
            cluster.getWitness().setCut(region, isCut);
        }
        output.printResult(
                Map.of("regions", regions, "cut", isCut),
                () -> "%s the path to the witness from %s"
                        .formatted(isCut ? "cut" : "healed", String.join(" and ", regions)));
    }
}
