package dev.custody.group.primary;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.group.primary.ServerSupervisor.OwnerTable;
import dev.custody.group.state.AuditedChange;
import dev.custody.group.state.DiskOwners;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.Handover;
import dev.custody.group.state.ServerStops.Stop;
import dev.custody.model.FeatureLevels;
import dev.custody.model.HandoverStatus.Phase;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads and changes the disks' owners for one plan, whose servers attach at {@code epoch}. */
final class PrimaryOwnerLog implements ServerSupervisor.OwnerLog {
    private final PrimaryContext context;
    private final long epoch;
    private final long moveIndex;
    private final Supplier<@Nullable List<String>> stopRequestIds;
    private final Runnable reportListener;

    /** Cached, because the supervisor asks on every tick. */
    private OwnerTable table = OwnerTable.EMPTY;

    /** {@code stopRequestIds} supplies the requests that wait for the plan, or null if it may begin no further stop. */
    PrimaryOwnerLog(
            PrimaryContext context,
            long epoch,
            Supplier<@Nullable List<String>> stopRequestIds,
            Runnable reportListener) {
        this.reportListener = reportListener;
        this.context = context;
        this.epoch = epoch;
        this.moveIndex = context.getCommitted().getHandovers().getMoveIndex();
        this.stopRequestIds = stopRequestIds;
    }

    @Override
    public OwnerTable getOwnerTable() {
        GroupState state = context.getCommitted();
        long logIndex = Math.max(
                state.getOwners().getLogIndex(),
                Math.max(
                        state.getServerStops().getLogIndex(),
                        state.getHandovers().getLogIndex()));
        if (logIndex != table.logIndex()) {
            table = new OwnerTable(
                    logIndex,
                    state.getCustody().current().isActive()
                            ? state.getOwners().mapOwnersByName(listDiskNames(state), context.getRecoveryTerm())
                            : Map.of(),
                    state.getOwners().copyInstanceIds(),
                    new TreeMap<>(state.getServerStops().getStops()),
                    state.getOwners().listKilledServers(),
                    state.getHandovers().listHandovers().stream()
                            .filter(handover -> handover.instances() != null)
                            .toList());
        }
        return table;
    }

    /** A plan that a proposed custody change or move has outdated assigns nothing, and is about to be replaced. */
    @Override
    public long assignDisks(List<String> diskNames, DiskOwners.@Nullable Owner owner, @Nullable String serverName) {
        GroupState state = context.getProposed();
        if (state.getCustody().isActiveSince(epoch) && state.getHandovers().getMoveIndex() == moveIndex) {
            List<Integer> diskNumbers =
                    diskNames.stream().map(listDiskNames(state)::indexOf).toList();
            context.propose(new GroupCommand.AssignDisks(diskNumbers, owner, serverName, context.getRecoveryTerm()));
        }
        return state.getOwners().getLogIndex();
    }

    @Override
    public boolean logStops(Map<UUID, Stop> stops) {
        List<String> requestIds = stopRequestIds.get();
        Map<UUID, Stop> changedStops = new TreeMap<>();
        stops.forEach((instanceId, stop) -> {
            Stop logged = context.getProposed().getServerStops().getStops().get(instanceId);
            if (logged == null ? requestIds == null && !stop.isKilled() : logged.isKilled()) {
                return;
            }
            Set<String> mergedIds = new LinkedHashSet<>(logged == null ? List.of() : logged.requestIds());
            mergedIds.addAll(requireNonNullElse(requestIds, List.of()));
            var merged = new Stop(stop.host(), stop.serverName(), List.copyOf(mergedIds), stop.isKilled());
            if (!merged.equals(logged)) {
                changedStops.put(instanceId, merged);
            }
        });
        if (!changedStops.isEmpty()) {
            context.propose(new GroupCommand.StopInstances(
                    changedStops, context.getLoop().getWallClockMillis()));
        }
        return getOwnerTable().stops().keySet().containsAll(stops.keySet());
    }

    @Override
    public void removeInstances(List<UUID> instanceIds) {
        context.propose(new GroupCommand.RemoveInstances(instanceIds, List.of()));
    }

    @Override
    public void endMigration(Handover migration, @Nullable String cancellationReason) {
        Handover latest = context.getProposed().getHandovers().findHandover(migration.serverName());
        if (latest != null && latest.logIndex() == migration.logIndex() && latest.hasPhase(Phase.PENDING)) {
            AuditedChange audit = context.getRegions().featureLevel() >= FeatureLevels.SECOND
                    ? AuditedChange.describeMigration(
                            migration, cancellationReason, context.getLoop().getWallClockMillis())
                    : null;
            context.propose(
                    cancellationReason == null
                            ? new GroupCommand.CompleteHandover(migration.serverName(), audit)
                            : new GroupCommand.CancelHandover(migration.serverName(), cancellationReason, audit));
        }
    }

    @Override
    public boolean hasServerMoved() {
        return context.getCommitted().getHandovers().getMoveIndex() != moveIndex;
    }

    @Override
    public void handleChangedReport() {
        reportListener.run();
    }

    @Override
    public void confirmTerm(Runnable callback) {
        context.getLog().confirmTerm(callback);
    }

    private static List<String> listDiskNames(GroupState state) {
        return requireNonNull(state.getChain().getLayout(), "an active group has a spec")
                .diskNames();
    }
}
