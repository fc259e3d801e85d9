package dev.custody.node.monitoring;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.WriteRestriction;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.List;

/** Counts paced and held groups, and names the first few for alerts, so that the series do not grow with the region. */
final class RestrictedGroupGauge {
    private static final int MAX_NAME_COUNT = 10;

    private final MultiGauge gauge;

    RestrictedGroupGauge(MeterRegistry registry) {
        gauge = MultiGauge.builder("custody.write.restricted.groups")
                .description(
                        "Groups that this node leads whose writes are paced or held for their RPO, or held without a lease")
                .register(registry);
    }

    void updateSeries(List<Status> statuses) {
        List<MultiGauge.Row<?>> rows = new ArrayList<>();
        for (WriteRestriction restriction :
                List.of(WriteRestriction.PACED, WriteRestriction.HELD, WriteRestriction.ISOLATED)) {
            Tags tags = Tags.of("restriction", SampleGauges.formatLabel(restriction));
            List<String> names = statuses.stream()
                    .filter(status -> status.writeRestriction() == restriction && !status.deleted())
                    .map(Status::name)
                    .sorted()
                    .toList();
            names.stream()
                    .limit(MAX_NAME_COUNT)
                    .forEach(name -> rows.add(MultiGauge.Row.of(tags.and("group", name), 1)));
            rows.add(MultiGauge.Row.of(tags.and("group", ""), Math.max(0, names.size() - MAX_NAME_COUNT)));
        }
        gauge.register(rows, true);
    }
}
