package dev.custody.lab.check.recording;

import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupDetail;
import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.lab.check.history.Event;
import dev.custody.lab.check.history.Event.Session;
import dev.custody.lab.check.history.Event.StatusSample;
import dev.custody.lab.check.history.HistoryFile;
import dev.custody.lab.check.history.Interval;
import dev.custody.lab.local.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What the clients of one run share: the cluster, the history, and the latest status of each group. Thread-safe. */
final class RecordingContext {
    /** Far longer than any fault lasts. A step that takes longer is recorded as a {@link Stall}. */
    static final Duration STALL_TIMEOUT = Duration.ofMinutes(3);

    static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    /** A step that talks to the cluster. */
    @FunctionalInterface
    interface Step<T> {
        T runStep() throws IOException;
    }

    private record GroupInRegion(String group, String region) {}

    final ClusterClient client;
    final HistoryFile history;
    final Workload workload;
    private final Map<String, List<Gateway>> gatewaysByRegion = new HashMap<>();
    private final Map<GroupInRegion, GroupView.Status> latestStatuses = new ConcurrentHashMap<>();
    private final Map<String, Long> highestSessionEpochs = new ConcurrentHashMap<>();
    private volatile boolean workloadStopped;

    RecordingContext(ClusterClient client, HistoryFile history, Workload workload) {
        this.workload = workload;
        this.client = client;
        this.history = history;
        for (String region : client.listRegionNames()) {
            ApiClient api = client.getRegion(region);
            gatewaysByRegion.put(
                    region,
                    api.listNodes().nodes().stream()
                            .map(node -> new Gateway(node.name(), api.resolveNbdUrl(node)))
                            .toList());
        }
    }

    /** Repeats {@code step} through outages, and rethrows its last failure after {@link #STALL_TIMEOUT}. */
    static <T> T retryStep(Step<T> step) throws IOException {
        Deadline deadline = new Deadline(STALL_TIMEOUT);
        while (true) {
            try {
                return step.runStep();
            } catch (IOException | ApiException failure) {
                if (deadline.hasExpired() || (failure instanceof ApiException error && !error.isUnavailable())) {
                    throw failure;
                }
            }
            Polling.sleepFor(RETRY_INTERVAL);
        }
    }

    boolean isWorkloadStopped() {
        return workloadStopped;
    }

    void stopWorkload() {
        workloadStopped = true;
    }

    String getPeerRegion(String region) {
        List<String> regions = client.listRegionNames();
        return region.equals(regions.getFirst()) ? regions.getLast() : regions.getFirst();
    }

    List<Gateway> listGateways(String region) {
        return Objects.requireNonNull(gatewaysByRegion.get(region), region);
    }

    Gateway chooseGateway(String region, Random random) {
        List<Gateway> gateways = listGateways(region);
        return gateways.get(random.nextInt(gateways.size()));
    }

    GroupView.@Nullable Status findLatestStatus(String group, String region) {
        return latestStatuses.get(new GroupInRegion(group, region));
    }

    void recordSession(Session session) {
        history.appendEvent(session);
        highestSessionEpochs.merge(session.group(), session.epoch(), Math::max);
    }

    /** Waits until a writer has recorded the group's disks at {@code epoch} or later, or the writers have stopped. */
    void awaitSession(String group, long epoch) throws IOException {
        if (!Polling.waitUntil(
                STALL_TIMEOUT, () -> workloadStopped || highestSessionEpochs.getOrDefault(group, 0L) >= epoch)) {
            throw new IOException("timeout: no writer attached to group=%s at epoch=%d".formatted(group, epoch));
        }
    }

    static IOException createUnavailable(String group, String region) {
        return new IOException("group=%s is unavailable in region=%s".formatted(group, region));
    }

    /** The result has a status. */
    GroupDetail readDetail(String group, String region) throws IOException {
        return retryStep(() -> client.getRegion(region)
                .findGroup(group)
                .filter(answer -> answer.group().status() != null)
                .orElseThrow(() -> createUnavailable(group, region)));
    }

    void recordBackupImage(BackupView backup, Random random) throws IOException {
        history.appendEvent(retryStep(() -> {
            try (var disks = DiskConnections.connectBackup(
                    workload, chooseGateway(backup.storedIn(), random), backup.group(), backup.id())) {
                return new Event.BackupImage(backup.group(), backup.storedIn(), backup, disks.readImage());
            }
        }));
        String forkId = backup.forkId();
        if (forkId != null) {
            history.appendEvent(retryStep(() -> {
                try (var disks = DiskConnections.connectBackup(
                        workload, chooseGateway(backup.storedIn(), random), backup.group(), forkId)) {
                    return new Event.ForkImage(backup.group(), backup.storedIn(), backup.id(), disks.readImage());
                }
            }));
        }
    }

    /** Records the status of those of {@code groups} that answer, and returns it by group. */
    Map<String, GroupView.Status> sampleStatuses(String region, List<String> groups) {
        long startMicros = history.getNowMicros();
        GroupList list = client.getRegion(region).queryGroups(GroupSelection.selectNames(groups));
        Interval time = history.getIntervalSince(startMicros);
        Map<String, GroupView.Status> statuses = new HashMap<>();
        for (GroupView view : list.groups()) {
            GroupView.Status status = view.status();
            if (status != null) {
                history.appendEvent(new StatusSample(view.name(), region, time, status));
                latestStatuses.put(new GroupInRegion(view.name(), region), status);
                statuses.put(view.name(), status);
            }
        }
        return statuses;
    }
}
