package dev.custody.servers;

import dev.custody.model.ServerSpec;
import dev.custody.servers.ServerMessage.MigrationEndpoint;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ServerDriver} that moves a virtual machine's memory. A migration is named by the log index of its
 * declaration. Each call may be repeated.
 */
public interface MigrationDriver {
    /** Returns the migration that an adopted instance has joined, and not left by {@link #resumeInstance}. */
    @Nullable
    Long findAdoptedMigration(ServerInstance instance);

    /** Throws while the host shuts down. */
    void checkHostRunning() throws IOException;

    /** Starts a machine that stays paused. If this throws, nothing has been started. */
    void startIncomingInstance(ServerInstance instance, ServerSpec server, long migrationIndex) throws IOException;

    /** Returns null while the machine is still starting. */
    @Nullable
    MigrationEndpoint listenForMemory(ServerInstance instance) throws IOException;

    /**
     * Describes which disk is at which of the machine's device addresses. The guest knows a disk only by that address, so two machines
     * must have equal descriptions if one is to continue the other.
     */
    String describeDisks(ServerInstance instance) throws IOException;

    /** Returns whether a freeze has begun on this host, also under an earlier run of the node, and its thaw has not succeeded. */
    boolean isFrozen(ServerInstance instance) throws IOException;

    void sendMemory(ServerInstance instance, long migrationIndex, MigrationEndpoint endpoint) throws IOException;

    /**
     * Returns whether all the memory is sent or received, which leaves the machine paused. Throws if the transfer has failed, and a
     * {@link MonitorTimeoutException} if the machine does not answer.
     */
    boolean isMemoryTransferred(ServerInstance instance) throws IOException;

    /** Ends any transfer, and lets the machine run. Returns false if the transfer has yet to end. */
    boolean resumeInstance(ServerInstance instance) throws IOException;
}
