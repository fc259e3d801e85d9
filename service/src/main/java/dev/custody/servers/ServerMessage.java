package dev.custody.servers;

import dev.custody.model.ServerSpec;
import dev.custody.transport.Message;
import java.util.List;
import java.util.UUID;

/** The protocol between a group's primary and the hosts of its servers. Both messages state a complete state. */
public sealed interface ServerMessage extends Message {
    /** What a host does with one server. */
    enum Action {
        /** Start it unless it runs at the directive's epoch or a later one, and restart it when it exits. */
        RUN,
        /** Neither start nor stop it. */
        OBSERVE,
        STOP
    }

    record Assignment(ServerSpec server, Action action) {}

    /**
     * From the primary to a host.
     *
     * @param assignments all the group's servers on that host
     * @param unlistedAction what to do with any other server of the group, which a spec change has moved or removed
     */
    record ServerDirective(
            UUID groupId,
            String groupName,
            DirectiveVersion version,
            long epoch,
            List<Assignment> assignments,
            Action unlistedAction)
            implements ServerMessage {}

    /**
     * From a host to the primary: the answer to each directive, and again whenever its content changes.
     *
     * @param settled whether every action of directive {@code version} has succeeded, failed or timed out
     * @param runningServers includes those that are starting or stopping
     */
    record ServerReport(UUID groupId, DirectiveVersion version, boolean settled, List<String> runningServers)
            implements ServerMessage {}
}
