package dev.custody.group;

import dev.custody.model.ServerSpec;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** Starts and stops the managed servers of one shard's groups. All calls and callbacks run on the event loop. */
public interface ServerSupervisor {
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
            String homeNode) {}

    /**
     * Replaces the group's plan, and keeps working toward it. For {@code STOPPED}, calls {@code onStopped} once, when all
     * servers have stopped or the grace period has ended, with the names of those not known to have stopped.
     */
    void applyPlan(Plan plan, Consumer<List<String>> onStopped);

    /** Forgets the group's plan and leaves its servers alone: this node is no longer the primary. */
    void withdrawPlan(UUID groupId);

    List<String> listRunningServers(UUID groupId);
}
