package dev.custody.cli.commands;

import dev.custody.api.model.GroupView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Interruptible;
import dev.custody.cli.Table;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "drill",
        description = "Rehearse a takeover on a writable clone, while mirroring continues.",
        subcommands = {DrillCommands.Start.class, DrillCommands.ListDrills.class, DrillCommands.Stop.class})
final class DrillCommands implements Interruptible {
    @Command(name = "start", description = "Clone each group's standby snapshot as the group GROUP.drill.")
    static final class Start extends RoleJobCommand {
        @Option(
                names = "--start-servers",
                description = "Also start the group's managed servers, on the clone's disks.")
        private boolean startServers;

        @Option(names = "--force", description = "Start although a client of an earlier drill could write stale data.")
        private boolean force;

        @Option(
                names = "--at",
                paramLabel = "TIME",
                converter = PointTimeConverter.class,
                description = PointTimeConverter.DESCRIPTION)
        private JobTarget.@Nullable PointTime at;

        @Override
        boolean isForced() {
            return force;
        }

        @Override
        int runCommand(ClusterClient cluster) {
            return runInBothRegions(
                    cluster,
                    JobAction.START_DRILL,
                    new JobTarget(null, null, startServers).withPointTime(at),
                    "standby",
                    null);
        }
    }

    @Command(name = "stop", description = "Stop the groups' drills, and discard what was written to them.")
    static final class Stop extends RoleJobCommand {
        @Override
        int runCommand(ClusterClient cluster) {
            return runInBothRegions(
                    cluster, JobAction.STOP_DRILL, JobTarget.NONE, "running drill", "Discard everything written to");
        }
    }

    @Command(name = "list", description = "List the running drills.")
    static final class ListDrills extends ClusterCommand {
        /** {@code writtenBytes} is null if the drill's primary did not answer. */
        record Drill(String name, String region, @Nullable Long writtenBytes, List<String> runningServers) {}

        @Override
        boolean acceptsPartialAnswers() {
            return true;
        }

        @Override
        int runCommand(ClusterClient cluster) {
            List<Drill> drills =
                    reportFailures(cluster.queryRegions(ApiClient::listDrills)).responses().values().stream()
                            .flatMap(list -> list.groups().stream().map(view -> describeDrill(list.region(), view)))
                            .toList();
            Table table = new Table("DRILL", "REGION", "WRITTEN", "RUNNING SERVERS");
            drills.forEach(drill -> table.addRow(
                    drill.name(),
                    drill.region(),
                    Formats.formatBytes(drill.writtenBytes()),
                    Formats.formatList(drill.runningServers())));
            output.printResult(
                    Map.of("drills", drills), () -> drills.isEmpty() ? "No drill is running." : table.formatRows());
            return ExitCode.DONE;
        }

        private static Drill describeDrill(String regionName, GroupView view) {
            GroupView.Status status = view.status();
            return status == null
                    ? new Drill(view.name(), regionName, null, List.of())
                    : new Drill(view.name(), regionName, status.divergedBytes(), status.runningServers());
        }
    }
}
