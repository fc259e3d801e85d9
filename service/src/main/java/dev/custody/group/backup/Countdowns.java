package dev.custody.group.backup;

import dev.custody.group.state.StoredBackup;
import dev.custody.model.Backup;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Counts down logged durations on one primary's monotonic clock. A change of primary loses the unlogged part, and so only delays their end. */
final class Countdowns {
    private static final Duration SHORT_LOG_INTERVAL = Duration.ofMinutes(10);
    private static final Duration LONG_LOG_INTERVAL = Duration.ofHours(1);
    private static final Duration MAX_SHORT_DURATION = Duration.ofDays(1);

    /** {@code loggedMillis} remained at the monotonic time {@code startMillis}. */
    private record Countdown(long loggedMillis, long startMillis) {
        long computeRemainingMillis(long nowMillis) {
            return Math.max(0, loggedMillis - (nowMillis - startMillis));
        }

        boolean isDueForLogging(long nowMillis) {
            Duration interval = loggedMillis > MAX_SHORT_DURATION.toMillis() ? LONG_LOG_INTERVAL : SHORT_LOG_INTERVAL;
            return nowMillis - startMillis >= Math.min(loggedMillis, interval.toMillis());
        }
    }

    /** A backup that is deleted and copied back has the same ID, and another layer. */
    private record Key(String backupId, long layerId) {}

    private Map<Key, Countdown> countdowns = Map.of();

    /** Follows the logged durations of {@code backups}, of which 0 means none. A changed one starts again. */
    void trackDurations(List<StoredBackup> backups, ToLongFunction<Backup> getLoggedMillis, long nowMillis) {
        Map<Key, Countdown> current = new HashMap<>();
        for (StoredBackup backup : backups) {
            long loggedMillis = getLoggedMillis.applyAsLong(backup.label());
            if (loggedMillis > 0) {
                var key = new Key(backup.label().id(), backup.layerId());
                Countdown known = countdowns.get(key);
                current.put(
                        key,
                        known != null && known.loggedMillis() == loggedMillis
                                ? known
                                : new Countdown(loggedMillis, nowMillis));
            }
        }
        countdowns = current;
    }

    boolean isDueForLogging(long nowMillis) {
        return countdowns.values().stream().anyMatch(countdown -> countdown.isDueForLogging(nowMillis));
    }

    /** Returns the durations to log, by backup ID. */
    Map<String, Long> computeRemainingMillis(long nowMillis) {
        Map<String, Long> remainingMillis = new TreeMap<>();
        countdowns.forEach(
                (key, countdown) -> remainingMillis.put(key.backupId(), countdown.computeRemainingMillis(nowMillis)));
        return remainingMillis;
    }
}
