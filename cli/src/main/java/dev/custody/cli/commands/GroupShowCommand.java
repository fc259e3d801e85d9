package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;
import static dev.custody.cli.commands.Formats.formatEnum;
import static dev.custody.cli.commands.Formats.formatList;
import static dev.custody.cli.commands.Formats.formatSeconds;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupDetail;
import dev.custody.api.model.GroupView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MergedGroup;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.PeerBranchStatus;
import dev.custody.model.PointSchedule;
import dev.custody.model.RecoveryPointStatus;
import dev.custody.model.RepairProgress;
import dev.custody.model.Units;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "show", description = "Show a group's definition, custody, placement and backups.")
final class GroupShowCommand extends ClusterCommand {
    record Document(
            @JsonUnwrapped MergedGroup group,
            @Nullable GroupSpec spec,
            List<MergedBackup> backups,
            Map<String, Map<String, Long>> backupStoredBytes,
            Map<String, List<RepairProgress>> repairs,
            @JsonUnwrapped AttachmentReport attachments) {}

    @Mixin
    private GroupReference groupReference;

    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        RegionResponses<GroupDetail> details =
                reportFailures(groupReference.findInRegions(cluster, ApiClient::findGroup));
        Map<String, @Nullable GroupView> views = new LinkedHashMap<>();
        details.mapAllRegions().forEach((regionName, detail) -> {
            views.put(regionName, detail == null ? null : detail.group());
            if (detail != null && detail.group().status() == null) {
                GroupTable.reportUnavailableGroups(output, regionName, List.of(groupReference.name));
            }
        });
        Map<String, Map<String, Long>> backupStoredBytes = new LinkedHashMap<>();
        details.responses()
                .forEach((regionName, detail) -> backupStoredBytes.put(regionName, detail.backupStoredBytes()));
        MergedGroup group = MergedGroup.mergeViews(groupReference.name, views);
        Map<String, List<RepairProgress>> repairs = new LinkedHashMap<>();
        details.responses().forEach((regionName, detail) -> repairs.put(regionName, detail.repairs()));
        Document document = new Document(
                group,
                findNewestSpec(details.responses().values()),
                MergedBackup.mergeViews(details.responses().values().stream()
                        .flatMap(detail -> detail.backups().stream())
                        .toList()),
                backupStoredBytes,
                repairs,
                listAttachments(cluster, details, group));
        output.printResult(document, () -> formatText(document, details.responses()));
        return ExitCode.DONE;
    }

    private AttachmentReport listAttachments(
            ClusterClient cluster, RegionResponses<GroupDetail> details, MergedGroup group) {
        return AttachmentReport.mergeLists(
                        reportFailures(cluster.restrictToAnsweredRegions(details)
                                .queryRegions(region -> region.listAttachments(groupReference.name))),
                        _ -> true,
                        List.of(group))
                .addFailures(details);
    }

    /** A standby's definition trails the active region's. */
    private static @Nullable GroupSpec findNewestSpec(Collection<GroupDetail> details) {
        return details.stream()
                .filter(detail -> detail.spec() != null)
                .max(Comparator.comparingLong(detail -> {
                    GroupView.Status status = detail.group().status();
                    return status == null || status.state() == CustodyState.STANDBY ? -1 : status.epoch();
                }))
                .map(GroupDetail::spec)
                .orElse(null);
    }

    private static String formatText(Document document, Map<String, GroupDetail> details) {
        Table summary = new Table()
                .addRow("Group", document.group().name())
                .addRow("Protection", GroupTable.formatProtection(document.group()))
                .addRow("Lag", formatSeconds(document.group().lagSeconds()))
                .addRow("Age", formatSeconds(document.group().ageSeconds()));
        GroupSpec spec = document.spec();
        if (spec != null) {
            if (spec.autoTakeoverMillis() != null) {
                summary.addRow(
                        "Automatic takeover",
                        "after " + formatSeconds(spec.autoTakeoverMillis() / 1000.0) + " of silence");
            }
            if (spec.onIsolation() == GroupSpec.OnIsolation.HOLD) {
                summary.addRow("On isolation", "hold");
            }
            if (spec.limits() != null && spec.limits().iops() != null) {
                summary.addRow("IOPS limit", spec.limits().iops());
            }
            if (spec.limits() != null && spec.limits().bandwidthBytes() != null) {
                summary.addRow(
                        "Bandwidth limit", Units.formatBytes(spec.limits().bandwidthBytes()) + "/s");
            }
            if (!spec.startAfter().isEmpty()) {
                summary.addRow("Start after", String.join(", ", spec.startAfter()));
            }
            if (!spec.recoveryPoints().isEmpty()) {
                summary.addRow("Recovery points", PointSchedule.formatSchedules(spec.recoveryPoints()));
            }
            summary.addRow("RPO", formatSeconds(spec.rpoMillis() / 1000.0) + ", " + formatEnum(spec.rpoPolicy()))
                    .addRow("Split mirroring", spec.splitMirroring() ? "on" : "off")
                    .addRow("Priority", spec.priority())
                    .addRow("Labels", formatList(spec.labels().entrySet()));
        }
        List<String> sections = new ArrayList<>(List.of(
                summary.formatRows(),
                formatRegions(details)
                        + ServerProblem.formatProblems(ServerProblem.listProblems(List.of(document.group())))));
        List<RepairProgress> repairs =
                document.repairs().values().stream().flatMap(List::stream).toList();
        if (!repairs.isEmpty()) {
            sections.add(new RepairTable()
                    .addRepairs(document.group().name(), repairs)
                    .formatRows());
        }
        if (spec != null) {
            sections.add(formatDisks(spec));
        }
        if (!document.backups().isEmpty()) {
            sections.add(BackupListCommand.formatRows(document.backups()));
        }
        sections.add(document.attachments().formatText());
        return String.join("\n", sections) + WriteRestrictionReport.formatLines(List.of(document.group()));
    }

    private static String formatRegions(Map<String, GroupDetail> details) {
        Table table = new Table();
        addRow(table, "Region", details, GroupDetail::region);
        addStatusRow(
                table,
                "State",
                details,
                status -> formatEnum(status.state()) + (Boolean.TRUE.equals(status.deleted()) ? ", deleted" : ""));
        addStatusRow(table, "Epoch", details, GroupView.Status::epoch);
        addStatusRow(table, "Split-brain risk", details, status -> status.splitBrainRisk() ? "yes" : "no");
        addStatusRow(
                table,
                "Diverged",
                details,
                status -> Formats.formatDivergence(status.divergedBytes(), status.divergedDataBytes()));
        addBranchRow(table, "Held by the peer", details, branch -> formatBytes(branch.mirroredBytes()));
        addBranchRow(table, "Unsent", details, branch -> formatBytes(branch.remainingBytes()));
        addBranchRow(table, "Oldest unsent write", details, branch -> formatSeconds(branch.ageSeconds()));
        addStatusRow(table, "Fork snapshot", details, GroupView.Status::forkSnapshot);
        addStatusRow(table, "Running servers", details, status -> formatList(status.runningServers()));
        addPointRow(
                table, "Scheduled points", details, points -> points.count() + ", " + formatEnum(points.condition()));
        addPointRow(
                table,
                "Oldest point",
                details,
                points -> points.oldestTimeMillis() == null ? "-" : Formats.formatTime(points.oldestTimeMillis()));
        addPointRow(
                table,
                "Newest point",
                details,
                points -> points.newestTimeMillis() == null ? "-" : Formats.formatTime(points.newestTimeMillis()));
        addPointRow(table, "Points not yet copied", details, points -> Integer.toString(points.uncopiedCount()));
        addStatusRow(table, "Stored per replica", details, status -> formatBytes(status.storedBytes()));
        details.values().stream()
                .flatMap(detail -> detail.backups().stream())
                .map(BackupView::id)
                .distinct()
                .forEach(id -> addRow(
                        table,
                        "Stored for " + id,
                        details,
                        detail -> formatBytes(detail.backupStoredBytes().get(id))));
        addRow(table, "Primary", details, detail -> detail.group().primary());
        addRow(table, "Replicas", details, detail -> formatList(detail.group().replicas()));
        addRow(table, "In sync", details, detail -> formatList(detail.group().inSyncReplicas()));
        return table.formatRows();
    }

    /** Returns one row for each disk, with its server. */
    static String formatDisks(GroupSpec spec) {
        Table table = new Table("SERVER", "BOOT ORDER", "DRIVER", "DISK", "SIZE");
        spec.servers().forEach(server -> {
            if (server.disks().isEmpty()) {
                table.addRow(server.name(), server.bootOrder(), server.driver(), null, null);
            }
            server.disks()
                    .forEach(disk -> table.addRow(
                            server.name(),
                            server.bootOrder(),
                            server.driver(),
                            disk.name(),
                            formatBytes(disk.sizeBytes())));
        });
        return table.formatRows();
    }

    /** Adds no row unless the group is split. */
    private static void addBranchRow(
            Table table, String title, Map<String, GroupDetail> details, Function<PeerBranchStatus, String> getCell) {
        addOptionalRow(table, title, details, GroupView.Status::peerBranch, getCell);
    }

    private static void addPointRow(
            Table table,
            String title,
            Map<String, GroupDetail> details,
            Function<RecoveryPointStatus, String> getCell) {
        addOptionalRow(table, title, details, GroupView.Status::recoveryPoints, getCell);
    }

    private static <T> void addOptionalRow(
            Table table,
            String title,
            Map<String, GroupDetail> details,
            Function<GroupView.Status, @Nullable T> findPart,
            Function<T, String> getCell) {
        if (details.values().stream()
                .map(detail -> detail.group().status())
                .anyMatch(status -> status != null && findPart.apply(status) != null)) {
            addStatusRow(
                    table,
                    title,
                    details,
                    status -> Optional.ofNullable(findPart.apply(status))
                            .map(getCell)
                            .orElse(null));
        }
    }

    private static void addStatusRow(
            Table table,
            String title,
            Map<String, GroupDetail> details,
            Function<GroupView.Status, @Nullable Object> getCell) {
        addRow(table, title, details, detail -> {
            GroupView.Status status = detail.group().status();
            return status == null ? "?" : getCell.apply(status);
        });
    }

    private static void addRow(
            Table table,
            String title,
            Map<String, GroupDetail> details,
            Function<GroupDetail, @Nullable Object> getCell) {
        List<@Nullable Object> cells = new ArrayList<>(List.of(title));
        details.values().forEach(detail -> cells.add(getCell.apply(detail)));
        table.addRow(cells.toArray());
    }
}
