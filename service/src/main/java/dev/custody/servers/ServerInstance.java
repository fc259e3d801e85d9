package dev.custody.servers;

import dev.custody.model.Stored;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One run of a server. A driver stores it, so that a restarted node can adopt the server.
 *
 * @param instanceId random, and different for every start
 * @param epoch the server attaches to {@code GROUP/DISK@epoch/instanceId}
 * @param version the directive that started it; after a restart the host still ignores older ones
 * @param diskNames the disks that it owned at its start; null if it was started by a release without disk owners
 */
public record ServerInstance(
        @Stored("instanceId") UUID instanceId,
        @Stored("groupName") String groupName,
        @Stored("serverName") String serverName,
        @Stored("driverName") String driverName,
        @Stored("epoch") long epoch,
        @Stored("version") DirectiveVersion version,
        @Stored("diskNames") @Nullable List<String> diskNames) {
    public String formatExportName(String diskName) {
        return groupName + "/" + diskName + "@" + epoch + "/" + instanceId;
    }
}
