package dev.custody.lab.bench.overload;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;

import dev.custody.api.model.GroupSelection;
import dev.custody.cli.client.GroupCondition;
import dev.custody.lab.bench.GroupOperations;
import dev.custody.lab.link.LinkControl;
import dev.custody.lab.link.LinkStatus;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.Polling;
import dev.custody.model.GroupSpec.RpoPolicy;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of {@code custody bench overload}, through the API and NBD only. */
final class OverloadRun {
    private static final Duration WARM_UP_TIME = Duration.ofSeconds(3);

    /** The time for the first delta to start. */
    private static final int START_TIMES_PER_RPO = 6;

    private static final int FULL_RATE_TIMES_PER_RPO = 2;
    private static final int SPLIT_TIMES_PER_RPO = 4;

    private final OverloadParameters parameters;
    private final Duration timeout;
    private final Consumer<String> progressListener;
    private final GroupOperations operations;
    private final LinkControl link;
    private final OverloadLoad heavyLoad;
    private final OverloadLoad lightLoad;
    private final OverloadLoad controlLoad;
    private final StatusSampler sampler;
    private @Nullable Double resyncSeconds;

    OverloadRun(
            LocalCluster cluster, OverloadParameters parameters, Duration timeout, Consumer<String> progressListener)
            throws IOException {
        this.parameters = parameters;
        this.timeout = timeout;
        this.progressListener = progressListener;
        this.operations = new GroupOperations(cluster.createClient(), timeout, progressListener);
        this.link = cluster.connectLink();
        this.heavyLoad = new OverloadLoad(cluster, parameters.listHeavyWorkloads(), timeout);
        this.lightLoad = new OverloadLoad(cluster, parameters.listLightWorkloads(RpoPolicy.ENFORCE), timeout);
        this.controlLoad = new OverloadLoad(cluster, parameters.listLightWorkloads(RpoPolicy.REPORT), timeout);
        this.sampler = new StatusSampler(
                operations.client().getRegion(NORTH), parameters.heavyCount() + 2 * parameters.lightCount());
    }

    OverloadReport runScenario() throws IOException {
        for (OverloadLoad load : listLoads()) {
            operations.applyGroups(load.defineGroups(parameters.getRpo()));
        }
        // The start of a scenario takes under one RPO, unless it is a resync.
        heavyLoad.writeBases(parameters.getRpo().plusMillis(parameters.durationMillis()));
        operations.awaitGroups(GroupSelection.ALL, GroupCondition.MIRRORED);
        TimeWindow window;
        double linkUtilization;
        try (lightLoad;
                controlLoad;
                heavyLoad) {
            startLightWriters();
            long startNanos = startOverload();
            linkUtilization = measureLinkUtilization(startNanos);
            link.cutLink();
            window = TimeWindow.endNow(startNanos);
        }
        LagAudit audit = auditStandbys(window.endNanos());
        List<String> violations = audit.listViolations();
        return new OverloadReport(
                parameters,
                violations.isEmpty(),
                violations,
                audit.getMaxLagSeconds(),
                sampler.summarizeSamples(),
                resyncSeconds,
                linkUtilization,
                heavyLoad.summarizeWriters(window),
                lightLoad.summarizeLatency(window),
                controlLoad.summarizeLatency(window));
    }

    /** The first writes wait for class loading and compilation, so the light writers start early. */
    private void startLightWriters() throws IOException {
        progressListener.accept("starting the light writers");
        lightLoad.startWriters();
        controlLoad.startWriters();
        Polling.sleepFor(WARM_UP_TIME);
    }

    /** Returns the start of the measured period. */
    private long startOverload() throws IOException {
        progressListener.accept("starting the heavy writers");
        switch (parameters.scenario()) {
            case STEADY -> heavyLoad.startWriters();
            case LINK_DROP -> dropLinkRateUnderLoad();
            case RESYNC -> splitHeavyGroupsUnderLoad();
        }
        return System.nanoTime();
    }

    private void dropLinkRateUnderLoad() throws IOException {
        heavyLoad.startWriters();
        sampler.sampleFor(parameters.getRpo().dividedBy(FULL_RATE_TIMES_PER_RPO));
        progressListener.accept("dropping the link to a third");
        link.updateSettings(OverloadParameters.dropLinkRate(parameters.link()));
    }

    /** North takes over last, so it survives and every delta of the run crosses the link in one direction. */
    private void splitHeavyGroupsUnderLoad() throws IOException {
        operations.runJob(JobAction.TAKEOVER, SOUTH, heavyLoad.selectGroups(), true);
        operations.awaitGroups(heavyLoad.selectGroups(), GroupCondition.SPLIT);
        operations.runJob(JobAction.TAKEOVER, NORTH, heavyLoad.selectGroups(), true);
        heavyLoad.startWriters();
        Polling.sleepFor(parameters.getRpo().dividedBy(SPLIT_TIMES_PER_RPO));
    }

    /** Runs the measured period, and returns the link's utilization from the start of the first delta on. */
    private double measureLinkUtilization(long startNanos) throws IOException {
        if (parameters.scenario() == OverloadParameters.Scenario.RESYNC) {
            progressListener.accept("resyncing the heavy groups");
            operations.runJob(JobAction.RESYNC, SOUTH, heavyLoad.selectGroups(), false);
        } else {
            sampler.sampleFor(parameters.getRpo().dividedBy(START_TIMES_PER_RPO));
        }
        long linkStartNanos = System.nanoTime();
        long initialBytes = link.getStatus().northToSouthBytes();
        if (parameters.scenario() == OverloadParameters.Scenario.RESYNC) {
            sampler.sampleUntilProtected(timeout);
            resyncSeconds = TimeWindow.endNow(startNanos).getSeconds();
            progressListener.accept("every group is protected");
        }
        sampler.sampleFor(Duration.ofMillis(parameters.durationMillis()));
        LinkStatus status = link.getStatus();
        return status.toSettings().computeTransferSeconds(status.northToSouthBytes() - initialBytes)
                / TimeWindow.endNow(linkStartNanos).getSeconds();
    }

    private LagAudit auditStandbys(long cutNanos) throws IOException {
        progressListener.accept("the link is cut; taking over in south and reading its disks");
        operations.runJob(JobAction.TAKEOVER, SOUTH, GroupSelection.ALL, true);
        var audit = new LagAudit(cutNanos, parameters.getRpo());
        for (OverloadLoad load : listLoads()) {
            load.auditStandbys(audit, sampler);
        }
        return audit;
    }

    private List<OverloadLoad> listLoads() {
        return List.of(heavyLoad, lightLoad, controlLoad);
    }
}
