package dev.custody.servers.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.group.primary.ServerSupervisor;
import dev.custody.servers.ServerInstance;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs {@code freeze.sh} in a session of its own, so that the server is thawed even if this node is killed or paused. */
record FreezeProcess(
        FreezeDefinition definition, ProcessRecordStore store, ServerInstance instance, Map<String, String> variables) {
    private static final Logger LOG = LoggerFactory.getLogger(FreezeProcess.class);

    private static final String LOCK_SUFFIX = ".freeze-lock";

    /** The script holds its lock until the thaw has succeeded. Java's own file locks do not see one of flock(2). */
    static boolean isRunning(ProcessRecordStore store, ServerInstance instance) throws IOException {
        Path lockFile = store.getServerFile(instance, LOCK_SUFFIX);
        return Files.exists(lockFile)
                && new ProcessBuilder("flock", "--nonblock", lockFile.toString(), "true")
                                .start()
                                .onExit()
                                .join()
                                .exitValue()
                        != 0;
    }

    /** Blocks until the server is thawed. {@code result} gets the reason if it was not frozen. */
    void runFreeze(CompletableFuture<Optional<String>> result, CompletableFuture<?> thawSignal) {
        Path logFile = store.getServerFile(instance, ".freeze-log");
        try {
            ProcessBuilder builder = ProcessSessions.createProcessBuilder(
                            buildCommand(), store.getWorkingDirectory(instance), logFile)
                    .redirectInput(Redirect.PIPE)
                    .redirectOutput(Redirect.PIPE)
                    .redirectErrorStream(false)
                    .redirectError(logFile.toFile());
            builder.environment().keySet().removeIf(name -> name.startsWith(ServerEnvironment.PREFIX));
            builder.environment().putAll(variables);
            Process process = builder.start();
            thawSignal.thenRunAsync(() -> requestThaw(process), Thread::startVirtualThread);
            String line = requireNonNullElse(process.inputReader(UTF_8).readLine(), "no answer");
            result.complete(line.equals("frozen") ? Optional.empty() : Optional.of(line + "; see " + logFile));
            if (process.waitFor() != 0) {
                LOG.error("thaw_command failed, so the server may still be frozen; see {}", logFile);
            }
        } catch (IOException | InterruptedException exception) {
            result.complete(Optional.of(exception.toString()));
        }
    }

    private List<String> buildCommand() throws IOException {
        try (InputStream script = requireNonNull(FreezeProcess.class.getResourceAsStream("freeze.sh"))) {
            List<String> command = new ArrayList<>(List.of(
                    "bash",
                    "-c",
                    new String(script.readAllBytes(), UTF_8),
                    "custody-freeze",
                    store.getServerFile(instance, LOCK_SUFFIX).toString(),
                    Long.toString(ServerSupervisor.FREEZE_TIMEOUT.toSeconds()),
                    Integer.toString(definition.freezeCommand().size())));
            command.addAll(definition.freezeCommand());
            command.addAll(definition.thawCommand());
            return command;
        }
    }

    private static void requestThaw(Process process) {
        try (OutputStream input = process.getOutputStream()) {
            input.write('\n');
        } catch (IOException _) {
            // The script has already thawed the server and ended.
        }
    }
}
