package dev.custody.lab.bench.storm;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.client.ClusterClient;
import dev.custody.lab.bench.storm.workload.Partition;
import dev.custody.lab.bench.storm.workload.StormParameters;
import dev.custody.lab.bench.storm.workload.WorkloadGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import picocli.CommandLine.Option;

/** Runs one {@link Phase} of a storm on an existing deployment. It learns the link's state from the API. */
final class DeploymentStorm {
    static final class Options {
        @Option(
                names = "--config",
                paramLabel = "FILE",
                required = true,
                description = "The client configuration of a deployment with the regions north and south.")
        private Path configurationFile;

        @Option(
                names = "--phase",
                paramLabel = "NAME",
                required = true,
                description = "The phase to run there: ${COMPLETION-CANDIDATES}.")
        private Phase phase;

        @Option(
                names = "--partition-index",
                paramLabel = "INDEX",
                defaultValue = "0",
                description = "This load host, from 0.")
        private int partitionIndex;

        @Option(names = "--partition-count", paramLabel = "COUNT", defaultValue = "1", description = "Load hosts.")
        private int partitionCount;
    }

    private final WorkloadGenerator generator;
    private final StormParameters parameters;
    private final Phase phase;
    private final Partition partition;
    private final StormCluster cluster;
    private final PhaseFiles files;
    private final Output output;
    private final PhaseTimer timer;

    DeploymentStorm(WorkloadGenerator generator, Options options, Path directory, Duration timeout, Output output)
            throws IOException {
        this.generator = generator;
        this.parameters = generator.getParameters();
        this.phase = options.phase;
        this.partition = new Partition(options.partitionIndex, options.partitionCount);
        this.cluster = new StormCluster(
                ClusterClient.createFromFile(options.configurationFile), timeout, output::printWarning);
        this.files = new PhaseFiles(directory, parameters);
        this.output = output;
        this.timer = new PhaseTimer(output::printProgress);
    }

    /** Returns the exit code. */
    int runPhase() throws IOException {
        switch (phase) {
            case CREATE -> cluster.createGroups(parameters, timer);
            case LOAD -> loadGroups();
            case SPLIT -> splitGroups();
            case SERVE -> runServers();
            case RESYNC -> timeResync();
            case VERIFY -> verifyGroups();
            case REPORT -> {
                return evaluateStorm().printReport(output);
            }
        }
        output.printResult(
                Map.of("phase", phase, "phase_seconds", timer.getPhaseSeconds()),
                () -> "The phase " + phase + " is done.");
        return ExitCode.DONE;
    }

    private void loadGroups() throws IOException {
        try (LoadHost host = createHost()) {
            host.loadMirroredData();
            files.writeResult(phase, partition, timer, host.measureReferenceLatencies());
        }
    }

    private void splitGroups() throws IOException {
        try (LoadHost host = createHost()) {
            awaitCut();
            host.splitGroups();
        }
    }

    private void runServers() throws IOException {
        try (LoadHost host = createHost()) {
            awaitCut();
            host.startUnsplitServers();
            host.startSplitServers();
            awaitHeal();
            host.startLoserServers();
            awaitCut();
            files.writeResult(phase, partition, timer, host.stopServers());
        }
    }

    private void timeResync() throws IOException {
        awaitCut();
        awaitHeal();
        TimedResync resync =
                TimedResync.runResync(cluster, parameters, StormClock.readNanos(), TimedResync.Listener.NONE, timer);
        files.writeResult(phase, Partition.ALL, timer, resync);
    }

    private void verifyGroups() throws IOException {
        ServerLogs logs = files.readResult(Phase.SERVE, partition, ServerLogs.class);
        try (LoadHost host = createHost()) {
            files.writeResult(phase, partition, timer, host.verifyGroups(logs));
        }
    }

    private StormReport evaluateStorm() throws IOException {
        var record = new StormRecord(
                files.readPartitions(Phase.LOAD, partition.count(), double[].class).stream()
                        .flatMapToDouble(Arrays::stream)
                        .toArray(),
                files.readResult(Phase.RESYNC, Partition.ALL, TimedResync.class),
                ServerLogs.mergePartitions(files.readPartitions(Phase.SERVE, partition.count(), ServerLogs.class)),
                Verification.mergePartitions(files.readPartitions(Phase.VERIFY, partition.count(), Verification.class)),
                null);
        return StormReport.evaluateStorm(generator, record, files.getLongestPhaseSeconds());
    }

    private void awaitCut() throws IOException {
        output.printProgress("waiting for the link to be cut");
        cluster.awaitLink(parameters, false);
        timer.finishPhase("await_cut");
    }

    private void awaitHeal() throws IOException {
        files.markReady(phase, partition);
        output.printProgress("waiting for the link to be healed");
        cluster.awaitLink(parameters, true);
        timer.finishPhase("await_heal");
    }

    private LoadHost createHost() {
        return new LoadHost(cluster, generator, partition, timer);
    }
}
