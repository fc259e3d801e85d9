package dev.custody.cli.client;

import dev.custody.config.InvalidFileException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads small text files, with any line ending and with or without a byte-order mark. */
public final class TextFiles {
    private static final int MAX_FILE_BYTES = 8 << 20;

    private TextFiles() {}

    public static List<String> readLines(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
            if (content.length > MAX_FILE_BYTES) {
                throw new InvalidFileException(
                        "%s: the file exceeds the limit of %d MiB".formatted(file, MAX_FILE_BYTES >> 20), null);
            }
            return new UnicodeReader(new ByteArrayInputStream(content)).readAllLines();
        } catch (NoSuchFileException exception) {
            throw new InvalidFileException(file + ": no such file", exception);
        } catch (CharacterCodingException exception) {
            throw new InvalidFileException(file + ": the file is not valid UTF-8; save it as UTF-8", exception);
        } catch (IOException exception) {
            throw new InvalidFileException(file + ": cannot be read: " + exception, exception);
        }
    }
}
