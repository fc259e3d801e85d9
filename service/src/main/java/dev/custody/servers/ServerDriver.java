package dev.custody.servers;

import dev.custody.model.ServerLogs;
import dev.custody.model.ServerSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Starts, stops and inspects servers on this host. The methods that throw {@link IOException} may block, and are
 * called off the event loop: concurrently for different servers, but one at a time for each.
 */
public interface ServerDriver extends MigrationDriver {
    /** The state of an instance. */
    enum State {
        RUNNING,
        /** Something other than the driver has suspended it. */
        PAUSED,
        /** It suspended itself because a write found no space, and the driver has told it to try again. */
        OUT_OF_SPACE,
        /** The server has exited but left parts running, or its host is shutting down. It must be stopped. */
        EXITING,
        /** Nothing of it remains, and the driver has forgotten it. */
        EXITED
    }

    /**
     * The order in which a group's servers start.
     *
     * @param bootOrders by the name of each server on this host
     * @param startAfter the groups whose servers start earlier
     */
    record StartOrder(Map<String, Integer> bootOrders, List<String> startAfter) {}

    /** A host that shuts down stops its servers in the reverse order. */
    void setStartOrder(String groupName, StartOrder order);

    /** Returns the instances that an earlier run of this node left running. */
    List<ServerInstance> listAdoptedInstances();

    /** Returns whether the driver's own record of {@code instance} shows a stop, which the group's log may lack. */
    boolean wasStopRequested(ServerInstance instance);

    /** Returns the time between {@link #requestStop} and {@link #killInstance}. */
    Duration getStopGrace(String driverName);

    /** Returns a digest of the type, command and template with which the driver starts a server, or null if it is not defined. */
    @Nullable
    UUID findDriverDigest(String driverName);

    /** If this throws, nothing has been started. */
    void startInstance(ServerInstance instance, ServerSpec server) throws IOException;

    State inspectInstance(ServerInstance instance) throws IOException;

    /**
     * Asks the server to flush and exit, without waiting for it. It is called again only if it throws or the node
     * restarts.
     */
    void requestStop(ServerInstance instance) throws IOException;

    void killInstance(ServerInstance instance) throws IOException;

    ServerLogs readLogs(String groupName, String serverName) throws IOException;
}
