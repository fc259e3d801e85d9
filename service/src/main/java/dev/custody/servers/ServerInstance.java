package dev.custody.servers;

import dev.custody.model.ServerSpec;
import dev.custody.model.Stored;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One run of a server. A driver stores it, so that a restarted node can adopt the server.
 *
 * @param instanceId random, and different for every start
 * @param epoch the server attaches to {@code GROUP/DISK@epoch/instanceId}
 * @param version the directive that started it; after a restart the host still ignores older ones
 * @param diskNames the disks that it owned at its start, in the order in which it got them
 * @param definition null if release 0.4.0 or earlier started it
 */
public record ServerInstance(
        @Stored("instanceId") UUID instanceId,
        @Stored("groupName") String groupName,
        @Stored("serverName") String serverName,
        @Stored("driverName") String driverName,
        @Stored("epoch") long epoch,
        @Stored("version") DirectiveVersion version,
        @Stored("diskNames") List<String> diskNames,
        @Stored("definition") @Nullable Definition definition) {
    /**
     * What the instance was started with. The group file and the node's configuration can both change while it runs.
     *
     * @param driverDigest the result of {@link ServerDriver#findDriverDigest}
     */
    public record Definition(
            @Stored("parameters") Map<String, String> parameters,
            @Stored("driverDigest") @Nullable UUID driverDigest) {}

    public ServerInstance {
        // The records of 0.1.0 lack them.
        diskNames = Objects.requireNonNullElse(diskNames, List.of());
    }

    public String formatExportName(String diskName) {
        return groupName + "/" + diskName + "@" + epoch + "/" + instanceId;
    }

    /** Returns {@code presentServer} with the parameters that this instance has, if those are known. */
    ServerSpec applyParameters(ServerSpec presentServer) {
        return definition == null
                ? presentServer
                : new ServerSpec(
                        serverName,
                        presentServer.bootOrder(),
                        driverName,
                        definition.parameters(),
                        presentServer.hosts(),
                        presentServer.disks());
    }

    /** Returns how a start of {@code presentServer} would differ from this instance, or null if it would not. */
    @Nullable
    String findDifference(ServerSpec presentServer, @Nullable UUID presentDriverDigest) {
        if (definition == null) {
            return "an earlier release started it, and did not record its definition";
        }
        if (!driverName.equals(presentServer.driver())) {
            return "it started with driver %s, and now has driver %s".formatted(driverName, presentServer.driver());
        }
        if (!diskNames.equals(presentServer.listDiskNames())) {
            return "it started with the disks %s, and now has %s".formatted(diskNames, presentServer.listDiskNames());
        }
        if (!definition.parameters().equals(presentServer.parameters())) {
            return "its parameters have changed since it started";
        }
        return Objects.equals(definition.driverDigest(), presentDriverDigest)
                ? null
                : "the definition of driver %s on its host has changed since it started".formatted(driverName);
    }
}
