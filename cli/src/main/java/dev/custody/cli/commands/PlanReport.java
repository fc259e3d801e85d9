package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;
import static dev.custody.cli.commands.Formats.formatCount;

import dev.custody.api.model.GroupView;
import dev.custody.cli.Table;
import dev.custody.cli.plan.PlanEstimate;
import dev.custody.cli.plan.PlanEstimate.Choice;
import dev.custody.cli.plan.PlanEstimate.Cost;
import dev.custody.cli.plan.SplitGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A resync plan as the commands print it. {@code choices} is not empty. */
record PlanReport(PlanEstimate estimate, List<Choice> choices) {
    record Document(
            List<Row> groups,
            Map<String, Cost> totals,
            double estimatedSeconds,
            List<String> unwrittenSurvivorGroups) {}

    /** {@code keep} and {@code cost} are null for a skipped group. */
    record Row(
            String group,
            @Nullable String keep,
            @Nullable UUID forkSnapshot,
            @Nullable Long forkTimeMillis,
            Map<String, GroupView.Status> regions,
            @Nullable Cost cost) {}

    Document createDocument() {
        return new Document(
                choices.stream().map(this::describeChoice).toList(),
                estimate.sumCosts(choices),
                estimateSeconds(),
                findUnwrittenSurvivors().groupNames());
    }

    UnwrittenSurvivors findUnwrittenSurvivors() {
        return new UnwrittenSurvivors(choices.stream()
                .filter(Choice::keepsUnwrittenSide)
                .map(choice -> choice.group().name())
                .toList());
    }

    DeletedSurvivors findDeletedSurvivors() {
        return new DeletedSurvivors(choices.stream()
                .filter(Choice::keepsDeletedSide)
                .map(choice -> choice.group().name())
                .toList());
    }

    String formatText() {
        return formatLargestRows() + "\n" + formatTotals();
    }

    /** Lists the steps in the order in which they run. */
    String formatTotals() {
        StringBuilder takeovers = new StringBuilder();
        StringBuilder standDowns = new StringBuilder();
        estimate.sumCosts(choices).forEach((survivor, cost) -> {
            if (cost.takeoverCount() > 0) {
                takeovers.append("Take over %s in %s, which raises the epoch and leaves running servers alone.%n"
                        .formatted(formatCount(cost.takeoverCount(), "group"), survivor));
            }
            standDowns.append(
                    "Keep %s for %s: %s stops %s, keeps %s as backups, and needs %s on each replica for the changes of %1$s, of which %s are yet to be sent.%n"
                            .formatted(
                                    survivor,
                                    formatCount(cost.groupCount(), "group"),
                                    choices.getFirst()
                                            .group()
                                            .chooseSurvivor(survivor)
                                            .findLosingRegion(),
                                    formatCount(cost.stoppedServerCount(), "managed server"),
                                    formatBytes(cost.backupBytes()),
                                    formatBytes(cost.requiredBytes()),
                                    formatBytes(cost.remainingBytes())));
        });
        return "%s%sEstimated transfer time: %s at the full link rate, without compression."
                .formatted(takeovers, standDowns, Formats.formatDuration(estimateSeconds()));
    }

    private double estimateSeconds() {
        return estimate.sumCosts(choices).values().stream()
                .mapToDouble(Cost::estimatedSeconds)
                .max()
                .orElse(0);
    }

    private Row describeChoice(Choice choice) {
        SplitGroup group = choice.group();
        return new Row(
                group.name(),
                choice.survivor(),
                group.findForkSnapshot(),
                group.findForkTimeMillis(),
                group.regions(),
                choice.survivor() == null ? null : estimate.estimateCost(group, choice.survivor()));
    }

    private String formatLargestRows() {
        List<String> headers = new ArrayList<>(List.of("GROUP", "KEEP", "FORK"));
        for (String region : choices.getFirst().group().regions().keySet()) {
            headers.addAll(List.of(region.toUpperCase(Locale.ROOT), "DIVERGED", "LAST WRITE", "SERVERS"));
        }
        Table table = new Table(headers.toArray(String[]::new));
        choices.stream()
                .sorted(Comparator.comparingLong(choice -> -sumDataBytes(choice.group())))
                .forEach(choice -> table.addRow(formatCells(choice).toArray()));
        return table.formatFirstRows();
    }

    private static List<String> formatCells(Choice choice) {
        SplitGroup group = choice.group();
        List<String> cells =
                new ArrayList<>(List.of(group.name(), formatSurvivor(choice), formatTime(group.findForkTimeMillis())));
        for (GroupView.Status status : group.regions().values()) {
            cells.addAll(List.of(
                    Formats.formatEnum(status.state()) + ", epoch " + status.epoch(),
                    Formats.formatDivergence(status.divergedBytes(), status.divergedDataBytes()),
                    formatTime(status.lastWriteTimeMillis()),
                    formatServerCount(status)));
        }
        return cells;
    }

    private static String formatServerCount(GroupView.Status status) {
        int unknownCount = SplitGroup.listUnknownServers(status).size();
        return status.runningServers().size() + (unknownCount == 0 ? "" : " + %d unknown".formatted(unknownCount));
    }

    private static String formatSurvivor(Choice choice) {
        String survivor = choice.survivor();
        if (survivor == null) {
            return "(skip)";
        }
        return choice.group().chooseSurvivor(survivor).needsTakeover() ? survivor + " (takeover)" : survivor;
    }

    private static String formatTime(@Nullable Long timeMillis) {
        return timeMillis == null ? "" : Formats.formatTime(timeMillis);
    }

    private static long sumDataBytes(SplitGroup group) {
        return group.regions().values().stream()
                .mapToLong(GroupView.Status::divergedDataBytes)
                .sum();
    }
}
