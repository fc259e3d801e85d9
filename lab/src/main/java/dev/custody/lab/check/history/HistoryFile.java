package dev.custody.lab.check.history;

import com.fasterxml.jackson.databind.ObjectWriter;
import dev.custody.api.model.Json;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Appends events to a file of JSON lines, and is the clock of their intervals. Thread-safe. */
public final class HistoryFile implements Closeable {
    private static final ObjectWriter EVENT_WRITER = Json.MAPPER.writerFor(Event.class);

    private final BufferedWriter output;
    private final long startNanos = System.nanoTime();

    /** Fails if {@code file} exists. */
    public HistoryFile(Path file) throws IOException {
        output = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
    }

    public static List<Event> readEvents(Path file) throws IOException {
        List<Event> events = new ArrayList<>();
        try (var lines = Files.newBufferedReader(file)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                try {
                    events.add(Json.MAPPER.readValue(line, Event.class));
                } catch (IOException exception) {
                    throw new IOException(
                            "%s, line %d: not an event: %s".formatted(file, events.size() + 1, exception.getMessage()),
                            exception);
                }
            }
        }
        return events;
    }

    public long getNowMicros() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
    }

    public Interval getIntervalSince(long startMicros) {
        return new Interval(startMicros, getNowMicros());
    }

    public synchronized void appendEvent(Event event) {
        try {
            output.write(EVENT_WRITER.writeValueAsString(event));
            output.newLine();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        output.close();
    }
}
