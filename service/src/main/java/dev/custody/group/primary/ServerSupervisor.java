package dev.custody.group.primary;

import dev.custody.group.state.DiskOwners;
import dev.custody.group.state.Handover;
import dev.custody.group.state.ServerStops;
import dev.custody.model.RegionHosts;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerLogs;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts and stops the managed servers of one shard's groups. All calls and callbacks run on the event loop. */
public interface ServerSupervisor {
    /** A host thaws a server this long after it was ordered to freeze it. */
    Duration FREEZE_TIMEOUT = Duration.ofSeconds(10);

    /** What to do with a group's managed servers. */
    enum Goal {
        /** Start those that are not running, in boot order, and restart those that exit. */
        RUNNING,
        /** Only observe: the peer may hold newer custody. */
        UNCHANGED,
        /** Stop them in reverse boot order. */
        STOPPED
    }

    /**
     * A primary's order. A host ignores one whose (term, sequence) is below the highest it has seen for the group.
     *
     * @param epoch servers attach to {@code GROUP/DISK@epoch}; one still running with a lower value must be replaced
     * @param servers only those with a driver
     */
    record Plan(
            UUID groupId,
            String groupName,
            long term,
            long sequence,
            long epoch,
            Goal goal,
            List<ServerSpec> servers,
            String homeNode,
            List<String> startAfter) {}

    /**
     * The committed {@link DiskOwners} and {@link ServerStops}, as of the entry {@code logIndex}.
     *
     * @param owners by disk name
     * @param instanceIds the instances that may be running, by host and then by server name
     * @param stops by instance ID
     * @param killedServers those that a stop of the group has killed, since an instance last started
     * @param migrations the latest handover of each managed server that had an instance then
     */
    record OwnerTable(
            long logIndex,
            Map<String, DiskOwners.Owner> owners,
            Map<String, Map<String, UUID>> instanceIds,
            Map<UUID, ServerStops.Stop> stops,
            List<String> killedServers,
            List<Handover> migrations) {
        public static final OwnerTable EMPTY = new OwnerTable(0, Map.of(), Map.of(), Map.of(), List.of(), List.of());

        public Map<String, UUID> getInstanceIds(String host) {
            return instanceIds.getOrDefault(host, Map.of());
        }

        public List<UUID> listOwnerInstanceIds(String host) {
            return owners.values().stream()
                    .filter(owner -> owner.host().equals(host))
                    .map(DiskOwners.Owner::instanceId)
                    .distinct()
                    .sorted()
                    .toList();
        }
    }

    /** A plan's access to {@link DiskOwners}. An instance may start only once its assignment is committed. */
    interface OwnerLog {
        OwnerTable getOwnerTable();

        /**
         * Proposes the assignment, and returns the {@code logIndex} from which an {@link OwnerTable} includes it.
         * {@code serverName} is null exactly if {@code owner} is.
         */
        long assignDisks(List<String> diskNames, DiskOwners.@Nullable Owner owner, @Nullable String serverName);

        /** Proposes what the log lacks of {@code stops}, with the waiting requests' IDs. Returns whether each instance has a committed stop. */
        boolean logStops(Map<UUID, ServerStops.Stop> stops);

        void removeInstances(List<UUID> instanceIds);

        /** Proposes the end of a pending migration: its completion if {@code cancellationReason} is null. */
        void endMigration(Handover migration, @Nullable String cancellationReason);

        /** Returns whether a server has moved since the plan was made, so that the plan is about to be replaced. */
        boolean hasServerMoved();

        /** Is called when the result of {@link #listServersNotRunning} may have changed. */
        void handleChangedReport();

        /** Runs {@code callback} only if this node is still the group's primary after this call. */
        void confirmTerm(Runnable callback);
    }

    /**
     * Replaces the group's plan, and keeps working toward it. For {@code STOPPED}, calls {@code onStopped} once, when all
     * servers have stopped or the grace period has ended.
     */
    void applyPlan(Plan plan, OwnerLog ownerLog, Consumer<StopResult> onStopped);

    /** Forgets the group's plan and leaves its servers alone: this node is no longer the primary. */
    void withdrawPlan(UUID groupId);

    List<RegionHosts.Host> listRegionHosts();

    Hooks getHooks();

    /** Returns whether the plan has a host that runs, or may run, one of the group's servers. */
    boolean hasHosts(UUID groupId);

    List<String> listRunningServers(UUID groupId);

    /** Lists the plan's servers that are not confirmed as running. */
    List<ServerCondition> listServersNotRunning(UUID groupId);

    /** Returns how the server's instance on {@code host} differs from its next start, or null if the host has reported no difference. */
    @Nullable
    String findRestartReason(UUID groupId, String host, String serverName);

    /** Calls back at most once: with null if the server is frozen, and otherwise with the reason. Running the result thaws it. */
    Runnable freezeServer(String host, UUID groupId, ServerSpec server, Consumer<@Nullable String> callback);

    /** Like {@link #freezeServer}, but runs no command. Running the result discards the callback. It needs feature level 2. */
    Runnable predictFreeze(String host, UUID groupId, String serverName, Consumer<@Nullable String> callback);

    /** Calls back with null if {@code host} does not answer, or cannot read them. */
    void readLogs(String host, String groupName, String serverName, Consumer<@Nullable ServerLogs> callback);
}
