package dev.custody.cli.commands;

import dev.custody.cli.Output;
import dev.custody.cli.client.Deadline;
import java.time.Duration;
import java.util.function.Supplier;

/** Prints progress as plain lines, few enough for a log file. An operation that ends within a second prints none. */
final class ProgressPrinter {
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_INTERVAL = Duration.ofSeconds(30);

    private final Output output;
    private final Deadline stopwatch = new Deadline(null);
    private Duration lastPrintTime = Duration.ZERO;
    private String lastLine = "";

    ProgressPrinter(Output output) {
        this.output = output;
    }

    void printProgress(String line) {
        printProgress(line, () -> "");
    }

    /** {@code readSuffix} is called only if the line may be printed, so it may make a request. */
    void printProgress(String prefix, Supplier<String> readSuffix) {
        Duration elapsed = stopwatch.getElapsed();
        long changeIntervalMillis =
                Math.clamp(elapsed.toMillis() / 10, MIN_INTERVAL.toMillis(), MAX_INTERVAL.toMillis());
        long silentMillis = elapsed.minus(lastPrintTime).toMillis();
        if (silentMillis < changeIntervalMillis) {
            return;
        }
        String line = prefix + readSuffix.get();
        if (!line.equals(lastLine) || silentMillis >= MAX_INTERVAL.toMillis()) {
            output.printProgress("[%ds] %s".formatted(elapsed.toSeconds(), line));
            lastPrintTime = elapsed;
            lastLine = line;
        }
    }
}
