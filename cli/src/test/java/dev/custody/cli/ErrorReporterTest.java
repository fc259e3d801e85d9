package dev.custody.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.RegionException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

final class ErrorReporterTest {
    private final StringWriter stderr = new StringWriter();
    private final ErrorReporter reporter = new ErrorReporter(new PrintWriter(stderr));

    @Test
    void printsRegionsRefusalOfStartingNodeAsOneLine() {
        int exitCode = reporter.reportFailure(RegionException.createRefusal("the region has feature_level=2"));

        assertThat(exitCode).isEqualTo(ExitCode.ERROR);
        assertThat(stderr.toString().lines()).containsExactly("error: the region has feature_level=2");
    }

    @Test
    void printsStackTraceOfDefect() {
        reporter.reportFailure(new IllegalStateException("index=-1"));

        assertThat(stderr.toString()).contains("unexpected failure", "index=-1", "\tat ");
    }
}
