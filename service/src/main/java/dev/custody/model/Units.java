package dev.custody.model;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats sizes, rates and durations. Units ignore letter case and may follow a space. */
public final class Units {
    private static final Pattern QUANTITY = Pattern.compile("(\\d{1,19}(?:\\.\\d{1,9})?)\\h*([a-z/]*)");
    private static final Map<String, Long> SIZE_UNITS = Map.ofEntries(
            Map.entry("", 1L),
            Map.entry("b", 1L),
            Map.entry("kb", 1_000L),
            Map.entry("mb", 1_000_000L),
            Map.entry("gb", 1_000_000_000L),
            Map.entry("tb", 1_000_000_000_000L),
            Map.entry("pb", 1_000_000_000_000_000L),
            Map.entry("kib", 1L << 10),
            Map.entry("mib", 1L << 20),
            Map.entry("gib", 1L << 30),
            Map.entry("tib", 1L << 40),
            Map.entry("pib", 1L << 50));
    private static final Map<String, Long> RATE_UNITS =
            Map.of("bit", 1L, "kbit", 1_000L, "mbit", 1_000_000L, "gbit", 1_000_000_000L);
    private static final Map<String, Long> DURATION_UNITS =
            Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
    private static final String[] SIZE_SUFFIXES = {"KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};

    private Units() {}

    public static long parseBytes(String text) {
        return parseQuantity(text, SIZE_UNITS, "size", "512MiB or 200GB");
    }

    public static long parseBitsPerSecond(String text) {
        return parseQuantity(text, RATE_UNITS, "rate", "10gbit or 100mbit");
    }

    public static Duration parseDuration(String text) {
        return Duration.ofMillis(parseQuantity(text, DURATION_UNITS, "duration", "40ms, 60s or 10m"));
    }

    public static String formatBytes(long byteCount) {
        if (byteCount < 1024) {
            return byteCount + " B";
        }
        int exponent = (Long.SIZE - 1 - Long.numberOfLeadingZeros(byteCount)) / 10;
        return String.format(
                Locale.ROOT, "%.1f %s", byteCount / (double) (1L << (10 * exponent)), SIZE_SUFFIXES[exponent - 1]);
    }

    /** The result parses to the same value. */
    public static String formatExactBytes(long byteCount) {
        return formatExactQuantity(byteCount, SIZE_UNITS, "TiB", "TB", "GiB", "GB", "MiB", "MB", "KiB", "B");
    }

    /** The result parses to the same value. */
    public static String formatExactDuration(long millis) {
        return formatExactQuantity(millis, DURATION_UNITS, "h", "m", "s", "ms");
    }

    /** Uses the first of {@code unitNames} that divides {@code value}. */
    private static String formatExactQuantity(long value, Map<String, Long> units, String... unitNames) {
        for (String unitName : unitNames) {
            long multiplier = Objects.requireNonNull(units.get(unitName.toLowerCase(Locale.ROOT)));
            if (value % multiplier == 0) {
                return (value / multiplier) + unitName;
            }
        }
        throw new IllegalArgumentException(
                "none of unitNames=%s divides value=%d".formatted(List.of(unitNames), value));
    }

    private static long parseQuantity(String text, Map<String, Long> units, String kind, String examples) {
        Matcher matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
        Long multiplier = matcher.matches() ? units.get(matcher.group(2)) : null;
        if (multiplier == null) {
            throw new IllegalArgumentException("\"%s\" is not a %s such as %s".formatted(text, kind, examples));
        }
        try {
            return new BigDecimal(matcher.group(1))
                    .multiply(BigDecimal.valueOf(multiplier))
                    .longValueExact();
        } catch (ArithmeticException exception) {
            throw new IllegalArgumentException(
                    "%s \"%s\" is too large or not a whole number of its smallest unit".formatted(kind, text),
                    exception);
        }
    }
}
