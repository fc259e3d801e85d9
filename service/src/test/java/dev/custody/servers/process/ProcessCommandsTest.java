package dev.custody.servers.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.group.primary.Hooks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessCommandsTest {
    private static final Hooks.Event EVENT = new Hooks.Event("orders.drill", 4, "a b;$(c)", Map.of("db", "south-2"));

    @TempDir
    Path directory;

    @Test
    void reportsTheExitCodeAndTheEndOfTheOutputOnOneLine() {
        assertThat(runHook(
                                "seq 100000; echo \"$CUSTODY_DRILL $CUSTODY_REQUEST_ID $CUSTODY_SERVER_0_HOST\" >&2; exit 7",
                                Duration.ofMinutes(1))
                        .join()
                        .orElseThrow())
                .startsWith("exit code 7: ")
                .endsWith("99999 100000 true a b;$(c) south-2")
                .hasSizeLessThan(250);
    }

    @Test
    void reportsATimeoutAndAMissingProgram() {
        assertThat(runHook("sleep 1000", Duration.ofMillis(200)).join()).contains("killed after 200ms");
        assertThat(runHook(new CommandDefinition(List.of("/absent/program"), Duration.ofMinutes(1)))
                        .join()
                        .orElseThrow())
                .contains("/absent/program");
    }

    @Test
    void cancellationKillsTheCommandsChildren() throws Exception {
        var result = runHook("sleep 1000 & echo $! > pid.new; mv pid.new pid; wait", Duration.ofHours(1));
        Path pidFile = directory.resolve("pid");
        await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(pidFile));
        long pid = Long.parseLong(Files.readString(pidFile).strip());
        assertThat(ProcessStatus.findProcess(pid)).isNotNull();

        result.cancel(false);

        await().atMost(Duration.ofMinutes(1)).until(() -> ProcessStatus.findProcess(pid) == null);
    }

    private CompletableFuture<Optional<String>> runHook(String script, Duration timeout) {
        return runHook(new CommandDefinition(List.of("sh", "-c", script), timeout));
    }

    private CompletableFuture<Optional<String>> runHook(CommandDefinition hook) {
        return new ProcessCommands(directory, "south", Map::of, () -> Map.of("dns", hook), Map::of)
                .runHook("dns", EVENT);
    }
}
