package dev.custody.cli.report;

import dev.custody.api.model.JobView;
import dev.custody.api.model.TimelineList;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RecoveryTimeline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One group's part in a failover, takeover or drill, from its job's result and from its timelines in both regions.
 *
 * @param region where it became active; null like any value that is not known
 * @param outcome null without a job, as for an automatic takeover
 * @param recoverySeconds until readiness: from the order to stop, or else from the job's submission or the automatic takeover
 */
public record RecoveryRow(
        String group,
        @Nullable String region,
        @Nullable Outcome outcome,
        @Nullable Double snapshotAgeSeconds,
        @Nullable Long stopMillis,
        @Nullable Long releaseMillis,
        @Nullable Long activeMillis,
        @Nullable Long startMillis,
        @Nullable Long readyMillis,
        @Nullable Double recoverySeconds,
        List<String> notes) {
    /** {@code job} is null if neither region has it. */
    public static List<RecoveryRow> mergeRecords(@Nullable JobView job, Collection<TimelineList> lists) {
        Map<String, List<RecoveryTimeline>> timelines = new TreeMap<>();
        Map<String, String> regions = new HashMap<>();
        Map<String, JobView.Result> results = new HashMap<>();
        for (TimelineList list : lists) {
            for (TimelineList.Entry entry : list.groups()) {
                String name = Names.removeDrillSuffix(entry.group());
                Long activeMillis = entry.timeline().activeMillis();
                List<RecoveryTimeline> groupTimelines = timelines.computeIfAbsent(name, _ -> new ArrayList<>());
                // Both regions may have taken over automatically, and the later one counts.
                if (activeMillis != null
                        && groupTimelines.stream()
                                .noneMatch(
                                        other -> other.activeMillis() != null && other.activeMillis() > activeMillis)) {
                    groupTimelines.removeIf(other -> other.activeMillis() != null);
                    regions.put(name, list.region());
                } else if (activeMillis != null) {
                    continue;
                }
                groupTimelines.add(entry.timeline());
            }
        }
        if (job != null) {
            job.results().forEach(result -> results.put(result.group(), result));
            results.keySet().forEach(name -> timelines.putIfAbsent(name, List.of()));
        }
        return timelines.entrySet().stream()
                .map(entry -> mergeTimelines(
                        entry.getKey(),
                        regions.get(entry.getKey()),
                        entry.getValue(),
                        results.get(entry.getKey()),
                        job == null ? null : job.submitTimeMillis()))
                .toList();
    }

    private static RecoveryRow mergeTimelines(
            String name,
            @Nullable String region,
            List<RecoveryTimeline> timelines,
            JobView.@Nullable Result result,
            @Nullable Long submitMillis) {
        Long ageMillis = findValue(timelines, RecoveryTimeline::snapshotAgeMillis);
        Long stopMillis = findValue(timelines, RecoveryTimeline::stopMillis);
        Long activeMillis = findValue(timelines, RecoveryTimeline::activeMillis);
        Long readyMillis = findValue(timelines, timeline -> timeline.startup().readyMillis());
        Long originMillis = stopMillis != null ? stopMillis : submitMillis != null ? submitMillis : activeMillis;
        Double recoverySeconds = null;
        if (readyMillis != null && result != null && result.downtimeSeconds() != null) {
            // The job's figure does not compare the two regions' clocks.
            recoverySeconds = result.downtimeSeconds();
        } else if (readyMillis != null && originMillis != null) {
            recoverySeconds = Math.max(0, readyMillis - originMillis) / 1000.0;
        }
        List<String> notes = new ArrayList<>();
        if (result != null
                && result.outcome() != Outcome.DONE
                && !result.message().isEmpty()) {
            notes.add(result.message());
        }
        if (activeMillis != null && ageMillis == null) {
            notes.add("the snapshot age is unknown, so the disks may lack any write of the other region");
        }
        for (RecoveryTimeline timeline : timelines) {
            notes.addAll(timeline.startup().notes());
            timeline.startup()
                    .pendingHooks()
                    .forEach(hookName -> notes.add("hook %s has not succeeded".formatted(hookName)));
        }
        return new RecoveryRow(
                name,
                region,
                result == null ? null : result.outcome(),
                ageMillis == null ? null : ageMillis / 1000.0,
                stopMillis,
                findValue(timelines, RecoveryTimeline::releaseMillis),
                activeMillis,
                findValue(timelines, timeline -> timeline.startup().startMillis()),
                readyMillis,
                recoverySeconds,
                notes);
    }

    private static @Nullable Long findValue(
            List<RecoveryTimeline> timelines, Function<RecoveryTimeline, @Nullable Long> getValue) {
        return timelines.stream()
                .map(getValue)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }
}
