package dev.custody.cli;

import dev.custody.model.Units;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converters for options with units. {@link Main} registers the one for every {@link Duration} option. */
public final class UnitConverters {
    private UnitConverters() {}

    /** Converts a size such as {@code 512MiB} to bytes. */
    public static final class Size implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return parseValue(text, Units::parseBytes);
        }
    }

    /** Converts a rate such as {@code 10gbit} to bits per second. */
    public static final class Rate implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return parseValue(text, Units::parseBitsPerSecond);
        }
    }

    static Duration parseDuration(String text) {
        return parseValue(text, Units::parseDuration);
    }

    /** Accepts an ISO 8601 date or time, in UTC unless it has an offset, or an age such as {@code 30d}. */
    public static Instant parseTime(String text, Instant now) {
        try {
            if (!text.contains("-")) {
                return now.minus(Units.parseDuration(text));
            }
            return text.length() == "YYYY-MM-DD".length()
                    ? LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC)
                    : DateTimeFormatter.ISO_DATE_TIME.withZone(ZoneOffset.UTC).parse(text, Instant::from);
        } catch (DateTimeException | IllegalArgumentException _) {
            throw new TypeConversionException(
                    "\"%s\" is not a date, time or age such as 2030-01-31, 2030-01-31T08:00:00Z or 30d"
                            .formatted(text));
        }
    }

    private static <T> T parseValue(String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException exception) {
            throw new TypeConversionException(exception.getMessage());
        }
    }
}
