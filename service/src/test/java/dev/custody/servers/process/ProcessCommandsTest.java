package dev.custody.servers.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.group.primary.Hooks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        long pid = awaitPid();
        assertThat(ProcessStatus.findProcess(pid)).isNotNull();

        result.cancel(false);

        await().atMost(Duration.ofMinutes(1)).until(() -> ProcessStatus.findProcess(pid) == null);
    }

    @ParameterizedTest
    @CsvSource({"KILL, PT1H", "STOP, PT5S"})
    void hookEndsAlthoughItsNodeIsKilledOrPaused(String signalName, String timeout) throws Exception {
        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + directory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        HookNode.class.getName(),
                        directory.toString(),
                        signalName,
                        timeout)
                .start();
        try {
            long pid = awaitPid();
            await().atMost(Duration.ofMinutes(1)).until(() -> ProcessStatus.findProcess(pid) == null);
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    @Test
    void hookOutlastsTheReadTimeoutOfItsEnvironment() throws Exception {
        ProcessBuilder builder = ProcessCommands.createHookBuilder(
                new CommandDefinition(List.of("sh", "-c", "sleep 2; test $TMOUT = 1"), Duration.ofMinutes(1)));
        builder.environment().put("TMOUT", "1");

        assertThat(builder.start().waitFor()).isZero();
    }

    /** Runs a hook that sends a signal to this process. The arguments are the directory, the signal's name and the timeout. */
    static final class HookNode {
        static void main(String[] arguments) {
            String script = "sleep 100 & echo $! > pid.new; mv pid.new pid; kill -%s %d; wait"
                    .formatted(arguments[1], ProcessHandle.current().pid());
            var hook = new CommandDefinition(List.of("sh", "-c", script), Duration.parse(arguments[2]));
            new ProcessCommands(Path.of(arguments[0]), "south", Map::of, () -> Map.of("dns", hook), Map::of)
                    .runHook("dns", EVENT, () -> CompletableFuture.completedFuture(true))
                    .join();
        }
    }

    @Test
    void successfulHookLeavesItsDaemonRunning() throws Exception {
        assertThat(runHook("(until test -e go; do sleep 0.05; done; touch done) &", Duration.ofMinutes(1))
                        .join())
                .isEmpty();

        Files.createFile(directory.resolve("go"));

        await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(directory.resolve("done")));
    }

    @Test
    void cancelsAHookWhoseStartIsNotConfirmed() {
        var hook = new CommandDefinition(List.of("touch", "started"), Duration.ofMinutes(1));

        var result = new ProcessCommands(directory, "south", Map::of, () -> Map.of("dns", hook), Map::of)
                .runHook("dns", EVENT, () -> CompletableFuture.completedFuture(false));

        await().atMost(Duration.ofMinutes(1)).until(result::isDone);
        assertThat(result).isCancelled();
        assertThat(directory.resolve("started")).doesNotExist();
    }

    private long awaitPid() throws IOException {
        Path pidFile = directory.resolve("pid");
        await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(pidFile));
        return Long.parseLong(Files.readString(pidFile).strip());
    }

    private CompletableFuture<Optional<String>> runHook(String script, Duration timeout) {
        return runHook(new CommandDefinition(List.of("sh", "-c", script), timeout));
    }

    private CompletableFuture<Optional<String>> runHook(CommandDefinition hook) {
        return new ProcessCommands(directory, "south", Map::of, () -> Map.of("dns", hook), Map::of)
                .runHook("dns", EVENT, () -> CompletableFuture.completedFuture(true));
    }
}
