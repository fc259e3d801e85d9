package dev.custody.lab.bench.write;

import static dev.custody.lab.bench.write.WriteParameters.MIB;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;

import dev.custody.lab.bench.NetworkLimit;
import dev.custody.lab.link.LinkControl;
import dev.custody.lab.local.LocalCluster;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;

/** Prepares the disks of a new cluster, and runs every row under every condition. */
final class WriteBenchmark {
    private static final long DIVERGED_BYTES_PER_BACKUP = 4 * MIB;

    private final LocalCluster cluster;
    private final WriteParameters parameters;
    private final List<BlockRequest> trace;
    private final Consumer<String> progressListener;
    private final BenchGroups groups;
    private final LinkControl link;
    private final LoadGenerator load;
    private final FleetRow fleet;
    private final List<RunResult> results = new ArrayList<>();

    WriteBenchmark(
            LocalCluster cluster,
            WriteParameters parameters,
            List<BlockRequest> trace,
            Duration timeout,
            Consumer<String> progressListener)
            throws IOException {
        this.cluster = cluster;
        this.parameters = parameters;
        this.trace = trace;
        this.progressListener = progressListener;
        groups = new BenchGroups(cluster, timeout, progressListener);
        link = cluster.connectLink();
        load = parameters.tls()
                ? new NbdLoad(timeout)
                : new Fio(Files.createDirectories(cluster.getLayout().getLogDirectory()), timeout);
        fleet = new FleetRow(
                cluster,
                new NbdLoad(timeout),
                groups.listFleetTargets(parameters.countFleetDisks()),
                (long) parameters.fleetRequestsPerNode() * parameters.nodeCount());
    }

    WriteReport runBenchmark(NetworkLimit networkLimit) throws IOException {
        prepareDisks();
        try (networkLimit) {
            networkLimit.limitInput(cluster, cluster.listNodes(NORTH));
            runConditions();
        }
        return new WriteReport(parameters, results);
    }

    private void runConditions() throws IOException {
        for (Condition condition : parameters.conditions()) {
            enterCondition(condition);
            for (int repeatIndex = 0; repeatIndex < parameters.repeatCount(); repeatIndex++) {
                for (Row row : parameters.rows()) {
                    runRow(condition, row);
                }
            }
        }
    }

    private void prepareDisks() throws IOException {
        progressListener.accept("filling the disks");
        long traceBytes =
                trace.stream().mapToLong(BlockRequest::getEndSector).max().orElse(0) * BlockRequest.SECTOR_BYTES;
        groups.createGroups(
                parameters.diskCount(),
                parameters.diskBytes(),
                Math.max(parameters.diskBytes(), Math.ceilDiv(traceBytes, MIB) * MIB));
        groups.awaitSettled();
        List<Target> targets = groups.listPrimaryTargets();
        load.fillDisks(targets, parameters.diskBytes());
        if (parameters.warmUpSeconds() > 0 && !parameters.rows().equals(Set.of(Row.FLEET))) {
            warmUp(targets);
        }
        if (parameters.rows().stream().anyMatch(Row::usesSustainedDisks)) {
            groups.createSustainedGroups(parameters.sustainedDiskBytes());
            groups.awaitSettled();
            load.fillDisks(groups.listSustainedTargets(), parameters.sustainedDiskBytes());
        }
        if (parameters.rows().contains(Row.FLEET)) {
            prepareFleet();
        }
    }

    private void prepareFleet() throws IOException {
        progressListener.accept("filling %d disks for the fleet row".formatted(parameters.countFleetDisks()));
        groups.createFleetGroups(parameters.countFleetDisks(), parameters.fleetDiskBytes());
        groups.awaitSettled();
        fleet.load().fillDisks(fleet.targets(), parameters.fleetDiskBytes());
        if (parameters.warmUpSeconds() > 0) {
            fleet.runWorkload(Duration.ofSeconds(parameters.warmUpSeconds()), () -> {});
        }
    }

    private void warmUp(List<Target> targets) throws IOException {
        progressListener.accept("warming up");
        long seconds = parameters.warmUpSeconds();
        cutLink();
        load.runPattern(Pattern.RANDOM_WRITE, targets, Duration.ofSeconds(seconds));
        load.runPattern(Pattern.RANDOM_READ, targets, Duration.ofSeconds(Math.ceilDiv(seconds, 4)));
        link.healLink();
        if (parameters.conditions().contains(Condition.MIRRORING)) {
            // The standby has not compiled the path of scattered deltas yet, nor allocated its log.
            groups.awaitMirrored();
            load.runPattern(Pattern.RANDOM_WRITE, targets, Duration.ofSeconds(seconds));
        }
    }

    private void cutLink() throws IOException {
        link.cutLink();
        groups.awaitCutNoticed();
    }

    private void enterCondition(Condition condition) throws IOException {
        if (condition == Condition.SPLIT) {
            groups.awaitMirrored();
            cutLink();
            groups.runJob(JobAction.TAKEOVER, SOUTH);
        } else if (condition == Condition.BACKUPS) {
            progressListener.accept("creating %d backups of each group".formatted(parameters.backupCount()));
            boolean isSplit = parameters.conditions().contains(Condition.SPLIT);
            link.healLink();
            for (int backupIndex = 0; backupIndex < parameters.backupCount(); backupIndex++) {
                if (backupIndex > 0 || !isSplit) {
                    groups.awaitMirrored();
                    groups.runJob(JobAction.TAKEOVER, SOUTH);
                }
                backUpAndFailBack();
            }
        }
    }

    /** North diverges and loses the split, which leaves a backup there, and then takes custody back. */
    private void backUpAndFailBack() throws IOException {
        load.fillDisks(groups.listPrimaryTargets(), DIVERGED_BYTES_PER_BACKUP);
        groups.awaitSplit();
        groups.runJob(JobAction.RESYNC, NORTH);
        groups.awaitMirrored();
        groups.runJob(JobAction.RELEASE, SOUTH);
        groups.runJob(JobAction.TAKEOVER, NORTH);
        // fio has exited, but it sends no DISC, so its connections would count as stale clients.
        groups.runJob(JobAction.CLEAR_ATTACHMENTS, NORTH);
    }

    private void runRow(Condition condition, Row row) throws IOException {
        if (condition != Condition.SPLIT) {
            groups.awaitMirrored();
        }
        boolean defersMirror = condition == Condition.DEFERRED && !row.isReadOnly();
        if (defersMirror) {
            cutLink();
        }
        for (RunResult result : new RowRunner(cluster, groups, load, fleet, parameters, trace, condition).runRow(row)) {
            results.add(result);
            progressListener.accept(String.format(
                    Locale.ROOT,
                    "%s %s: %d requests a second",
                    condition,
                    (row + " " + result.variant()).strip(),
                    result.client().iops()));
        }
        if (defersMirror) {
            link.healLink();
        }
    }
}
