package dev.custody.lab.bench.storm;

import dev.custody.cli.client.IncompleteException;
import dev.custody.lab.bench.storm.workload.StormGroup;
import dev.custody.lab.bench.storm.workload.StormParameters;
import dev.custody.lab.local.Polling;
import dev.custody.model.JobAction;
import dev.custody.model.NameLists;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The measured part of a storm, from the heal until every group is protected. The times are those of {@link StormClock}.
 *
 * @param stoodDownNanos when the answer arrived that every losing side is sealed
 * @param copiedNanos when the answer arrived that both regions hold every backup; null if that was not awaited
 * @param samplesByGroupIndex of every group
 * @param placements of the split groups, just before the command
 */
record TimedResync(
        long healNanos,
        long commandNanos,
        long stoodDownNanos,
        long endNanos,
        @Nullable Long copiedNanos,
        Map<Integer, ProtectionSampler.Sample> samplesByGroupIndex,
        List<EstimateSampler.Estimate> estimates,
        List<TransferPlacement> placements) {
    private static final Duration END_POLL_INTERVAL = Duration.ofMillis(5);

    /** Called at the heal, just before the resync command, and as soon as nothing more is awaited. */
    interface Listener {
        Listener NONE = new Listener() {};

        default void startMeasurement() throws IOException {}

        default void handleCommand() {}

        default void finishMeasurement() throws IOException {}
    }

    /** Like an operator, it issues the resync once both regions show the split and the decision delay has passed. */
    static TimedResync runResync(
            StormCluster cluster, StormParameters parameters, long healNanos, Listener listener, PhaseTimer timer)
            throws IOException {
        List<StormGroup> splitGroups = StormGroup.listSplitGroups(parameters);
        listener.startMeasurement();
        try (var unsplitSampler =
                new ProtectionSampler(cluster, StormGroup.listAllUnsplitGroups(parameters), healNanos)) {
            List<TransferPlacement> placements =
                    TransferPlacement.listPlacements(cluster.awaitSplits(splitGroups), splitGroups);
            timer.finishPhase("detect_split");
            Polling.sleepFor(
                    Duration.ofMillis(parameters.decisionDelayMillis()).minusNanos(StormClock.readNanos() - healNanos));
            timer.finishPhase("decision_delay");
            String requestId = UUID.randomUUID().toString();
            listener.handleCommand();
            long commandNanos = StormClock.readNanos();
            try (var splitSampler = new ProtectionSampler(cluster, splitGroups, commandNanos);
                    var estimateSampler = new EstimateSampler(cluster, requestId, splitGroups)) {
                cluster.runJobs(requestId, JobAction.RESYNC, splitGroups, StormGroup::getLoserRegion);
                long stoodDownNanos = StormClock.readNanos();
                awaitProtection(cluster.getTimeout(), splitSampler, unsplitSampler);
                long endNanos = StormClock.readNanos();
                Long copiedNanos = null;
                if (parameters.awaitsCopies()) {
                    cluster.awaitBackupCopies(splitGroups);
                    copiedNanos = StormClock.readNanos();
                }
                listener.finishMeasurement();
                Map<Integer, ProtectionSampler.Sample> samples = new HashMap<>(splitSampler.getSamples());
                samples.putAll(unsplitSampler.getSamples());
                timer.finishPhase("resync");
                return new TimedResync(
                        healNanos,
                        commandNanos,
                        stoodDownNanos,
                        endNanos,
                        copiedNanos,
                        samples,
                        estimateSampler.listEstimates(),
                        placements);
            }
        }
    }

    ProtectionSampler.Sample getSample(StormGroup group) {
        return Objects.requireNonNull(samplesByGroupIndex.get(group.index()), group::name);
    }

    private static void awaitProtection(
            Duration timeout, ProtectionSampler splitSampler, ProtectionSampler unsplitSampler) throws IOException {
        if (!Polling.waitUntil(
                timeout, END_POLL_INTERVAL, () -> splitSampler.areAllProtected() && unsplitSampler.areAllProtected())) {
            List<String> names = new ArrayList<>(splitSampler.listUnprotectedNames());
            names.addAll(unsplitSampler.listUnprotectedNames());
            throw new IncompleteException("timeout: not protected: " + NameLists.abbreviateNames(names));
        }
    }
}
