package dev.custody.config;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads input files of bounded size. Every failure is an {@link InvalidFileException}. */
public final class TextFiles {
    private static final int MAX_LINE_FILE_BYTES = 8 << 20;

    private TextFiles() {}

    /** Accepts any line ending, with or without a byte-order mark. */
    public static List<String> readLines(Path file) {
        try {
            return new UnicodeReader(new ByteArrayInputStream(readBytes(file, MAX_LINE_FILE_BYTES))).readAllLines();
        } catch (IOException exception) {
            throw new InvalidFileException(file + ": the file is not valid UTF-8; save it as UTF-8", exception);
        }
    }

    static byte[] readBytes(Path file, int maxBytes) {
        try (InputStream input = Files.newInputStream(file)) {
            byte[] content = input.readNBytes(maxBytes + 1);
            if (content.length > maxBytes) {
                throw new InvalidFileException(
                        "%s: the file exceeds the limit of %d MiB".formatted(file, maxBytes >> 20), null);
            }
            return content;
        } catch (NoSuchFileException exception) {
            throw new InvalidFileException(file + ": no such file", exception);
        } catch (IOException exception) {
            throw new InvalidFileException(file + ": cannot be read: " + exception, exception);
        }
    }
}
