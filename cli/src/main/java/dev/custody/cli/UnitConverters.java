package dev.custody.cli;

import dev.custody.model.Units;
import java.time.Duration;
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

    private static <T> T parseValue(String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException exception) {
            throw new TypeConversionException(exception.getMessage());
        }
    }
}
