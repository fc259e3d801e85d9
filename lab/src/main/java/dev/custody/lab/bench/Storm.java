package dev.custody.lab.bench;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.GroupCondition;
import dev.custody.cli.client.IncompleteException;
import dev.custody.lab.link.LinkControl;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.Polling;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** The phases of one storm on a new cluster. */
final class Storm {
    private static final int CONCURRENT_GROUP_COUNT = 32;
    private static final Duration DETECTION_POLL_INTERVAL = Duration.ofMillis(200);

    private final StormCluster cluster;
    private final LinkControl link;
    private final StormParameters parameters;
    private final List<GroupWorkload> groups;
    private final Duration timeout;
    private final Consumer<String> progressListener;
    private final Map<String, Double> phaseSeconds = new LinkedHashMap<>();
    private long phaseStartNanos = System.nanoTime();

    Storm(
            LocalCluster localCluster,
            StormParameters parameters,
            List<GroupWorkload> groups,
            Duration timeout,
            Consumer<String> progressListener)
            throws IOException {
        this.cluster = new StormCluster(localCluster, timeout, progressListener);
        this.link = localCluster.connectLink();
        this.parameters = parameters;
        this.groups = groups;
        this.timeout = timeout;
        this.progressListener = progressListener;
    }

    StormReport runStorm() throws IOException {
        loadGroups();
        splitGroups();
        OngoingWrites ongoingWrites = new OngoingWrites(cluster, parameters, groups);
        ongoingWrites.startWriters();
        TimedResync resync;
        try (ongoingWrites) {
            resync = TimedResync.runResync(cluster, link, groups);
        }
        finishPhase("resync");
        List<String> mismatches = verifyGroups(resync, ongoingWrites);
        StormScore score =
                mismatches.isEmpty() ? StormScore.computeScore(parameters, groups, resync, ongoingWrites) : null;
        return new StormReport(parameters, mismatches.isEmpty(), mismatches, score, phaseSeconds);
    }

    private void loadGroups() throws IOException {
        cluster.createGroups(parameters);
        finishPhase("create");
        cluster.awaitGroups(GroupSelection.ALL, "protected", GroupCondition.PROTECTED::isMetBy);
        finishPhase("first_protection");
        writeGroups(_ -> NORTH, GroupWorkload::mirroredWrites);
        finishPhase("write_mirrored");
        cluster.awaitGroups(StormCluster.selectGroups(groups), "mirrored", GroupCondition.MIRRORED::isMetBy);
        finishPhase("mirror");
    }

    private void splitGroups() throws IOException {
        link.updateSettings(parameters.link());
        link.cutLink();
        Deadline cutTime = new Deadline(null);
        cluster.runJobs(JobAction.TAKEOVER, groups, _ -> SOUTH);
        // North can only survive with an epoch above that of south's takeover.
        cluster.runJobs(
                JobAction.TAKEOVER,
                groups.stream()
                        .filter(group -> group.survivorRegion().equals(NORTH))
                        .toList(),
                _ -> NORTH);
        finishPhase("takeover");
        writeGroups(GroupWorkload::survivorRegion, GroupWorkload::survivorWrites);
        writeGroups(GroupWorkload::getLoserRegion, GroupWorkload::loserWrites);
        finishPhase("write_divergence");
        Polling.sleepFor(Duration.ofMillis(parameters.cutDurationMillis()).minus(cutTime.getElapsed()));
        finishPhase("remaining_cut");
        link.healLink();
        if (!Polling.waitUntil(
                timeout,
                DETECTION_POLL_INTERVAL,
                () -> LocalCluster.REGIONS.stream().allMatch(this::seesAllSplits))) {
            throw new IncompleteException("timeout: the regions do not see each other's custody after the heal");
        }
        finishPhase("detect_split");
    }

    /** The operator issues the resync once both regions show the split. */
    private boolean seesAllSplits(String region) {
        return cluster.getRegion(region).queryGroups(StormCluster.selectGroups(groups)).groups().stream()
                .map(GroupView::status)
                .allMatch(status -> status != null
                        && status.splitBrainRisk()
                        && status.peer() != null
                        && status.peer().reachable());
    }

    private List<String> verifyGroups(TimedResync resync, OngoingWrites ongoingWrites) throws IOException {
        cluster.runJobs(JobAction.TAKEOVER, groups, GroupWorkload::getLoserRegion);
        finishPhase("audit_takeover");
        StormVerifier verifier = new StormVerifier(cluster, parameters, ongoingWrites);
        ParallelTasks.runForEach(sortLargestFirst(GroupWorkload::survivorWrites), CONCURRENT_GROUP_COUNT, group -> {
            verifier.verifySurvivor(group);
            verifier.verifyBackup(group, resync.getBackupId(group));
            verifier.verifyStandby(group, resync.cutNanos());
        });
        finishPhase("verify");
        return verifier.listMismatches();
    }

    private void writeGroups(
            Function<GroupWorkload, String> getRegion, Function<GroupWorkload, List<DiskWrite>> getWrites)
            throws IOException {
        ParallelTasks.runForEach(sortLargestFirst(getWrites), CONCURRENT_GROUP_COUNT, group -> {
            try (GroupDisks disks = cluster.openDisks(group, getRegion.apply(group))) {
                disks.applyWrites(getWrites.apply(group), parameters.data());
            }
        });
    }

    /** With skewed sizes, a large group that started last would run alone. */
    private List<GroupWorkload> sortLargestFirst(Function<GroupWorkload, List<DiskWrite>> getWrites) {
        return groups.stream()
                .sorted(Comparator.comparingInt(group -> -getWrites.apply(group).size()))
                .toList();
    }

    private void finishPhase(String phaseName) {
        long nowNanos = System.nanoTime();
        double seconds = StormScore.toSeconds(nowNanos - phaseStartNanos);
        phaseStartNanos = nowNanos;
        phaseSeconds.put(phaseName, seconds);
        progressListener.accept(String.format(Locale.ROOT, "%-17s %7.2f s", phaseName, seconds));
    }
}
