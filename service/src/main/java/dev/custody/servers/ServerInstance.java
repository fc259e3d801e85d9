package dev.custody.servers;

import java.util.UUID;

/**
 * One run of a server. A driver stores it, so that a restarted node can adopt the server.
 *
 * @param instanceId random, and different for every start
 * @param epoch the server attaches to {@code GROUP/DISK@epoch}
 * @param version the directive that started it; after a restart the host still ignores older ones
 */
public record ServerInstance(
        UUID instanceId, String groupName, String serverName, String driverName, long epoch, DirectiveVersion version) {
    public String formatExportName(String diskName) {
        return groupName + "/" + diskName + "@" + epoch;
    }
}
