package dev.custody.node.monitoring;

import dev.custody.group.GroupReply.Status;
import dev.custody.model.WriteRestriction;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.Comparator;
import java.util.List;

/** Gives alerts the names of paced and held groups, in a number of series that does not grow with the region. */
final class RestrictedGroupGauge {
    private static final int MAX_SERIES_COUNT = 10;

    private final MultiGauge gauge;

    RestrictedGroupGauge(MeterRegistry registry) {
        gauge = MultiGauge.builder("custody.write.restricted.group")
                .description("1 for each of the first %d paced or held groups that this node leads"
                        .formatted(MAX_SERIES_COUNT))
                .register(registry);
    }

    void updateSeries(List<Status> statuses) {
        var rows = statuses.stream()
                .filter(status -> status.writeRestriction() != WriteRestriction.NONE)
                .sorted(Comparator.comparing(Status::writeRestriction)
                        .reversed()
                        .thenComparing(Status::name))
                .limit(MAX_SERIES_COUNT)
                .map(status -> Tags.of(
                        "group", status.name(), "restriction", SampleGauges.formatLabel(status.writeRestriction())))
                .<MultiGauge.Row<?>>map(tags -> MultiGauge.Row.of(tags, 1))
                .toList();
        // Without a series the metric would be absent, which a query cannot tell from a misspelt name.
        gauge.register(
                rows.isEmpty() ? List.of(MultiGauge.Row.of(Tags.of("group", "", "restriction", "none"), 0)) : rows);
    }
}
