package dev.custody.group.primary;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.ServerSupervisor.OwnerTable;
import dev.custody.group.state.DiskOwners;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads and changes the disks' owners for one plan, whose servers attach at {@code epoch}. */
final class PrimaryOwnerLog implements ServerSupervisor.OwnerLog {
    private final PrimaryContext context;
    private final long epoch;

    /** Cached, because the supervisor asks on every tick. */
    private OwnerTable table = OwnerTable.EMPTY;

    PrimaryOwnerLog(PrimaryContext context, long epoch) {
        this.context = context;
        this.epoch = epoch;
    }

    @Override
    public OwnerTable getOwnerTable() {
        GroupState state = context.getCommitted();
        long logIndex = state.getOwners().getLogIndex();
        if (logIndex != table.logIndex()) {
            table = new OwnerTable(
                    logIndex,
                    state.getCustody().current().isActive()
                            ? state.getOwners().mapOwnersByName(listDiskNames(state), context.getRecoveryTerm())
                            : Map.of(),
                    state.getOwners().copyInstanceIds(),
                    state.getOwners().listKilledServers());
        }
        return table;
    }

    /** A plan that a proposed custody change has outdated assigns nothing, and is about to be replaced. */
    @Override
    public long assignDisks(List<String> diskNames, DiskOwners.@Nullable Owner owner, @Nullable String serverName) {
        GroupState state = context.getProposed();
        if (state.getCustody().isActiveSince(epoch)) {
            List<Integer> diskNumbers =
                    diskNames.stream().map(listDiskNames(state)::indexOf).toList();
            context.propose(new GroupCommand.AssignDisks(diskNumbers, owner, serverName, context.getRecoveryTerm()));
        }
        return state.getOwners().getLogIndex();
    }

    @Override
    public void removeInstances(List<UUID> instanceIds, List<String> killedServers) {
        context.propose(new GroupCommand.RemoveInstances(instanceIds, killedServers));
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
