package dev.custody.cli.client;

import dev.custody.api.model.WitnessChange;
import dev.custody.model.WitnessStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives both regions the same witness settings. Each method needs an answer from both, and is safe to repeat. */
public record WitnessSetup(ClusterClient cluster) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    public Map<String, WitnessStatus> readStatuses() {
        Map<String, WitnessStatus> statuses = new LinkedHashMap<>();
        cluster.listRegionNames()
                .forEach(name -> statuses.put(name, cluster.getRegion(name).getWitness()));
        return statuses;
    }

    /** {@code addressByRegion} returns null to remove the witness. Neither region changes if one would refuse. */
    public void changeWitness(Function<String, @Nullable String> addressByRegion, boolean dryRun) {
        Map<String, WitnessStatus> statuses = readStatuses();
        long highestVersion = findLatest(statuses).settingsVersion();
        if (statuses.entrySet().stream()
                .allMatch(entry -> entry.getValue().settingsVersion() == highestVersion
                        && entry.getValue().state() != WitnessStatus.State.REFUSED
                        && Objects.equals(entry.getValue().address(), addressByRegion.apply(entry.getKey())))) {
            return;
        }
        // The time keeps the version above those that a lost or restored region has forgotten.
        long version = Math.max(highestVersion + 1, System.currentTimeMillis());
        for (String name : statuses.keySet()) {
            cluster.getRegion(name).changeWitness(new WitnessChange(addressByRegion.apply(name), version), true);
        }
        if (!dryRun) {
            for (String name : statuses.keySet()) {
                cluster.getRegion(name).changeWitness(new WitnessChange(addressByRegion.apply(name), version), false);
            }
        }
    }

    /** Gives a replaced region, or one that a change did not reach, the settings of its peer. */
    public void completeChange() {
        Map<String, WitnessStatus> statuses = readStatuses();
        WitnessStatus latest = findLatest(statuses);
        statuses.forEach((name, status) -> {
            if (status.settingsVersion() < latest.settingsVersion()) {
                cluster.getRegion(name)
                        .changeWitness(new WitnessChange(latest.address(), latest.settingsVersion()), false);
            }
        });
    }

    /** Returns the statuses once both regions hold a lease, or at the deadline. */
    public Map<String, WitnessStatus> awaitLeases(Deadline deadline) {
        while (true) {
            Map<String, WitnessStatus> statuses = readStatuses();
            if (areLeased(statuses) || deadline.hasExpired()) {
                return statuses;
            }
            deadline.sleepFor(POLL_INTERVAL);
        }
    }

    public static boolean areLeased(Map<String, WitnessStatus> statuses) {
        return statuses.values().stream().allMatch(status -> status.state() == WitnessStatus.State.LEASED);
    }

    private static WitnessStatus findLatest(Map<String, WitnessStatus> statuses) {
        return statuses.values().stream()
                .max(Comparator.comparingLong(WitnessStatus::settingsVersion))
                .orElseThrow();
    }
}
