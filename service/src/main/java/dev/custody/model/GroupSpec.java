package dev.custody.model;

import java.util.List;
import java.util.Map;

/** The validated definition of a protection group. A lower {@code priority} goes first. */
public record GroupSpec(
        String name,
        int priority,
        long rpoMillis,
        RpoPolicy rpoPolicy,
        Map<String, String> labels,
        List<ServerSpec> servers) {
    /** Whether writers are slowed to hold the recovery point objective. */
    public enum RpoPolicy {
        ENFORCE,
        REPORT
    }

    public GroupSpec withServers(String newName, List<ServerSpec> newServers) {
        return new GroupSpec(newName, priority, rpoMillis, rpoPolicy, labels, newServers);
    }

    /** Only a deleted group has no servers. Its log stays, for its backups and for a later group of the same name. */
    public boolean describesDeletedGroup() {
        return servers.isEmpty();
    }

    public List<DiskSpec> listDisks() {
        return servers.stream().flatMap(server -> server.disks().stream()).toList();
    }
}
