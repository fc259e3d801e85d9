package dev.custody.cli.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import de.siegmar.fastcsv.writer.CsvWriter;
import dev.custody.api.model.GroupView;
import dev.custody.cli.plan.PlanEstimate.Choice;
import dev.custody.config.TextFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a plan as CSV. No column but {@code keep} depends on the survivor: each row describes both choices, so it stays
 * true when edited. Every cell starts with a letter, a digit or a bracket and holds no separator, so none is a formula.
 */
public final class PlanWriter {
    static final String GROUP = "group";
    static final String KEEP = "keep";
    static final String KEY = "key";

    private final String planId = HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits());
    private final PlanEstimate estimate;

    public PlanWriter(PlanEstimate estimate) {
        this.estimate = estimate;
    }

    /** {@code choices} is not empty. */
    public void writePlan(Path file, List<Choice> choices) throws IOException {
        StringWriter text = new StringWriter();
        try (CsvWriter writer = CsvWriter.builder().build(text)) {
            writer.writeRecord(formatCells(choices.getFirst()).keySet());
            choices.forEach(choice -> writer.writeRecord(formatCells(choice).values()));
        }
        TextFiles.replaceFile(file, text.toString().getBytes(UTF_8));
    }

    /** Returns the cells by column name. */
    private SequencedMap<String, String> formatCells(Choice choice) {
        SplitGroup group = choice.group();
        SequencedMap<String, String> cells = new LinkedHashMap<>();
        cells.put(GROUP, NameCells.formatName(group.name()));
        cells.put(KEEP, choice.survivor() == null ? Survivors.SKIP : NameCells.formatName(choice.survivor()));
        String writtenRegion = group.findOnlyWrittenRegion();
        cells.put("written_only_in", writtenRegion == null ? "" : NameCells.formatName(writtenRegion));
        cells.put("labels", formatLabels(group));
        group.regions().forEach((region, status) -> addStatus(cells, region + "_", status));
        cells.put("fork_time", formatTime(group.findForkTimeMillis()));
        cells.put("fork_snapshot", Objects.toString(group.findForkSnapshot(), ""));
        group.regions().keySet().forEach(region -> addCost(cells, group, region));
        cells.put(
                "deleted_in",
                group.regions().entrySet().stream()
                        .filter(side -> Boolean.TRUE.equals(side.getValue().deleted()))
                        .map(side -> NameCells.formatName(side.getKey()))
                        .collect(joining(" ")));
        cells.put(KEY, new RowKey(planId, group.name(), group.describeCustody()).formatText());
        return cells;
    }

    private static void addStatus(Map<String, String> cells, String prefix, GroupView.Status status) {
        cells.put(prefix + "state", status.state().name().toLowerCase(Locale.ROOT));
        cells.put(prefix + "epoch", Long.toString(status.epoch()));
        cells.put(prefix + "diverged_bytes", Long.toString(status.divergedBytes()));
        cells.put(prefix + "last_write", formatTime(status.lastWriteTimeMillis()));
        cells.put(
                prefix + "running_servers",
                Stream.concat(
                                status.runningServers().stream(),
                                SplitGroup.listUnknownServers(status).stream().map(name -> name + "?"))
                        .map(NameCells::formatName)
                        .collect(joining(" ")));
    }

    private void addCost(Map<String, String> cells, SplitGroup group, String survivor) {
        PlanEstimate.Cost cost = estimate.estimateCost(group, survivor);
        String standDown = "stand down " + group.chooseSurvivor(survivor).findLosingRegion();
        String prefix = "if_keep_" + survivor + "_";
        cells.put(
                prefix + "steps",
                cost.takeoverCount() == 0 ? standDown : "take over " + survivor + " then " + standDown);
        cells.put(prefix + "required_bytes", Long.toString(cost.requiredBytes()));
        cells.put(prefix + "remaining_bytes", Long.toString(cost.remainingBytes()));
        cells.put(prefix + "seconds", Long.toString((long) Math.ceil(cost.estimatedSeconds())));
    }

    /** Values are free text. Unencoded, one could start a cell of its own in a program that splits at semicolons. */
    private static String formatLabels(SplitGroup group) {
        return group.regions().values().stream()
                .flatMap(status -> status.labels().entrySet().stream())
                .map(label -> label.getKey() + "="
                        + URLEncoder.encode(label.getValue(), UTF_8).replace("+", "%20"))
                .distinct()
                .sorted()
                .collect(joining(" "));
    }

    private static String formatTime(@Nullable Long timeMillis) {
        return timeMillis == null
                ? ""
                : Instant.ofEpochMilli(timeMillis)
                        .truncatedTo(ChronoUnit.SECONDS)
                        .toString();
    }
}
