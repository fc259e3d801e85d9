package dev.custody.servers;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.ServerSupervisor.Goal;
import dev.custody.group.primary.ServerSupervisor.OwnerLog;
import dev.custody.group.primary.ServerSupervisor.OwnerTable;
import dev.custody.group.primary.ServerSupervisor.Plan;
import dev.custody.group.state.Handover;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.ServerSpec;
import dev.custody.servers.ServerMessage.MigrationOrder;
import dev.custody.servers.ServerMessage.MigrationReport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The primary's side of a plan's live migrations. It keeps no state, so a new primary continues them. {@code sessions} is a live view. */
record MigrationCoordinator(Plan plan, OwnerLog ownerLog, Map<String, HostSession> sessions) {
    static List<String> listHosts(Handover migration) {
        Handover.Instances instances = requireNonNull(migration.instances());
        return List.of(instances.source().host(), instances.target().host());
    }

    Map<String, MigrationOrder> createOrders(String host, OwnerTable table) {
        Map<String, MigrationOrder> orders = new TreeMap<>();
        for (Handover migration : table.migrations()) {
            Handover.Instances instances = requireNonNull(migration.instances());
            boolean isPending = migration.hasPhase(Phase.PENDING);
            boolean isTarget = host.equals(instances.target().host());
            MigrationReport targetReport =
                    isPending && host.equals(instances.source().host())
                            ? findReport(instances.target().host(), migration)
                            : null;
            orders.put(
                    migration.serverName(),
                    new MigrationOrder(
                            migration.logIndex(),
                            migration.status().phase(),
                            instances.source().instanceId(),
                            instances.target().instanceId(),
                            isPending && isTarget && plan.goal() != Goal.STOPPED
                                    ? findServer(migration.serverName())
                                    : null,
                            targetReport == null ? null : targetReport.endpoint()));
        }
        return orders;
    }

    void endMigrations() {
        for (Handover migration : ownerLog.getOwnerTable().migrations()) {
            if (migration.hasPhase(Phase.PENDING)) {
                String failure = findFailure(migration);
                // The target's report is not enough: a source whose last send fails resumes by itself.
                if (failure != null || listHosts(migration).stream().allMatch(host -> isTransferred(host, migration))) {
                    ownerLog.endMigration(migration, failure);
                }
            }
        }
    }

    private @Nullable String findFailure(Handover migration) {
        if (plan.goal() == Goal.STOPPED) {
            return "the group's servers are stopping";
        }
        if (ownerLog.getOwnerTable()
                .stops()
                .containsKey(requireNonNull(migration.instances()).source().instanceId())) {
            return "the server is stopping";
        }
        for (String host : listHosts(migration)) {
            MigrationReport report = findReport(host, migration);
            if (report != null && report.error() != null) {
                return "node %s: %s".formatted(host, report.error());
            }
            if (!requireNonNull(sessions.get(host)).isResponding(PlanExecution.STOP_RESPONSE_TIMEOUT)) {
                return "node %s does not answer".formatted(host);
            }
        }
        List<MigrationReport> reports = listHosts(migration).stream()
                .map(host -> findReport(host, migration))
                .filter(Objects::nonNull)
                .filter(report -> report.endpoint() != null)
                .toList();
        if (reports.stream().anyMatch(report -> report.diskLayout() == null)) {
            return "a host has an earlier release, which cannot compare the machines' disks; upgrade both hosts first";
        }
        return reports.size() < 2 ? null : compareMachines(reports.getFirst(), reports.getLast());
    }

    /** The target stays paused until the migration completes, so one with other disks never writes. */
    private static @Nullable String compareMachines(MigrationReport source, MigrationReport target) {
        if (!Objects.equals(source.endpoint(), target.endpoint())) {
            return "the target machine has been replaced";
        }
        return Objects.equals(source.diskLayout(), target.diskLayout())
                ? null
                : "the target machine's disks have other device addresses than the source's; define the driver alike on both hosts, or use `custody server restart --to-host`";
    }

    private boolean isTransferred(String host, Handover migration) {
        MigrationReport report = findReport(host, migration);
        return report != null && report.isTransferred();
    }

    private @Nullable MigrationReport findReport(String host, Handover migration) {
        HostSession session = sessions.get(host);
        ServerMessage.ServerReport report = session == null ? null : session.getReport();
        return report == null
                ? null
                : report.migrations().stream()
                        .filter(entry -> entry.logIndex() == migration.logIndex())
                        .findFirst()
                        .orElse(null);
    }

    private @Nullable ServerSpec findServer(String serverName) {
        return plan.servers().stream()
                .filter(server -> server.name().equals(serverName))
                .findFirst()
                .orElse(null);
    }
}
