package dev.custody.servers.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.servers.DirectiveVersion;
import dev.custody.servers.ServerInstance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreezeProcessTest {
    private final ServerInstance instance = new ServerInstance(
            UUID.randomUUID(), "orders", "db", "test", 1, new DirectiveVersion(1, 1, 0), List.of(), null);
    private final CompletableFuture<Optional<String>> result = new CompletableFuture<>();
    private final CompletableFuture<Void> thawSignal = new CompletableFuture<>();
    private ProcessRecordStore store;
    private Path workingDirectory;

    @BeforeEach
    void createWorkingDirectory(@TempDir Path dataDirectory) throws IOException {
        store = new ProcessRecordStore(dataDirectory);
        workingDirectory = Files.createDirectories(store.getWorkingDirectory(instance));
    }

    @Test
    void leavesNoProcessOfAFailedFreeze() throws IOException {
        createFreeze("trap '' TERM; sleep 60 & echo $! > pid; exit 3").runFreeze(result, thawSignal);

        assertThat(result.join().orElseThrow()).contains("exit code 3");
        assertThat(workingDirectory.resolve("thawed")).exists();
        long childPid =
                Long.parseLong(Files.readString(workingDirectory.resolve("pid")).strip());
        assertThat(ProcessStatus.listLiveProcesses()).noneMatch(process -> process.pid() == childPid);
    }

    @Test
    void countsAsRunningUntilTheThaw() throws IOException {
        assertThat(FreezeProcess.isRunning(store, instance)).isFalse();
        Thread.startVirtualThread(() -> createFreeze("true").runFreeze(result, thawSignal));

        assertThat(result.join()).isEmpty();
        assertThat(FreezeProcess.isRunning(store, instance)).isTrue();

        thawSignal.complete(null);
        await().until(() -> !FreezeProcess.isRunning(store, instance));
        assertThat(workingDirectory.resolve("thawed")).exists();
    }

    private FreezeProcess createFreeze(String script) {
        return new FreezeProcess(
                new FreezeDefinition(List.of("sh", "-c", script), List.of("touch", "thawed")),
                store,
                instance,
                Map.of());
    }
}
