package dev.custody.config;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonMappingException.Reference;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.error.MarkedYAMLException;

/** Words Jackson's and SnakeYAML's exceptions as {@code FILE:LINE: KEY: problem and fix}. */
final class ParseErrors {
    private static final char NO_BREAK_SPACE = 0xA0;

    private ParseErrors() {}

    static String describeError(Document document, JsonProcessingException exception) {
        for (Throwable cause = exception; cause != null; cause = cause.getCause()) {
            if (cause instanceof CharacterCodingException) {
                return document.fileName() + ": the file is not valid UTF-8; save it as UTF-8";
            }
            if (cause instanceof MarkedYAMLException syntaxError) {
                return "%s:%d: invalid YAML: %s"
                        .formatted(
                                document.fileName(),
                                syntaxError.getProblemMark().getLine() + 1,
                                syntaxError.getProblem());
            }
        }
        JsonPointer pointer =
                toPointer(exception instanceof JsonMappingException mapping ? mapping.getPath() : List.of());
        return exception instanceof MismatchedInputException || exception instanceof ValueInstantiationException
                ? describeValue(document, pointer, describeProblem(exception))
                : formatError(document, getLine(exception.getLocation()), pointer, describeProblem(exception));
    }

    /** Text pasted from a web page may hold no-break spaces, which break the syntax and cannot be seen. */
    static String describeNoBreakSpace(Document document) {
        String text = new String(document.content(), StandardCharsets.UTF_8);
        int position = text.indexOf(NO_BREAK_SPACE);
        return position < 0
                ? ""
                : " (line %d has a no-break space, which does not count as a space)"
                        .formatted(text.substring(0, position + 1).lines().count());
    }

    static String describeValue(Document document, JsonPointer pointer, String problem) {
        return formatError(document, findLine(document, pointer), pointer, problem);
    }

    private static String formatError(Document document, int line, JsonPointer pointer, String problem) {
        StringBuilder key = new StringBuilder();
        for (JsonPointer rest = pointer; !rest.matches(); rest = rest.tail()) {
            if (rest.mayMatchElement()) {
                key.append('[').append(rest.getMatchingIndex()).append(']');
            } else {
                key.append(key.isEmpty() ? "" : ".").append(rest.getMatchingProperty());
            }
        }
        return "%s:%d: %s%s".formatted(document.fileName(), line, key.isEmpty() ? "" : key + ": ", problem);
    }

    private static String describeProblem(JsonProcessingException exception) {
        return switch (exception) {
            case UnrecognizedPropertyException unknown ->
                "unknown key; expected one of "
                        + unknown.getKnownPropertyIds().stream()
                                .map(String::valueOf)
                                .sorted()
                                .collect(joining(", "));
            case InvalidNullException _ -> "a value is required; check the key's spelling and indentation";
            case InvalidFormatException invalid ->
                "expected %s, found \"%s\"".formatted(describeType(invalid.getTargetType()), invalid.getValue());
            case MismatchedInputException mismatch -> "expected " + describeType(mismatch.getTargetType());
            case ValueInstantiationException _
            when exception.getCause() instanceof IllegalArgumentException invalid ->
                String.valueOf(invalid.getMessage());
            case JsonMappingException _
            when exception.getCause() instanceof InputCoercionException -> "the number is too large";
            default -> exception.getOriginalMessage().lines().findFirst().orElse("invalid syntax");
        };
    }

    private static String describeType(@Nullable Class<?> type) {
        if (type == null) {
            return "a value of another type";
        } else if (type.isEnum()) {
            return Arrays.stream(type.getEnumConstants())
                    .map(constant -> constant.toString().toLowerCase(Locale.ROOT))
                    .collect(joining(", ", "one of ", ""));
        } else if (Collection.class.isAssignableFrom(type)) {
            return "a list";
        } else if (type.isRecord() || Map.class.isAssignableFrom(type)) {
            return "a mapping of keys to values";
        } else if (type == boolean.class || type == Boolean.class) {
            return "true or false";
        }
        return type.isPrimitive() || Number.class.isAssignableFrom(type) ? "a whole number" : "a single text value";
    }

    private static JsonPointer toPointer(List<Reference> path) {
        JsonPointer pointer = JsonPointer.empty();
        for (Reference step : path) {
            pointer = step.getFieldName() == null
                    ? pointer.appendIndex(Math.max(0, step.getIndex()))
                    : pointer.appendProperty(step.getFieldName());
        }
        return pointer;
    }

    /**
     * Returns the line of the longest prefix of {@code pointer} that the document contains. Jackson constructs a record only
     * after its last key, so the exception's own location is often the start of the next record.
     */
    private static int findLine(Document document, JsonPointer pointer) {
        String target = pointer + "/";
        int line = 1;
        int matchedLength = 0;
        try (JsonParser parser = document.createParser()) {
            while (matchedLength < target.length() && parser.nextToken() != null) {
                String current = parser.getParsingContext().pathAsPointer() + "/";
                if (!target.startsWith(current)) {
                    parser.skipChildren();
                } else if (current.length() > matchedLength) {
                    matchedLength = current.length();
                    line = getLine(parser.currentTokenLocation());
                }
            }
            return line;
        } catch (IOException laterSyntaxError) {
            return line;
        }
    }

    private static int getLine(@Nullable JsonLocation location) {
        return location == null ? 1 : Math.max(1, location.getLineNr());
    }
}
