package dev.custody.servers;

import dev.custody.model.Stored;
import java.util.UUID;

/**
 * One run of a server. A driver stores it, so that a restarted node can adopt the server.
 *
 * @param instanceId random, and different for every start
 * @param epoch the server attaches to {@code GROUP/DISK@epoch}
 * @param version the directive that started it; after a restart the host still ignores older ones
 */
public record ServerInstance(
        @Stored("instanceId") UUID instanceId,
        @Stored("groupName") String groupName,
        @Stored("serverName") String serverName,
        @Stored("driverName") String driverName,
        @Stored("epoch") long epoch,
        @Stored("version") DirectiveVersion version) {
    public String formatExportName(String diskName) {
        return groupName + "/" + diskName + "@" + epoch;
    }
}
