package dev.custody.lab.bench.write;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static java.util.Objects.requireNonNull;

import dev.custody.lab.bench.NodeUsage;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.Polling;
import dev.custody.model.Names;
import dev.custody.model.Shards;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;

/** Runs rows under one condition, and verifies the data after each run that writes. */
final class RowRunner {
    private static final int QUEUE_DEPTH = 32;
    private static final Duration TIME_BEFORE_FAULT = Duration.ofSeconds(2);
    private static final Duration FAULT_RUNTIME = Duration.ofSeconds(10);

    @FunctionalInterface
    interface Client {
        Throughput runClient() throws IOException;
    }

    private record Counters(long termSum, NodeUsage usage, long deviceBytes) {}

    private final LocalCluster cluster;
    private final BenchGroups groups;
    private final LoadGenerator load;
    private final FleetRow fleet;
    private final WriteParameters parameters;
    private final List<BlockRequest> trace;
    private final Condition condition;

    RowRunner(
            LocalCluster cluster,
            BenchGroups groups,
            LoadGenerator load,
            FleetRow fleet,
            WriteParameters parameters,
            List<BlockRequest> trace,
            Condition condition) {
        this.cluster = cluster;
        this.groups = groups;
        this.load = load;
        this.fleet = fleet;
        this.parameters = parameters;
        this.trace = trace;
        this.condition = condition;
    }

    List<RunResult> runRow(Row row) throws IOException {
        groups.awaitSettled();
        List<Target> direct = groups.listPrimaryTargets();
        List<Target> forwarded = groups.listForwardedTargets();
        return switch (row) {
            case DEPTH1_WRITE -> runPattern(row, Pattern.DEPTH1_WRITE, direct.subList(0, 1));
            case RANDOM_WRITE -> runPattern(row, Pattern.RANDOM_WRITE, direct);
            case SEQUENTIAL_WRITE -> runPattern(row, Pattern.SEQUENTIAL_WRITE, direct.subList(0, 1));
            case DEPTH1_READ -> runPattern(row, Pattern.DEPTH1_READ, direct.subList(0, 1));
            case RANDOM_READ -> runPattern(row, Pattern.RANDOM_READ, direct);
            case SEQUENTIAL_READ -> runPattern(row, Pattern.SEQUENTIAL_READ, direct.subList(0, 1));
            case FORWARDED_DEPTH1_WRITE -> runPattern(row, Pattern.DEPTH1_WRITE, forwarded.subList(0, 1));
            case FORWARDED_RANDOM_WRITE -> runPattern(row, Pattern.RANDOM_WRITE, forwarded);
            case FORWARDED_SEQUENTIAL_WRITE -> runPattern(row, Pattern.SEQUENTIAL_WRITE, forwarded.subList(0, 1));
            case FORWARDED_DEPTH1_READ -> runPattern(row, Pattern.DEPTH1_READ, forwarded.subList(0, 1));
            case FORWARDED_RANDOM_READ -> runPattern(row, Pattern.RANDOM_READ, forwarded);
            case FORWARDED_SEQUENTIAL_READ -> runPattern(row, Pattern.SEQUENTIAL_READ, forwarded.subList(0, 1));
            case PARALLEL_SEQUENTIAL_WRITE -> runPattern(row, Pattern.SEQUENTIAL_WRITE, direct);
            case COLD_RANDOM_READ -> runColdReads();
            case SUSTAINED_SEQUENTIAL_WRITE -> runSustained(row, Pattern.SEQUENTIAL_WRITE);
            case SUSTAINED_RANDOM_WRITE -> runSustained(row, Pattern.RANDOM_WRITE);
            case FLEET -> runFleet();
            case SKEWED_WRITE -> runPattern(row, Pattern.SKEWED_WRITE, direct);
            case UNALIGNED -> runReplays(row, createUnalignedReplays(direct, parameters.getRuntime()));
            case TRACE -> runReplays(row, List.of(createReplay(direct.getFirst(), trace.iterator())));
            case FAIRNESS -> runFairness(direct);
            case KILL, FREEZE -> runFaults(row);
        };
    }

    private List<RunResult> runPattern(Row row, Pattern pattern, List<Target> targets) throws IOException {
        RunResult result = measureClient(row, "", createClient(pattern, targets));
        if (pattern.isWrite()) {
            load.verifyDisks(targets);
        }
        return List.of(result);
    }

    private List<RunResult> runColdReads() throws IOException {
        var eviction = new CacheEviction(cluster, _ -> true);
        Client reader = createClient(Pattern.DEPTH8_READ, groups.listSustainedTargets());
        return List.of(measureClient(Row.COLD_RANDOM_READ, "", () -> eviction.runClient(reader)));
    }

    /** The untimed run fills the log, which would otherwise absorb the first writes. */
    private List<RunResult> runSustained(Row row, Pattern pattern) throws IOException {
        List<Target> targets = groups.listSustainedTargets();
        createClient(pattern, targets).runClient();
        return runPattern(row, pattern, targets);
    }

    /** The measurement omits the clients' handshakes. */
    private List<RunResult> runFleet() throws IOException {
        var start = new AtomicReference<Counters>();
        Throughput throughput = fleet.runWorkload(parameters.getRuntime(), () -> start.set(readCounters()));
        RunResult result = createResult(Row.FLEET, "", throughput, requireNonNull(start.get()));
        fleet.load().verifyDisks(fleet.targets());
        return List.of(result);
    }

    private List<RunResult> runReplays(Row row, List<Replay> replays) throws IOException {
        RunResult result = measureClient(row, "", () -> Replay.runReplays(replays, QUEUE_DEPTH));
        ParallelTasks.runForEach(replays, replays.size(), Replay::verifyDisk);
        return List.of(result);
    }

    /** The worst case: the light groups are those that share the hot group's shard, if there are any. */
    private List<RunResult> runFairness(List<Target> targets) throws IOException {
        List<Target> sameShard = Collections.max(
                targets.stream()
                        .collect(Collectors.groupingBy(
                                target -> Shards.getShardIndex(Names.deriveGroupId(target.groupName()))))
                        .values(),
                Comparator.comparingInt(List::size));
        List<Target> chosen = sameShard.size() > 1 ? sameShard : targets;
        Client light = createClient(Pattern.LIGHT_WRITE, chosen.subList(1, chosen.size()));
        List<RunResult> results = new ArrayList<>(List.of(measureClient(Row.FAIRNESS, "light alone", light)));
        results.addAll(runBesideHotGroup(light, "hot", createClient(Pattern.RANDOM_WRITE, chosen.subList(0, 1))));
        results.addAll(
                runBesideHotGroup(light, "sequential", createClient(Pattern.SEQUENTIAL_WRITE, chosen.subList(0, 1))));
        load.verifyDisks(chosen);
        return results;
    }

    private List<RunResult> runBesideHotGroup(Client light, String hotVariant, Client hot) throws IOException {
        long initialTermSum = groups.sumTerms();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Throughput> hotThroughput = executor.submit(hot::runClient);
            return List.of(
                    createSharedResult(Row.FAIRNESS, "light beside " + hotVariant, light.runClient(), initialTermSum),
                    createSharedResult(
                            Row.FAIRNESS, hotVariant, ParallelTasks.awaitTask(hotThroughput), initialTermSum));
        }
    }

    /** Every node fails in turn. The controller and ZooKeeper's leader keep their roles until then, so both do. */
    private List<RunResult> runFaults(Row row) throws IOException {
        List<RunResult> results = new ArrayList<>();
        for (LocalNode node : cluster.listNodes(NORTH)) {
            results.add(runFault(row, node));
            if (row == Row.KILL) {
                cluster.startNode(node.name());
            } else {
                cluster.resumeNode(node.name());
            }
            groups.awaitSettled();
        }
        return results;
    }

    /** The replays beside the load show that no acknowledged write is lost. */
    private RunResult runFault(Row row, LocalNode node) throws IOException {
        String variant = node.name() + (groups.isController(node) ? " (controller)" : "");
        List<Target> targets = groups.listTargetsAvoiding(node);
        List<Replay> replays = createUnalignedReplays(targets, FAULT_RUNTIME);
        long initialTermSum = groups.sumTerms();
        Throughput throughput;
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Throughput> mainLoad =
                    executor.submit(() -> load.runPattern(Pattern.RANDOM_WRITE, targets, FAULT_RUNTIME));
            Future<Throughput> checkedLoad = executor.submit(() -> Replay.runReplays(replays, 1));
            Polling.sleepFor(TIME_BEFORE_FAULT);
            if (row == Row.KILL) {
                cluster.killNodes(List.of(node.name()));
            } else {
                cluster.pauseNode(node.name());
            }
            throughput = ParallelTasks.awaitTask(mainLoad);
            ParallelTasks.awaitTask(checkedLoad);
        }
        load.verifyDisks(targets);
        ParallelTasks.runForEach(replays, replays.size(), Replay::verifyDisk);
        return createSharedResult(row, variant, throughput, initialTermSum);
    }

    private RunResult measureClient(Row row, String variant, Client client) throws IOException {
        Counters start = readCounters();
        return createResult(row, variant, client.runClient(), start);
    }

    private Counters readCounters() throws IOException {
        return new Counters(groups.sumTerms(), readUsage(), countDeviceBytes());
    }

    private RunResult createResult(Row row, String variant, Throughput throughput, Counters start) throws IOException {
        long deviceBytes = countDeviceBytes() - start.deviceBytes();
        NodeUsage usage = readUsage().subtractUsage(start.usage());
        return RunResult.create(
                condition, row, variant, throughput, usage, deviceBytes, groups.sumTerms() - start.termSum());
    }

    private NodeUsage readUsage() throws IOException {
        return NodeUsage.sumUsage(cluster.listNodes(NORTH));
    }

    private long countDeviceBytes() throws IOException {
        return BlockDevice.countWrittenBytes(cluster.getLayout().getDataRootDirectory());
    }

    private RunResult createSharedResult(Row row, String variant, Throughput throughput, long initialTermSum) {
        return RunResult.create(condition, row, variant, throughput, null, 0, groups.sumTerms() - initialTermSum);
    }

    private Client createClient(Pattern pattern, List<Target> targets) {
        return () -> load.runPattern(pattern, targets, parameters.getRuntime());
    }

    private List<Replay> createUnalignedReplays(List<Target> targets, Duration runtime) {
        return targets.stream()
                .map(target -> createReplay(
                        target, new UnalignedRequests(target.groupName().hashCode(), parameters.diskBytes(), runtime)))
                .toList();
    }

    private static Replay createReplay(Target target, Iterator<BlockRequest> requests) {
        return new Replay(target.gateway(), target.groupName() + "/" + BenchGroups.REPLAY_DISK, requests);
    }
}
