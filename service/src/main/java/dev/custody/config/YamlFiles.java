package dev.custody.config;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;

/**
 * Reads and writes records as YAML or, for a file name ending in {@code .json}, as JSON. Keys are the record's
 * components in snake_case. Unknown and duplicate keys are errors, and so is a missing key unless its component is
 * {@code @Nullable}. An {@link IllegalArgumentException} from a record's constructor is reported with that record's line.
 */
public final class YamlFiles {
    /** A group file with 30,000 servers and disks takes about 5 MiB. */
    public static final int MAX_FILE_BYTES = 32 << 20;

    private YamlFiles() {}

    /** Throws {@link InvalidFileException} if the file cannot be read or does not hold a valid {@code type}. */
    public static <T> T read(Path file, Class<T> type) {
        return read(file, type, Map.of());
    }

    /** The file's first top-level key that is in {@code typeByKey} selects the type. */
    public static <T> T read(Path file, Class<? extends T> defaultType, Map<String, Class<? extends T>> typeByKey) {
        Document document = new Document(file.toString(), TextFiles.readBytes(file, MAX_FILE_BYTES));
        Class<? extends T> type = typeByKey.isEmpty() ? defaultType : selectType(document, defaultType, typeByKey);
        try (JsonParser parser = document.createParser()) {
            T value = parser.nextToken() == null ? null : document.getMapper().readValue(parser, type);
            if (value == null) {
                throw new InvalidFileException(file + ": the file is empty", null);
            }
            if (parser.nextToken() != null) {
                throw new InvalidFileException(
                        "%s:%d: a second document starts here; keep one document per file"
                                .formatted(file, parser.currentTokenLocation().getLineNr()),
                        null);
            }
            return value;
        } catch (JsonProcessingException exception) {
            throw new InvalidFileException(
                    ParseErrors.describeError(document, exception) + ParseErrors.describeNoBreakSpace(document),
                    exception);
        } catch (IOException exception) {
            throw new InvalidFileException(file + ": cannot be parsed: " + exception.getMessage(), exception);
        }
    }

    /** Does the work of a first {@link #read} of YAML that does not depend on the file. */
    public static void prepareReader(Class<?> type) {
        Mappers.selectMapper(".yaml").readerFor(type);
    }

    /** Reports a problem with a value that {@link #read} returned. {@code pointer} locates it, as in /groups/0/name. */
    public static InvalidFileException createValueError(Path file, String pointer, String problem) {
        Document document = new Document(file.toString(), TextFiles.readBytes(file, MAX_FILE_BYTES));
        return new InvalidFileException(
                ParseErrors.describeValue(document, JsonPointer.compile(pointer), problem), null);
    }

    /** Returns the keys and values that {@link #write} would store. */
    public static JsonNode convertToTree(Object value) {
        return Mappers.selectMapper(".json").valueToTree(value);
    }

    /** Replaces the file atomically and durably, accessible only to its owner. Null components are omitted. */
    public static void write(Path file, Object value) {
        try {
            TextFiles.replaceFile(file, Mappers.selectMapper(file.toString()).writeValueAsBytes(value));
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException("cannot encode " + file + ": " + exception, exception);
        }
    }

    private static <T> Class<? extends T> selectType(
            Document document, Class<? extends T> defaultType, Map<String, Class<? extends T>> typeByKey) {
        try (JsonParser parser = document.createParser()) {
            parser.nextToken();
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                Class<? extends T> type = typeByKey.get(parser.currentName());
                if (type != null) {
                    return type;
                }
                parser.nextToken();
                parser.skipChildren();
            }
            return defaultType;
        } catch (IOException exception) {
            // The read that follows reports the same error with its location.
            return defaultType;
        }
    }
}
