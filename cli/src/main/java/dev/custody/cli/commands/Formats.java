package dev.custody.cli.commands;

import static java.util.stream.Collectors.joining;

import dev.custody.model.Units;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How values appear in human-readable output. A missing value is a dash. */
final class Formats {
    private static final String MISSING = "-";

    private Formats() {}

    /** Returns text such as {@code 1.0 MiB + 16.0 TiB zeroed}. */
    static String formatDivergence(long divergedBytes, long dataBytes) {
        return dataBytes >= divergedBytes
                ? Units.formatBytes(divergedBytes)
                : "%s + %s zeroed"
                        .formatted(Units.formatBytes(dataBytes), Units.formatBytes(divergedBytes - dataBytes));
    }

    /** Returns the same word as the JSON output. */
    static String formatEnum(@Nullable Enum<?> value) {
        return value == null ? MISSING : value.name().toLowerCase(Locale.ROOT);
    }

    static String formatBytes(@Nullable Long byteCount) {
        return byteCount == null ? MISSING : Units.formatBytes(byteCount);
    }

    static String formatSeconds(@Nullable Double seconds) {
        if (seconds == null) {
            return MISSING;
        }
        // Rounded up, so that only a lag of exactly 0 is shown as 0.
        return seconds == 0 ? "0s" : String.format(Locale.ROOT, "%.1fs", Math.ceil(seconds * 10) / 10);
    }

    /** Returns text such as {@code 1m8s}. */
    static String formatDuration(double seconds) {
        String isoText = Duration.ofSeconds((long) Math.ceil(seconds)).toString();
        return isoText.substring("PT".length()).toLowerCase(Locale.ROOT);
    }

    static String formatTime(long timeMillis) {
        return Instant.ofEpochMilli(timeMillis).truncatedTo(ChronoUnit.SECONDS).toString();
    }

    static String formatList(Collection<?> values) {
        return values.isEmpty() ? MISSING : values.stream().map(String::valueOf).collect(joining(", "));
    }

    /** Returns text such as {@code 1 group} or {@code 2 groups}. */
    static String formatCount(int count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }

    /** Returns text such as {@code 598 protected, 2 split}. */
    static String formatCounts(Map<String, ? extends Number> counts) {
        return formatList(counts.entrySet().stream()
                .filter(entry -> entry.getValue().longValue() > 0)
                .map(entry -> entry.getValue() + " " + entry.getKey())
                .toList());
    }
}
