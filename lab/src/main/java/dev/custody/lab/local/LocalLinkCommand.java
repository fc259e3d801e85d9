package dev.custody.lab.local;

import dev.custody.cli.Output;
import dev.custody.cli.Table;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.link.LinkStatus;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code custody local link}. Each subcommand prints the link's status. */
@Command(name = "link", description = "Cut, heal, configure or inspect the link between the regions.")
final class LocalLinkCommand {
    @Command(name = "cut", description = "Stop all traffic silently: no connection is closed or refused.")
    void cutLink(@Mixin DirectoryOption directoryOption, @Mixin Output output) throws IOException {
        printStatus(directoryOption.openCluster().connectLink().cutLink(), output);
    }

    @Command(name = "heal", description = "End a cut.")
    void healLink(@Mixin DirectoryOption directoryOption, @Mixin Output output) throws IOException {
        printStatus(directoryOption.openCluster().connectLink().healLink(), output);
    }

    @Command(name = "set", description = "Change the round-trip time, the rate, or both.")
    void updateSettings(@Mixin DirectoryOption directoryOption, @Mixin LinkOptions linkOptions, @Mixin Output output)
            throws IOException {
        LocalCluster cluster = directoryOption.openCluster();
        LinkSettings settings =
                linkOptions.applyTo(cluster.connectLink().getStatus().toSettings());
        if (linkOptions.hasRate()) {
            // A drop stays hidden from the nodes, as on a real link that degrades.
            NodeLinkRates.updateRates(cluster, nodeRate -> Math.max(nodeRate, settings.rateBitsPerSecond()));
        }
        printStatus(cluster.updateLinkSettings(settings), output);
    }

    @Command(name = "stats", description = "Show the bytes that have crossed the link in each direction.")
    void showStatus(@Mixin DirectoryOption directoryOption, @Mixin Output output) throws IOException {
        printStatus(directoryOption.openCluster().connectLink().getStatus(), output);
    }

    private static void printStatus(LinkStatus status, Output output) {
        output.printResult(
                status,
                () -> new Table()
                        .addRow("cut", status.cut())
                        .addRow("rtt_millis", status.rttMillis())
                        .addRow("rate_bits_per_second", status.rateBitsPerSecond())
                        .addRow("north_to_south_bytes", status.northToSouthBytes())
                        .addRow("south_to_north_bytes", status.southToNorthBytes())
                        .formatRows());
    }
}
