package dev.custody.lab.bench.overload;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.cli.client.ApiClient;
import dev.custody.lab.local.Polling;
import dev.custody.model.Protection;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Polls what the active region reports. A group counts from the first sample that shows it protected. */
final class StatusSampler {
    private static final Duration INTERVAL = Duration.ofMillis(500);

    /**
     * The product's own figures, over all groups.
     *
     * @param sampleCounts by {@code protection}; a group that did not answer counts as {@code unknown}
     */
    record Summary(double maxLagSeconds, double maxAgeSeconds, Map<Protection, Integer> sampleCounts) {}

    private final ApiClient region;
    private final int groupCount;
    private final Set<String> onceProtectedGroups = new HashSet<>();
    private final Map<String, Long> claimedNanosByGroup = new HashMap<>();
    private final Map<Protection, Integer> sampleCounts = new EnumMap<>(Protection.class);
    private double maxLagSeconds;
    private double maxAgeSeconds;

    StatusSampler(ApiClient region, int groupCount) {
        this.region = region;
        this.groupCount = groupCount;
    }

    /** Takes at least one sample. */
    void sampleFor(Duration duration) throws IOException {
        long startNanos = System.nanoTime();
        takeSample();
        while (System.nanoTime() - startNanos < duration.toNanos()) {
            Polling.sleepFor(INTERVAL);
            takeSample();
        }
    }

    void sampleUntilProtected(Duration timeout) throws IOException {
        boolean isProtected = Polling.waitUntil(timeout, INTERVAL, () -> {
            takeSample();
            return onceProtectedGroups.size() == groupCount;
        });
        if (!isProtected) {
            throw new IOException(
                    "timeout: %d of %d groups have become protected".formatted(onceProtectedGroups.size(), groupCount));
        }
    }

    /** Returns the instant before which, by the group's last reported age, every acknowledged write is mirrored. */
    long getClaimedNanos(String groupName) {
        return Objects.requireNonNull(claimedNanosByGroup.get(groupName), groupName);
    }

    Summary summarizeSamples() {
        return new Summary(maxLagSeconds, maxAgeSeconds, new EnumMap<>(sampleCounts));
    }

    private void takeSample() {
        long startNanos = System.nanoTime();
        for (GroupView group : region.queryGroups(GroupSelection.ALL).groups()) {
            GroupView.Status status = group.status();
            Protection protection = status == null ? Protection.UNKNOWN : status.protection();
            if (protection == Protection.PROTECTED) {
                onceProtectedGroups.add(group.name());
            }
            if (!onceProtectedGroups.contains(group.name())) {
                continue;
            }
            sampleCounts.merge(protection, 1, Integer::sum);
            if (status != null && status.lagSeconds() != null && status.ageSeconds() != null) {
                maxLagSeconds = Math.max(maxLagSeconds, status.lagSeconds());
                maxAgeSeconds = Math.max(maxAgeSeconds, status.ageSeconds());
                claimedNanosByGroup.put(group.name(), startNanos - Math.round(status.ageSeconds() * 1e9));
            }
        }
    }
}
