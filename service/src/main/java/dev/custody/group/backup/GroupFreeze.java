package dev.custody.group.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.primary.ServerSupervisor;
import dev.custody.group.state.Handover;
import dev.custody.model.FeatureLevels;
import dev.custody.model.GroupSpec;
import dev.custody.model.HandoverStatus;
import dev.custody.model.ServerSpec;
import dev.custody.model.WriteRestriction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Freezes all of a group's servers at once, runs one task, and thaws them. A host keeps a server frozen for
 * {@link ServerSupervisor#FREEZE_TIMEOUT} from the order's arrival, so its answer is a lease that counts from the sending.
 */
final class GroupFreeze {
    /** Allows for a host's faster clock. */
    private static final Duration LEASE =
            ServerSupervisor.FREEZE_TIMEOUT.multipliedBy(4).dividedBy(5);

    private final PrimaryContext context;
    private final Consumer<@Nullable String> task;
    private final long startMillis;
    private final long ownersLogIndex;
    private final long stopsLogIndex;
    private final GroupSpec spec;
    private final Map<String, String> failuresByServer = new TreeMap<>();
    private final List<Runnable> thaws = new ArrayList<>();
    private int pendingCount;
    private boolean hasEnded;

    /** {@code task} receives null if every server is frozen while it runs, and otherwise the reason. */
    GroupFreeze(PrimaryContext context, Consumer<@Nullable String> task) {
        this.context = context;
        this.task = task;
        startMillis = context.getLoop().getMonotonicMillis();
        ownersLogIndex = context.getProposed().getOwners().getLogIndex();
        stopsLogIndex = context.getProposed().getServerStops().getLogIndex();
        spec = getSpec();
    }

    /** A dry run freezes nothing, and asks the hosts whether they could. A host of release 0.4.0 cannot be asked. */
    void startFreeze(ServerControl servers, WriteRestriction restriction, boolean isDryRun) {
        for (ServerSpec server : spec.servers()) {
            String obstacle = findObstacle(server, servers.getHost(server, context.getProposed()), restriction);
            failuresByServer.put(server.name(), requireNonNullElse(obstacle, "its freeze timed out"));
            if (obstacle == null && isDryRun && context.getRegions().featureLevel() < FeatureLevels.SECOND) {
                failuresByServer.remove(server.name());
            } else if (obstacle == null) {
                pendingCount++;
                Consumer<@Nullable String> callback = failure -> recordAnswer(server.name(), failure);
                thaws.add(isDryRun ? servers.predictFreeze(server, callback) : servers.freezeServer(server, callback));
            }
        }
        context.getLoop().schedule(pendingCount == 0 ? Duration.ZERO : LEASE, this::endFreeze);
    }

    /** A freeze that waits for held writes could complete after its thaw, and a migration would leave the thaw on the wrong host. */
    private @Nullable String findObstacle(ServerSpec server, String host, WriteRestriction restriction) {
        Handover handover = context.getProposed().getHandovers().findHandover(server.name());
        if (server.driver() == null) {
            return "it has no driver";
        }
        if (restriction != WriteRestriction.NONE && restriction != WriteRestriction.PACED) {
            return "its writes are held";
        }
        if (context.getProposed().getServerStops().getStops().values().stream()
                .anyMatch(stop ->
                        stop.serverName().equals(server.name()) && stop.host().equals(host))) {
            return "it is stopping";
        }
        return handover != null && handover.hasPhase(HandoverStatus.Phase.PENDING) ? "it is being migrated" : null;
    }

    private void recordAnswer(String serverName, @Nullable String failure) {
        if (context.getLoop().getMonotonicMillis() - startMillis < LEASE.toMillis()) {
            failuresByServer.compute(serverName, (_, _) -> failure);
        }
        if (--pendingCount == 0) {
            endFreeze();
        }
    }

    private void endFreeze() {
        if (hasEnded) {
            return;
        }
        hasEnded = true;
        if (!context.isStopped()) {
            task.accept(findFailure());
        }
        thaws.forEach(Runnable::run);
    }

    private @Nullable String findFailure() {
        if (!failuresByServer.isEmpty()) {
            String serverName = failuresByServer.keySet().iterator().next();
            return "server %s was not frozen: %s".formatted(serverName, failuresByServer.get(serverName));
        }
        return context.getProposed().getOwners().getLogIndex() == ownersLogIndex
                        && context.getProposed().getServerStops().getLogIndex() == stopsLogIndex
                        && getSpec().servers().equals(spec.servers())
                ? null
                : "a server started, stopped or changed during the freeze";
    }

    private GroupSpec getSpec() {
        return requireNonNull(context.getProposed().getChain().getLayout()).spec();
    }
}
