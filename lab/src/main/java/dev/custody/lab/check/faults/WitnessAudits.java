package dev.custody.lab.check.faults;

import dev.custody.api.model.GroupSelection;
import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.check.history.HistoryFile;
import dev.custody.lab.check.recording.Recorder;
import dev.custody.lab.check.recording.TakeoverDrill;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.LocalWitness;
import dev.custody.lab.local.Polling;
import dev.custody.lab.local.ScopedCluster;
import dev.custody.model.CustodyState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/**
 * Tests the witness. For each node fault, the link is cut while both regions reach the witness. After the link has healed,
 * one region is isolated until its peer has taken over, and then is the first to meet a witness with an empty disk.
 */
public final class WitnessAudits {
    /** Lets the standbys hear that their groups are protected. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(6);

    /** Each round doubles the period, up to 320 s. */
    private static final Duration TAKEOVER_TIMEOUT = Duration.ofMinutes(7);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final LocalCluster cluster;
    private final LocalWitness witness;
    private final HistoryFile history;
    private final FaultSchedule schedule;
    private final Random random;

    public WitnessAudits(LocalCluster cluster, HistoryFile history, FaultSchedule schedule, Random random) {
        this.cluster = cluster;
        this.witness = cluster.getWitness();
        this.history = history;
        this.schedule = schedule;
        this.random = random;
    }

    /** Returns with every process running, and every path healed. */
    public void auditWithEachFault(List<FaultKind> kinds, TakeoverDrill drill) throws IOException {
        String isolatedRegion = LocalCluster.REGIONS.get(random.nextInt(2));
        for (FaultKind kind : kinds) {
            awaitProtection(drill);
            schedule.cutLinkDuring(() -> {
                schedule.injectNodeFault(kind);
                Polling.sleepFor(Recorder.AUTO_TAKEOVER.multipliedBy(2));
            });
            awaitProtection(drill);
            String region = isolatedRegion;
            schedule.cutLinkDuring(() -> isolateRegion(region));
            isolatedRegion = LocalCluster.getPeerRegion(region);
        }
        // The isolated region's clients wait for their writes until it stands down.
        drill.reprotectGroups();
    }

    private static void awaitProtection(TakeoverDrill drill) throws IOException {
        drill.reprotectGroups();
        Polling.sleepFor(SETTLING_TIME);
    }

    private void isolateRegion(String region) throws IOException {
        String peerRegion = LocalCluster.getPeerRegion(region);
        cutWitnessDuring(region, () -> {
            if (!Polling.waitUntil(TAKEOVER_TIMEOUT, POLL_INTERVAL, () -> areAllGroupsActive(peerRegion))) {
                throw new IOException("timeout: expected region=%s to take over every group".formatted(peerRegion));
            }
            Polling.sleepFor(SETTLING_TIME);
            witness.killProcess();
            ScopedCluster.deleteRecursively(witness.getDataDirectory());
        });
        cutWitnessDuring(peerRegion, () -> {
            witness.startProcess();
            Polling.sleepFor(SETTLING_TIME);
        });
        Polling.sleepFor(SETTLING_TIME);
    }

    private boolean areAllGroupsActive(String region) {
        return cluster.createClient().queryGroups(GroupSelection.ALL).groups().stream()
                .map(group -> group.regions().get(region))
                .allMatch(side -> side != null && side.state() == CustodyState.ACTIVE);
    }

    private void cutWitnessDuring(String region, Recorder.Activity activity) throws IOException {
        long startMicros = history.getNowMicros();
        witness.setCut(region, true);
        try {
            activity.runActivity();
        } finally {
            witness.setCut(region, false);
            List<String> nodeNames =
                    cluster.listNodes(region).stream().map(LocalNode::name).toList();
            history.appendEvent(new Fault(
                    FaultKind.WITNESS_CUT, nodeNames, history.getIntervalSince(startMicros), List.of(), List.of()));
        }
    }
}
