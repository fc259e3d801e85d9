package dev.custody.lab.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.lab.local.DetachedProcess.Signal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DetachedProcessTest {
    private DetachedProcess process;

    @BeforeEach
    void startProcessThatIgnoresSigterm(@TempDir Path directory) throws IOException {
        Path logFile = directory.resolve("log");
        process = DetachedProcess.startProcess(
                List.of("sh", "-c", "trap '' TERM; echo started; exec sleep 600"), directory, logFile);
        await().until(() -> Files.readString(logFile).equals("started\n"));
    }

    @AfterEach
    void killProcess() throws IOException {
        DetachedProcess.killProcesses(List.of(process));
    }

    @Test
    void neverSignalsALaterProcessWithTheSamePid() throws IOException {
        var earlierProcess = new DetachedProcess(process.pid(), "another start");

        DetachedProcess.killProcesses(List.of(earlierProcess));

        // A process that had been sent SIGKILL could not stop.
        process.sendSignal(Signal.STOP);
        await().until(process::isPaused);
        assertThat(earlierProcess.isAlive()).isFalse();
    }

    @Test
    void killsAPausedProcessThatOutlastsTheGracePeriod() throws IOException {
        process.sendSignal(Signal.STOP);
        await().until(process::isPaused);

        DetachedProcess.terminateProcesses(List.of(process), Duration.ofMillis(100));

        assertThat(process.isAlive()).isFalse();
    }
}
