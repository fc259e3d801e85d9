package dev.custody.servers;

import dev.custody.model.ServerSpec;
import dev.custody.model.Wire;
import dev.custody.transport.Message;
import java.util.List;
import java.util.UUID;

/** The protocol between a group's primary and the hosts of its servers. Both messages state a complete state. */
public sealed interface ServerMessage extends Message {
    /** What a host does with one server. */
    enum Action {
        /** Start it unless it runs at the directive's epoch or a later one, and restart it when it exits. */
        @Wire(1)
        RUN,
        /** Neither start nor stop it. */
        @Wire(2)
        OBSERVE,
        @Wire(3)
        STOP
    }

    record Assignment(@Wire(1) ServerSpec server, @Wire(2) Action action) {}

    /**
     * From the primary to a host.
     *
     * @param assignments all the group's servers on that host
     * @param unlistedAction what to do with any other server of the group, which a spec change has moved or removed
     */
    @Wire(30)
    record ServerDirective(
            @Wire(1) UUID groupId,
            @Wire(2) String groupName,
            @Wire(3) DirectiveVersion version,
            @Wire(4) long epoch,
            @Wire(5) List<Assignment> assignments,
            @Wire(6) Action unlistedAction)
            implements ServerMessage {}

    /**
     * From a host to the primary: the answer to each directive, and again whenever its content changes.
     *
     * @param settled whether every action of directive {@code version} has succeeded, failed or timed out
     * @param runningServers includes those that are starting or stopping
     */
    @Wire(31)
    record ServerReport(
            @Wire(1) UUID groupId,
            @Wire(2) DirectiveVersion version,
            @Wire(3) boolean settled,
            @Wire(4) List<String> runningServers)
            implements ServerMessage {}
}
