package dev.custody.control;

import dev.custody.model.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A registered node. Addresses are HOST:PORT.
 *
 * @param rack null if the node shares no failure domain with another
 * @param live whether the node has a ZooKeeper session
 * @param draining whether an operator has ordered its replicas to be moved to other nodes
 * @param maintenanceEndMillis until when its absence starts no repair, or null if it is not in maintenance
 * @param capacityBytes the size of the file system that holds its data directory
 * @param availableBytes the free space there, as last reported
 * @param replicaCount the groups that it stores or is to receive
 * @param driverNames null if the node last ran a release that did not publish them
 * @param failingDisk whether the node reports that its syncs are far slower than its peers'
 * @param bootId that of the running process; null if the node is down, and below feature level 2
 * @param hungDisk whether the node reports that it ignores replication, because its disk does not answer
 */
public record NodeStatus(
        String name,
        @Nullable String rack,
        boolean live,
        boolean storage,
        boolean draining,
        @Nullable Long maintenanceEndMillis,
        String apiAddress,
        String nbdAddress,
        String nodeAddress,
        String linkAddress,
        long capacityBytes,
        long availableBytes,
        int replicaCount,
        int primaryCount,
        @Nullable List<String> driverNames,
        boolean failingDisk,
        @Nullable Long bootId,
        boolean hungDisk) {

    /** Returns whether {@code member}, a boot of this node, is running and can acknowledge entries. */
    public boolean runsBoot(NodeId member) {
        return live && !hungDisk && member.namesBoot() && (bootId == null || bootId == member.bootId());
    }
}
