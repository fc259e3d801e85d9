package dev.custody.security;

import dev.custody.config.InvalidFileException;
import dev.custody.config.TextFiles;
import dev.custody.config.YamlFiles;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps values equal to the files that they come from. It compares content rather than modification times, which copy
 * tools preserve. While the files are invalid, as in the middle of a copy, the previous value stays in use.
 */
public final class FileReloader {
    /** How often a node calls {@link #reloadFiles}. */
    public static final Duration INTERVAL = Duration.ofSeconds(2);

    private static final Logger LOG = LoggerFactory.getLogger(FileReloader.class);

    private final List<Watch<?, ?>> watches = new CopyOnWriteArrayList<>();

    /** Call it from one thread at a time. */
    public void reloadFiles() {
        watches.forEach(Watch::reloadValue);
    }

    /** Like {@link #watchFiles}, for one file that {@code loadValue} parses only after its bytes have changed. */
    public <V> Supplier<V> watchFile(Path file, Function<Path, V> loadValue) {
        return watchFiles(
                file,
                () -> ByteBuffer.wrap(TextFiles.readBytes(file, YamlFiles.MAX_FILE_BYTES)),
                _ -> loadValue.apply(file));
    }

    /**
     * Returns the source of the current value. Both functions may throw {@link InvalidFileException}, which the first
     * load passes on. {@code buildValue} runs only when the content has changed.
     */
    <C, V> Supplier<V> watchFiles(Path path, Supplier<C> readContent, Function<C, V> buildValue) {
        var watch = new Watch<>(path, readContent, buildValue);
        watches.add(watch);
        return () -> watch.value;
    }

    private static final class Watch<C, V> {
        private final Path path;
        private final Supplier<C> readContent;
        private final Function<C, V> buildValue;
        private C content;
        private volatile V value;
        private @Nullable String loggedProblem;

        Watch(Path path, Supplier<C> readContent, Function<C, V> buildValue) {
            this.path = path;
            this.readContent = readContent;
            this.buildValue = buildValue;
            content = readContent.get();
            value = buildValue.apply(content);
        }

        void reloadValue() {
            try {
                C newContent = readContent.get();
                if (!newContent.equals(content)) {
                    value = buildValue.apply(newContent);
                    content = newContent;
                    LOG.info("reloaded {}", path);
                }
                loggedProblem = null;
            } catch (InvalidFileException exception) {
                String problem = String.valueOf(exception.getMessage());
                if (!problem.equals(loggedProblem)) {
                    LOG.warn("the previous content of {} stays in use: {}", path, problem);
                }
                loggedProblem = problem;
            }
        }
    }
}
