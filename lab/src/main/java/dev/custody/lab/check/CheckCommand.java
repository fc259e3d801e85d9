package dev.custody.lab.check;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.client.ClusterClient;
import dev.custody.lab.check.faults.FaultSchedule;
import dev.custody.lab.check.faults.NetworkPartition;
import dev.custody.lab.check.faults.RpoAudits;
import dev.custody.lab.check.faults.WitnessAudits;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.check.history.HistoryFile;
import dev.custody.lab.check.recording.Workload;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.Polling;
import dev.custody.lab.local.ScopedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody check}. Each subcommand ends by checking the history, and exits with 1 if it violates a promise. */
@Command(name = "check", description = "Record what clients see while nodes fail, and test it against the promises.")
final class CheckCommand {
    /** Slower than the writers, so that takeovers and faults often find a delta half transferred. The rate grows with the disks. */
    private static final LinkSettings LINK = new LinkSettings(40, 32_000_000);

    /** Peer branches use only the link time that mirroring leaves. */
    private static final int BRANCH_LINK_RATE_FACTOR = 3;

    @Command(name = "run", description = "Start a local cluster, and record a history under seeded faults.")
    int runWithFaults(
            @Mixin WorkloadOptions workload,
            @Option(
                            names = "--faults",
                            paramLabel = "KIND",
                            split = ",",
                            defaultValue = "kill,pause,wipe,rollback,region_kill",
                            description =
                                    "Node faults, each injected once per mention. Default: ${DEFAULT-VALUE}. Also: isolate, pair_cut, unlink, wrong_mtu, slow_disk, interrupted_repair, late_return, failing_disk.")
                    List<FaultKind> faults,
            @Option(names = "--nodes", paramLabel = "COUNT", defaultValue = "3", description = "Nodes per region.")
                    int nodeCount,
            @Option(names = "--tls", description = "Use TLS on every port.") boolean tls,
            @Option(
                            names = "--audit-rpo",
                            description =
                                    "Instead of random custody changes and cuts: collapse the link during each fault, then cut it and take over.")
                    boolean auditsRpo,
            @Option(
                            names = "--witness",
                            description =
                                    "Instead of random custody changes and cuts: add a witness, cut the link during each fault, then isolate a region.")
                    boolean usesWitness,
            @Mixin Output output)
            throws IOException {
        if (faults.contains(FaultKind.LINK_CUT)) {
            throw new IllegalArgumentException("faults: link_cut is not a node fault; every run cuts the link");
        }
        if (faults.contains(FaultKind.WITNESS_CUT)) {
            throw new IllegalArgumentException("faults: witness_cut is not a node fault; pass --witness");
        }
        if (usesWitness && (auditsRpo || workload.usesAllOperations)) {
            throw new IllegalArgumentException(
                    "--witness has its own schedule, so it excludes --audit-rpo and --operations");
        }
        workload.usesWitness = usesWitness;
        if (faults.contains(FaultKind.LATE_RETURN) && nodeCount <= ClusterOptions.MIN_NODE_COUNT) {
            throw new IllegalArgumentException("faults: late_return needs --nodes=4 or more");
        }
        if (auditsRpo && workload.usesAllOperations) {
            throw new IllegalArgumentException("--audit-rpo has no random operator, so it excludes --operations");
        }
        if (faults.stream().anyMatch(FaultKind::isPartition)) {
            NetworkPartition.checkNamespace();
        }
        HistoryFile history = workload.createHistory(true);
        long rateFactor = workload.diskBytes
                / Workload.MIN_DISK_BYTES
                * (workload.usesBranchOperations ? BRANCH_LINK_RATE_FACTOR : 1);
        var link = new LinkSettings(LINK.rttMillis(), LINK.rateBitsPerSecond() * rateFactor);
        var options = new ClusterOptions(nodeCount, link, Map.of()).withTls(tls);
        try (history;
                ScopedCluster scope = ScopedCluster.start(null, options)) {
            LocalCluster cluster = scope.getCluster();
            var schedule = new FaultSchedule(cluster, history, workload.seed, output::printProgress);
            if (faults.contains(FaultKind.LATE_RETURN)) {
                schedule.shortenRepairDelay();
            }
            var recorder = workload.createRecorder(cluster.createClient(), history);
            if (usesWitness) {
                cluster.getWitness().addWitness();
                var audits = new WitnessAudits(cluster, history, schedule, new Random(workload.seed));
                recorder.recordDrills(drill -> audits.auditWithEachFault(faults, drill));
            } else if (auditsRpo) {
                var audits = new RpoAudits(cluster.connectLink(), schedule, workload.usesStrictRpo);
                recorder.recordDrills(drill -> audits.auditAfterEachFault(faults, drill));
            } else {
                recorder.recordHistory(() -> schedule.injectFaults(faults, workload.usesAllOperations));
            }
            history.close();
            int exitCode = verifyHistory(workload.historyFile, output);
            if (exitCode != ExitCode.DONE) {
                output.printProgress("the nodes' logs are in " + scope.keepLogs());
            }
            return exitCode;
        }
    }

    @Command(name = "record", description = "Record a history on an existing cluster. Its groups stay afterwards.")
    int recordHistory(
            @Mixin WorkloadOptions workload,
            @Option(names = "--config", paramLabel = "FILE", required = true, description = "The client configuration.")
                    Path configurationFile,
            @Option(
                            names = "--duration",
                            paramLabel = "DURATION",
                            defaultValue = "2m",
                            description = "How long the workload runs. Default: ${DEFAULT-VALUE}.")
                    Duration duration,
            @Mixin Output output)
            throws IOException {
        ClusterClient client = ClusterClient.createFromFile(configurationFile);
        try (HistoryFile history = workload.createHistory(false)) {
            workload.createRecorder(client, history).recordHistory(() -> {
                output.printProgress("the workload has started");
                Polling.sleepFor(duration);
                output.printProgress("the workload is ending; all nodes and the link must now be up");
            });
        }
        return verifyHistory(workload.historyFile, output);
    }

    @Command(name = "verify", description = "Test a recorded history against the promises.")
    int verifyHistory(
            @Parameters(paramLabel = "FILE", description = "The history.") Path historyFile, @Mixin Output output)
            throws IOException {
        CheckReport report = CheckReport.checkHistory(HistoryFile.readEvents(historyFile));
        output.printResult(report, report::formatText);
        return report.violations().isEmpty() ? ExitCode.DONE : ExitCode.ERROR;
    }
}
