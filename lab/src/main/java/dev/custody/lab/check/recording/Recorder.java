package dev.custody.lab.check.recording;

import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupSelection;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.GroupApplier;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.check.history.Event.Stall;
import dev.custody.lab.check.history.HistoryFile;
import dev.custody.lab.local.Polling;
import dev.custody.model.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Creates groups on a cluster, uses them through NBD and the HTTP API only, and records everything that its clients
 * send and receive. It injects no fault.
 */
public final class Recorder {
    /** Short, so that a snapshot is taken about once a second. */
    public static final Duration RPO = Duration.ofSeconds(6);

    /** The shortest period that a group file allows. */
    public static final Duration AUTO_TAKEOVER = Duration.ofSeconds(10);

    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

    /** Something that runs beside the clients, or one of them. */
    @FunctionalInterface
    public interface Activity {
        void runActivity() throws IOException;
    }

    private final RecordingContext context;
    private final List<String> groups;
    private final Random random;
    private final List<PointReader> pointReaders = new ArrayList<>();
    private final boolean usesAllOperations;

    /** The groups are named after {@code seed}, and must not exist. */
    public Recorder(ClusterClient client, HistoryFile history, Workload workload) {
        usesAllOperations = workload.usesAllOperations();
        context = new RecordingContext(client, history, workload);
        groups = IntStream.range(0, workload.groupCount())
                .mapToObj(index -> "check-%d-%d".formatted(workload.seed(), index))
                .toList();
        random = new Random(workload.seed());
    }

    /** Runs the workload until {@code faultSchedule} returns, and then records each group's final state. */
    public void recordHistory(Activity faultSchedule) throws IOException {
        recordClients(true, _ -> faultSchedule.runActivity());
    }

    /** Like {@link #recordHistory}, but custody changes only when {@code faultSchedule} changes it. */
    public void recordDrills(ParallelTasks.Task<TakeoverDrill> faultSchedule) throws IOException {
        recordClients(false, faultSchedule);
    }

    private void recordClients(boolean hasOperators, ParallelTasks.Task<TakeoverDrill> faultSchedule)
            throws IOException {
        createGroups();
        Map<String, GroupAudit> audits = new LinkedHashMap<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (String region : context.client.listRegionNames()) {
                executor.execute(() -> runOrRecordStall("status sampler", () -> sampleUntilStopped(region)));
            }
            groups.forEach(group -> audits.put(group, startClients(group, hasOperators, executor)));
            if (usesAllOperations && hasOperators) {
                String group = "check-%d-disks".formatted(context.workload.seed());
                var remover = new DiskRemover(context, group, new Random(group.hashCode()));
                executor.execute(() -> runOrRecordStall(group, remover::removeUntilStopped));
            }
            var drill = new TakeoverDrill(List.copyOf(audits.values()));
            runOrRecordStall("fault schedule", () -> faultSchedule.runTask(drill));
            context.stopWorkload();
        }
        ParallelTasks.runForEach(
                audits.entrySet(),
                audits.size(),
                audit -> runOrRecordStall(audit.getKey(), audit.getValue()::recordFinalState));
        pointReaders.forEach(reader -> runOrRecordStall("expiry of points", reader::awaitExpiry));
    }

    private GroupAudit startClients(String group, boolean hasOperator, ExecutorService executor) {
        var lastId = new AtomicInteger();
        for (String region : context.client.listRegionNames()) {
            var writer = new GroupWriter(context, group, region, new Random(random.nextLong()), lastId);
            executor.execute(() -> runOrRecordStall(group, writer::writeUntilStopped));
            var abandoningWriter =
                    new AbandoningWriter(context, group, region, new Random((group + region).hashCode()));
            executor.execute(() -> runOrRecordStall(group, abandoningWriter::writeUntilStopped));
            if (context.workload.usesRecoveryPoints()) {
                var reader = new PointReader(context, group, region, new Random(random.nextLong()));
                pointReaders.add(reader);
                executor.execute(() -> runOrRecordStall(group, reader::readUntilStopped));
            }
            var migratingWriter = new MigratingWriter(context, group, region, new Random((region + group).hashCode()));
            executor.execute(() -> runOrRecordStall(group, migratingWriter::writeUntilStopped));
        }
        var jobs = new GroupJobs(context, group);
        if (hasOperator) {
            var operatorRandom = new Random(random.nextLong());
            var operator = new GroupOperator(
                    context,
                    group,
                    jobs,
                    operatorRandom,
                    usesAllOperations ? new GroupOperations(context, group, jobs, operatorRandom, lastId) : null);
            executor.execute(() -> runOrRecordStall(group, operator::operateUntilStopped));
        }
        return new GroupAudit(context, group, jobs, new Random(random.nextLong()));
    }

    private void sampleUntilStopped(String region) throws IOException {
        while (!context.isWorkloadStopped()) {
            RecordingContext.retryStep(() -> context.sampleStatuses(region, groups));
            Polling.sleepFor(SAMPLE_INTERVAL);
        }
    }

    /** A stall ends the workload, but what was recorded is still checked: it often holds the cause. */
    private void runOrRecordStall(String subject, Activity activity) {
        try {
            activity.runActivity();
        } catch (IOException | RuntimeException failure) {
            context.history.appendEvent(new Stall(subject, failure.toString()));
            context.stopWorkload();
        }
    }

    private void createGroups() throws IOException {
        if (!context.client
                .queryGroups(GroupSelection.selectNames(groups))
                .groups()
                .isEmpty()) {
            throw new IllegalArgumentException("group %s or another of this seed already exists; choose another seed"
                    .formatted(groups.getFirst()));
        }
        List<String> regions = context.client.listRegionNames();
        var file = new GroupFile(IntStream.range(0, groups.size())
                .mapToObj(index -> GroupDefinitions.defineGroup(
                        groups.get(index),
                        regions.get(index % regions.size()),
                        usesAllOperations ? Long.valueOf(CellCodec.BLOCK_BYTES) : null,
                        context.workload))
                .toList());
        var applier = new GroupApplier(context.client, new Deadline(RecordingContext.STALL_TIMEOUT), _ -> {});
        for (GroupApplier.Result result : applier.applyFile(file, false)) {
            if (result.outcome() != Outcome.DONE) {
                throw new IOException("cannot create a group: " + result);
            }
        }
    }
}
