package dev.custody.control.ensemble;

import dev.custody.control.ensemble.MemberReport.Phase;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's relation to its region's ensemble. {@code localMember} is null unless the node embeds a member. */
public record EnsembleAccess(Ensemble ensemble, @Nullable EmbeddedMember localMember) {
    private static final Logger LOG = LoggerFactory.getLogger(EnsembleAccess.class);
    private static final Duration LOCAL_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration REMOTE_POLL_INTERVAL = Duration.ofMillis(200);

    /** Starts a member in {@code dataDirectory} if the ensemble lists {@code nodeName}. */
    public static EnsembleAccess start(
            Ensemble ensemble,
            String nodeName,
            String bindHost,
            Path dataDirectory,
            Supplier<@Nullable UUID> regionId,
            Consumer<Throwable> fatalHandler)
            throws IOException {
        ZooKeeperMember member = ensemble.findMember(nodeName);
        if (member == null) {
            return new EnsembleAccess(ensemble, null);
        }
        EmbeddedMember localMember =
                new EmbeddedMember(ensemble, member, bindHost, dataDirectory, regionId, fatalHandler);
        localMember.start();
        return new EnsembleAccess(ensemble, localMember);
    }

    /**
     * Blocks until a client can connect. ZooKeeper's own client would sleep for up to 2 s between attempts.
     *
     * @param reasonListener receives the reason why the members hold no election, or null if there is none
     */
    public void awaitQuorum(Consumer<@Nullable String> reasonListener) throws InterruptedException {
        LOG.info("waiting for a ZooKeeper quorum of {}", ensemble.listNames());
        while (!pollQuorum(reasonListener)) {
            Thread.sleep(localMember == null ? REMOTE_POLL_INTERVAL : LOCAL_POLL_INTERVAL);
        }
        reasonListener.accept(null);
    }

    /** Asks all members for their state. {@code statedNodes} are the region's nodes according to the operator. */
    public RecoveryPlan planRecovery(List<String> statedNodes, String requestId) {
        return RecoveryPlan.planRecovery(ensemble, RecoveryPort.fetchReports(ensemble), statedNodes, requestId);
    }

    /** Asks all members, and returns the phases of those that answer, by name. */
    public Map<String, Phase> fetchPhases() {
        return RecoveryPort.fetchReports(ensemble).stream()
                .collect(Collectors.toMap(MemberReport::name, MemberReport::phase));
    }

    private boolean pollQuorum(Consumer<@Nullable String> reasonListener) {
        if (localMember != null) {
            reasonListener.accept(localMember.findWaitReason());
            return localMember.isServing();
        }
        List<MemberReport> reports = RecoveryPort.fetchReports(ensemble);
        reasonListener.accept(Admission.decideAdmission(ensemble, reports).findWaitReason());
        return reports.stream().anyMatch(report -> report.phase() == Phase.SERVING && report.isCompatible());
    }
}
