package dev.custody.lab.check.faults;

import dev.custody.api.model.GroupSelection;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.MergedGroup;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.check.history.HistoryFile;
import dev.custody.lab.check.recording.Recorder.Activity;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.Polling;
import dev.custody.model.Protection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Injects seeded faults into a local cluster while the link flaps. Each node fault hits one node of each region, or one
 * whole region, and waits until some group is split and another is resyncing. The next follows the repair.
 */
public final class FaultSchedule {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** A restarted node can still be listed as in sync until its groups have noticed the restart. */
    private static final Duration REPAIR_CHECK_DELAY = Duration.ofSeconds(2);

    private static final Duration REPAIR_DELAY = Duration.ofSeconds(15);
    private static final int REPLICA_COUNT = 3;

    private final LocalCluster cluster;
    private final ClusterClient client;
    private final NodeFaults nodeFaults;
    private final HistoryFile history;
    private final Random random;
    private final Consumer<String> progressListener;

    public FaultSchedule(LocalCluster cluster, HistoryFile history, long seed, Consumer<String> progressListener) {
        this.cluster = cluster;
        this.client = cluster.createClient();
        this.nodeFaults = new NodeFaults(cluster);
        this.history = history;
        this.random = new Random(seed);
        this.progressListener = progressListener;
    }

    /** Restarts all nodes with a {@code repair_delay} that {@link FaultKind#LATE_RETURN} outlasts. */
    public void shortenRepairDelay() throws IOException {
        cluster.stopAllProcesses();
        for (String region : LocalCluster.REGIONS) {
            for (LocalNode node : cluster.listNodes(region)) {
                Path file = cluster.getLayout().getConfigurationFile(node.name());
                String line = "repair_delay: %ds".formatted(REPAIR_DELAY.toSeconds());
                Files.writeString(file, Files.readString(file).replaceFirst("repair_delay: .*", line));
            }
        }
        cluster.startAllProcesses();
    }

    /** Injects each of {@code kinds}, in random order, and returns with every node running and the link healed. */
    public void injectFaults(List<FaultKind> kinds, boolean hasLongCuts) throws IOException {
        var linkFaults = new LinkFaults(cluster.connectLink(), history, new Random(random.nextLong()));
        List<FaultKind> shuffledKinds = new ArrayList<>(kinds);
        Collections.shuffle(shuffledKinds, random);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Boolean> linkTask = executor.submit(() -> {
                linkFaults.injectUntilStopped(hasLongCuts);
                return true;
            });
            try {
                for (FaultKind kind : shuffledKinds) {
                    injectNodeFault(kind, FaultSchedule::hasSplitAndResync);
                }
            } finally {
                linkFaults.stopFaults();
            }
            ParallelTasks.awaitTask(linkTask);
        }
    }

    /** Injects one fault whatever the state of the groups, and returns after the repair. */
    void injectNodeFault(FaultKind kind) throws IOException {
        injectNodeFault(kind, _ -> true);
    }

    void cutLinkDuring(Activity activity) throws IOException {
        LinkFaults.cutLinkDuring(cluster.connectLink(), history, activity);
    }

    private static boolean hasSplitAndResync(List<MergedGroup> groups) {
        return !listGroups(groups, Protection.SPLIT).isEmpty()
                && !listGroups(groups, Protection.RESYNCING).isEmpty();
    }

    private void injectNodeFault(FaultKind kind, Predicate<List<MergedGroup>> precondition) throws IOException {
        List<LocalNode> nodes = kind == FaultKind.REGION_KILL
                ? cluster.listNodes(chooseElement(LocalCluster.REGIONS))
                : LocalCluster.REGIONS.stream()
                        .map(region -> chooseElement(cluster.listNodes(region)))
                        .toList();
        Duration duration = chooseDuration(kind);
        if (kind == FaultKind.ROLLBACK) {
            ParallelTasks.runForEach(nodes, nodes.size(), nodeFaults::saveDataDirectory);
            awaitRepair();
        }
        List<MergedGroup> groups = awaitGroups("one group split and one resyncing", precondition);
        List<String> nodeNames = nodes.stream().map(LocalNode::name).toList();
        long startMicros = history.getNowMicros();
        progressListener.accept(
                "%ds: %s of %s".formatted(TimeUnit.MICROSECONDS.toSeconds(startMicros), kind, nodeNames));
        try {
            nodeFaults.injectFault(kind, nodes, duration);
        } finally {
            history.appendEvent(new Fault(
                    kind,
                    nodeNames,
                    history.getIntervalSince(startMicros),
                    listGroups(groups, Protection.SPLIT),
                    listGroups(groups, Protection.RESYNCING)));
        }
        awaitRepair();
    }

    /** A killed node may return before its absence is noticed. A partial fault also outlasts the timeouts of a cut. */
    private Duration chooseDuration(FaultKind kind) {
        return Duration.ofMillis(
                switch (kind) {
                    case PAUSE, ISOLATE -> random.nextInt(8000, 12_000);
                    case PAIR_CUT, UNLINK, SLOW_DISK -> random.nextInt(25_000, 35_000);
                    case WRONG_MTU, FAILING_DISK -> random.nextInt(60_000, 70_000);
                    case LATE_RETURN -> REPAIR_DELAY.toMillis() + random.nextInt(0, 12_000);
                    case KILL, WIPE, INTERRUPTED_REPAIR, ROLLBACK, REGION_KILL, LINK_CUT, WITNESS_CUT ->
                        random.nextInt(0, 12_000);
                });
    }

    private void awaitRepair() throws IOException {
        Polling.sleepFor(REPAIR_CHECK_DELAY);
        awaitGroups("every replica in sync", groups -> groups.stream().allMatch(FaultSchedule::isRepaired));
    }

    private static boolean isRepaired(MergedGroup group) {
        return group.regions().values().stream()
                .allMatch(view -> view != null && view.inSyncReplicas().size() == REPLICA_COUNT);
    }

    private List<MergedGroup> awaitGroups(String expectation, Predicate<List<MergedGroup>> condition)
            throws IOException {
        Deadline deadline = new Deadline(TIMEOUT);
        while (true) {
            List<MergedGroup> groups = client.queryGroups(GroupSelection.ALL).groups();
            if (condition.test(groups)) {
                return groups;
            }
            if (deadline.hasExpired()) {
                throw new IOException("timeout: expected %s, found %s".formatted(expectation, groups));
            }
            Polling.sleepFor(POLL_INTERVAL);
        }
    }

    private static List<String> listGroups(List<MergedGroup> groups, Protection protection) {
        return groups.stream()
                .filter(group -> group.protection() == protection)
                .map(MergedGroup::name)
                .toList();
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
