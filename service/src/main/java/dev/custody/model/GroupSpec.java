package dev.custody.model;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The validated definition of a protection group. A lower {@code priority} goes first.
 *
 * @param autoTakeoverMillis the peer's silence after which the standby takes over. It saves the operator's reaction
 *     time, and is null by default because every link cut then splits the group (journal/automatic-takeover.md).
 * @param splitMirroring whether the sides of a split mirror into peer branches; absent, and so true, in data of 0.1.0
 * @param limits null if the group has none
 * @param startAfter the groups whose servers must be ready before this group's start, sorted by name
 */
public record GroupSpec(
        @Wire(1) @Stored("name") String name,
        @Wire(2) @Stored("priority") int priority,
        @Wire(3) @Stored("rpoMillis") long rpoMillis,
        @Wire(4) @Stored("rpoPolicy") RpoPolicy rpoPolicy,
        @Wire(5) @Stored("labels") Map<String, String> labels,
        @Wire(6) @Stored("servers") List<ServerSpec> servers,
        @Wire(7) @Stored("autoTakeoverMillis") @Nullable Long autoTakeoverMillis,
        @Wire(8) @Stored("splitMirroring") Boolean splitMirroring,
        @Wire(20) @Stored("limits") @Nullable Limits limits,
        @Wire(31) @Stored("recoveryPoints") List<PointSchedule> recoveryPoints,
        @Wire(500) @Stored("startAfter") List<String> startAfter,

        @Wire(60) @Stored("onIsolation") OnIsolation onIsolation) {

    public GroupSpec {
        splitMirroring = Objects.requireNonNullElse(splitMirroring, true);
        recoveryPoints = Objects.requireNonNullElse(recoveryPoints, List.of());
        startAfter = Objects.requireNonNullElse(startAfter, List.of());
        onIsolation = Objects.requireNonNullElse(onIsolation, OnIsolation.CONTINUE);
    }

    public GroupSpec(
            String name,
            int priority,
            long rpoMillis,
            RpoPolicy rpoPolicy,
            Map<String, String> labels,
            List<ServerSpec> servers) {
        this(name, priority, rpoMillis, rpoPolicy, labels, servers, null, true);
    }

    public GroupSpec(
            String name,
            int priority,
            long rpoMillis,
            RpoPolicy rpoPolicy,
            Map<String, String> labels,
            List<ServerSpec> servers,
            @Nullable Long autoTakeoverMillis,
            Boolean splitMirroring) {
        this(
                name,
                priority,
                rpoMillis,
                rpoPolicy,
                labels,
                servers,
                autoTakeoverMillis,
                splitMirroring,
                null,
                List.of(),
                List.of(),
                OnIsolation.CONTINUE);
    }

    /** The requests and bytes per second that all clients together may read and write. Null is unlimited. */
    public record Limits(
            @Wire(1) @Stored("iops") @Nullable Long iops,
            @Wire(2) @Stored("bandwidthBytes") @Nullable Long bandwidthBytes) {}

    /** Whether writers are slowed to hold the recovery point objective. */
    public enum RpoPolicy {
        /** While the standby can take deltas. */
        @Wire(1)
        @Stored("ENFORCE")
        ENFORCE,
        @Wire(2)
        @Stored("REPORT")
        REPORT,
        /** Also during a cut, a split or an outage of the standby. */
        @Wire(3)
        @Stored("STRICT")
        STRICT
    }

    /** What an active region does while it reaches neither its peer nor the witness. */
    public enum OnIsolation {
        @Wire(1)
        @Stored("CONTINUE")
        CONTINUE,
        /** It acknowledges no write, so an automatic takeover never makes a second writer. */
        @Wire(2)
        @Stored("HOLD")
        HOLD
    }

    /** The result has no automatic takeover and no dependencies, because it is a clone or a deleted group. */
    public GroupSpec withServers(String newName, List<ServerSpec> newServers) {
        return new GroupSpec(
                newName,
                priority,
                rpoMillis,
                rpoPolicy,
                labels,
                newServers,
                null,
                splitMirroring,
                limits,
                recoveryPoints,
                List.of(),
                OnIsolation.CONTINUE);
    }

    /** Also drops each server that had only those disks. */
    public GroupSpec withoutDisks(List<String> diskNames) {
        List<ServerSpec> keptServers = servers.stream()
                .filter(server -> server.disks().isEmpty() || !diskNames.containsAll(server.listDiskNames()))
                .map(server -> new ServerSpec(
                        server.name(),
                        server.bootOrder(),
                        server.driver(),
                        server.parameters(),
                        server.hosts(),
                        server.disks().stream()
                                .filter(disk -> !diskNames.contains(disk.name()))
                                .toList()))
                .toList();
        return withRestoredServers(keptServers);
    }

    /** Keeps every other field. */
    public GroupSpec withRestoredServers(List<ServerSpec> restoredServers) {
        return new GroupSpec(
                name,
                priority,
                rpoMillis,
                rpoPolicy,
                labels,
                restoredServers,
                autoTakeoverMillis,
                splitMirroring,
                limits,
                recoveryPoints,
                startAfter,
                onIsolation);
    }

    public GroupSpec withoutLabels() {
        return new GroupSpec(
                name,
                priority,
                rpoMillis,
                rpoPolicy,
                Map.of(),
                servers,
                autoTakeoverMillis,
                splitMirroring,
                limits,
                recoveryPoints,
                startAfter,
                onIsolation);
    }

    public GroupSpec withRecoveryPoints(List<PointSchedule> schedules) {
        return new GroupSpec(
                name,
                priority,
                rpoMillis,
                rpoPolicy,
                labels,
                servers,
                autoTakeoverMillis,
                splitMirroring,
                limits,
                schedules,
                startAfter,
                onIsolation);
    }

    public GroupSpec withStartAfter(List<String> groupNames) {
        return new GroupSpec(
                name,
                priority,
                rpoMillis,
                rpoPolicy,
                labels,
                servers,
                autoTakeoverMillis,
                splitMirroring,
                limits,
                recoveryPoints,
                groupNames,
                onIsolation);
    }

    /** Only a deleted group has no servers. Its log stays, for its backups and for a later group of the same name. */
    public boolean describesDeletedGroup() {
        return servers.isEmpty();
    }

    public @Nullable ServerSpec findServer(String serverName) {
        return servers.stream()
                .filter(server -> server.name().equals(serverName))
                .findFirst()
                .orElse(null);
    }

    public List<DiskSpec> listDisks() {
        return servers.stream().flatMap(server -> server.disks().stream()).toList();
    }
}
