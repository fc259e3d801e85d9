package dev.custody.config;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads input files of bounded size, and replaces files. Every failure to read is an {@link InvalidFileException}. */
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

    /** Replaces the file atomically and durably, accessible only to its owner. */
    public static void replaceFile(Path file, byte[] content) {
        try {
            Path directory = file.toAbsolutePath().getParent();
            Path temporaryFile = Files.createTempFile(directory, ".custody-", ".tmp");
            Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            try (FileChannel directoryChannel = FileChannel.open(directory)) {
                directoryChannel.force(true);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + file + ": " + exception, exception);
        }
    }

    public static byte[] readBytes(Path file, int maxBytes) {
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
