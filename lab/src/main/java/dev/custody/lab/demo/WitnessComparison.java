package dev.custody.lab.demo;

import static dev.custody.lab.local.LocalCluster.SOUTH;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;

/** The script of {@code demo --witness}: the same cut of the link, first with a witness and then without one. */
final class WitnessComparison {
    private static final List<String> GROUP_NAMES = List.of("air-freight", "road-freight", "sea-freight");

    /** Outlasts the period of 10 s, and the 12.5 s after which the witness would revoke a silent region. */
    private static final Duration CUT_DURATION = Duration.ofSeconds(20);

    /** A standby hears that its group is protected a moment after the active side. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(6);

    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** The groups that south has taken over during each cut. */
    record Report(int groupCount, int takeoverCountWithWitness, int takeoverCountWithoutWitness) {
        String formatText() {
            return "The cut split %d of %d groups with the witness, and %d without it."
                    .formatted(takeoverCountWithWitness, groupCount, takeoverCountWithoutWitness);
        }

        int getExitCode() {
            return takeoverCountWithWitness == 0 ? ExitCode.DONE : ExitCode.ERROR;
        }
    }

    private final StepPrinter printer;
    private final LocalCluster cluster;
    private final CommandRunner commands;

    WitnessComparison(StepPrinter printer, LocalCluster cluster) {
        this.printer = printer;
        this.cluster = cluster;
        commands = new CommandRunner(printer, cluster.getLayout());
    }

    Report runComparison() throws IOException {
        printer.printStep("Add a witness, and create 3 groups in north with auto_takeover: 10s");
        commands.showCommand("local up --witness --dir $DIR");
        var groupFile = new StringBuilder("groups:\n");
        GROUP_NAMES.forEach(name -> groupFile.append(
                "  - {name: %s, active_region: north, auto_takeover: 10s, servers: [{name: entry, disks: [{name: orders, size: 64GiB}]}]}\n"
                        .formatted(name)));
        Files.writeString(cluster.getLayout().directory().resolve("groups.yaml"), groupFile);
        commands.showCommand("group apply -f $DIR/groups.yaml");

        printer.printStep("Cut the link. The witness still hears north, so south does not take over");
        cutLink();
        int countWithWitness = countTakeovers();
        commands.showCommand("status");
        commands.showCommand("local link heal --dir $DIR");

        printer.printStep("Remove the witness, and cut the link again. South cannot tell that from a lost region");
        commands.showCommand("region pair --witness none");
        cutLink();
        if (!Polling.waitUntil(TIMEOUT, Duration.ofSeconds(1), () -> countTakeovers() == GROUP_NAMES.size())) {
            throw new CommandException(ExitCode.INCOMPLETE, "timed out waiting until south takes over");
        }
        commands.showCommand("group list");
        return new Report(GROUP_NAMES.size(), countWithWitness, countTakeovers());
    }

    private void cutLink() throws IOException {
        commands.showCommand("group wait --all --for protected --timeout 2m");
        Polling.sleepFor(SETTLING_TIME);
        commands.showCommand("local link cut --dir $DIR");
        printer.printLine("Waiting for %d s ...".formatted(CUT_DURATION.toSeconds()));
        Polling.sleepFor(CUT_DURATION);
    }

    private int countTakeovers() throws IOException {
        int takeoverCount = 0;
        for (JsonNode group : commands.readJson("group list").required("groups")) {
            takeoverCount += group.at("/regions/" + SOUTH + "/state").asText().equals("active") ? 1 : 0;
        }
        return takeoverCount;
    }
}
