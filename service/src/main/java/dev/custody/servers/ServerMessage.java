package dev.custody.servers;

import dev.custody.group.primary.ServerSupervisor.OwnerTable;
import dev.custody.group.state.DiskOwners.Owner;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerLogs;
import dev.custody.model.ServerSpec;
import dev.custody.model.Wire;
import dev.custody.transport.Message;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The protocol between a group's primary and the hosts of its servers. Directives and reports state a complete state. */
public sealed interface ServerMessage extends Message {
    @Override
    default boolean isRelayable() {
        return true;
    }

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

    /**
     * One server of a host.
     *
     * @param diskOwners the instance that owns each of the server's disks, by disk name
     * @param grantedInstanceId the instance that may start on this host
     */
    record Assignment(
            @Wire(1) ServerSpec server,
            @Wire(2) Action action,
            @Wire(3) Map<String, UUID> diskOwners,
            @Wire(4) @Nullable UUID grantedInstanceId) {
        static Assignment create(ServerSpec server, String host, Action action, OwnerTable table) {
            Map<String, UUID> diskOwners = new TreeMap<>();
            for (String diskName : server.listDiskNames()) {
                Owner owner = table.owners().get(diskName);
                if (owner != null) {
                    diskOwners.put(diskName, owner.instanceId());
                }
            }
            return new Assignment(
                    server, action, diskOwners, table.getInstanceIds(host).get(server.name()));
        }
    }

    /** The instance must stop and, with {@code kills}, has no stop grace left. */
    record StopOrder(@Wire(1) UUID instanceId, @Wire(2) boolean kills) {
        static List<StopOrder> listOrders(String host, OwnerTable table) {
            return table.stops().entrySet().stream()
                    .filter(entry -> entry.getValue().host().equals(host))
                    .map(entry -> new StopOrder(entry.getKey(), entry.getValue().isKilled()))
                    .toList();
        }
    }

    /** Where a migration's target receives the memory, and the pre-shared TLS key of that connection, in hexadecimal. */
    record MigrationEndpoint(
            @Wire(1) String address, @Wire(2) String key) {
        @Override
        public String toString() {
            return address;
        }
    }

    /**
     * A server's latest live migration, which was declared at {@code logIndex}.
     *
     * @param incomingServer what the receiver must start as the target; null for any other host
     * @param endpoint null until the target has reported it
     */
    record MigrationOrder(
            @Wire(1) long logIndex,
            @Wire(2) Phase phase,
            @Wire(3) UUID sourceInstanceId,
            @Wire(4) UUID targetInstanceId,
            @Wire(5) @Nullable ServerSpec incomingServer,
            @Wire(6) @Nullable MigrationEndpoint endpoint) {
        UUID getOwnerInstanceId() {
            return phase == Phase.COMPLETED ? targetInstanceId : sourceInstanceId;
        }
    }

    /**
     * One host's part in the pending migration that was declared at {@code logIndex}.
     *
     * @param isTransferred whether all the memory is sent or received. The machine then stays paused until the migration ends.
     * @param diskLayout the result of {@link MigrationDriver#describeDisks}; null without {@code endpoint}, and from release 0.4.0
     */
    record MigrationReport(
            @Wire(1) long logIndex,
            @Wire(2) @Nullable MigrationEndpoint endpoint,
            @Wire(3) boolean isTransferred,
            @Wire(4) @Nullable String error,
            @Wire(5) @Nullable String diskLayout) {}

    /** Asks the primary to make {@code instanceId}, which has not started, the owner of the server's disks. */
    record StartRequest(@Wire(1) String serverName, @Wire(2) UUID instanceId) {}

    /**
     * From the primary to a host.
     *
     * @param ownersLogIndex orders the owners in directives of one version
     * @param assignments all the group's servers on that host
     * @param unlistedAction what to do with any other server of the group, which a spec change has moved or removed
     * @param stopOrders the committed stops of the host's instances, which apply under every action
     * @param abandonedVersion a higher version that the host holds from a history that the region has since lost
     * @param migrations by server name
     * @param ownerInstanceIds the host's instances that own a disk
     */
    @Wire(30)
    record ServerDirective(
            @Wire(1) UUID groupId,
            @Wire(2) String groupName,
            @Wire(3) DirectiveVersion version,
            @Wire(7) long ownersLogIndex,
            @Wire(4) long epoch,
            @Wire(5) List<Assignment> assignments,
            @Wire(6) Action unlistedAction,
            @Wire(8) List<StopOrder> stopOrders,
            @Wire(9) @Nullable DirectiveVersion abandonedVersion,
            @Wire(10) Map<String, MigrationOrder> migrations,
            @Wire(11) List<String> startAfter,
            @Wire(12) List<UUID> ownerInstanceIds)
            implements ServerMessage {}

    /**
     * From a host to the primary: the answer to each directive, and again whenever its content changes.
     *
     * @param settled whether every action of directive {@code version} has succeeded, failed or timed out
     * @param runningServers includes those that are starting or stopping
     * @param stopping whether an instance is shutting down, and its stop has not timed out
     * @param overdueInstanceIds by server name, the instances that have outlasted their stop grace, and lack the order to kill
     * @param restartReasons by server name, how an instance differs from the server's next start, which keeps it from migrating
     * @param bootOrders by server name, the boot order under which an instance was last assigned to the host
     */
    @Wire(31)
    record ServerReport(
            @Wire(1) UUID groupId,
            @Wire(2) DirectiveVersion version,
            @Wire(5) long ownersLogIndex,
            @Wire(3) boolean settled,
            @Wire(4) List<String> runningServers,
            @Wire(6) boolean stopping,
            @Wire(7) List<StartRequest> startRequests,
            @Wire(8) List<ServerCondition> conditions,
            @Wire(9) Map<String, UUID> overdueInstanceIds,
            @Wire(10) List<MigrationReport> migrations,
            @Wire(11) Map<String, String> restartReasons,
            @Wire(12) Map<String, Integer> bootOrders)
            implements ServerMessage {}

    @Wire(342)
    record FreezeOrder(
            @Wire(1) long orderId,
            @Wire(2) UUID groupId,
            @Wire(3) ServerSpec server) implements ServerMessage {}

    /** Asks for the {@link FreezeAnswer} that an order would get if the freeze command succeeded. Sent from feature level 2. */
    @Wire(345)
    record FreezeQuery(
            @Wire(1) long orderId,
            @Wire(2) UUID groupId,
            @Wire(3) String serverName) implements ServerMessage {}

    /** {@code failure} is null if the server is frozen. */
    @Wire(343)
    record FreezeAnswer(
            @Wire(1) long orderId, @Wire(2) @Nullable String failure) implements ServerMessage {}

    @Wire(344)
    record ThawOrder(@Wire(1) long orderId) implements ServerMessage {}

    @Wire(340)
    record LogQuery(
            @Wire(1) long queryId,
            @Wire(2) String groupName,
            @Wire(3) String serverName) implements ServerMessage {}

    /** {@code logs} is null if the host could not read them. */
    @Wire(341)
    record LogAnswer(
            @Wire(1) long queryId, @Wire(2) @Nullable ServerLogs logs) implements ServerMessage {}
}
