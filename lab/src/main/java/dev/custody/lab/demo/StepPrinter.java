package dev.custody.lab.demo;

import java.io.PrintWriter;
import java.time.Duration;

/** Prints the numbered steps of the demo. */
final class StepPrinter {
    private final PrintWriter writer;
    private final long startNanos = System.nanoTime();
    private int stepCount;

    StepPrinter(PrintWriter writer) {
        this.writer = writer;
    }

    void printStep(String title) {
        long elapsedSeconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
        printLine("%n== %d. %s [%d s]".formatted(++stepCount, title, elapsedSeconds));
    }

    void printLine(String line) {
        writer.println(line);
        writer.flush();
    }
}
