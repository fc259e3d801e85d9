package dev.custody.servers.process;

import dev.custody.model.ServerSpec;
import dev.custody.model.Units;
import dev.custody.servers.HostCommands;
import dev.custody.servers.ServerInstance;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs each probe or hook as a child process, which a virtual thread awaits. The maps follow a reloaded configuration. */
public final class ProcessCommands implements HostCommands {
    /** A takeover of thousands of groups must not overload the DNS server, or whatever else a hook calls. */
    private static final int MAX_RUNNING_HOOK_COUNT = 32;

    private static final int MAX_OUTPUT_BYTES = 200;
    private static final Pattern LINE_BREAKS = Pattern.compile("[\\p{Cc}\\s]+");

    /** Runs its arguments, and kills its process group at the end of stdin, which is when the node has died. */
    private static final String HOOK_SUPERVISOR_SCRIPT = """
            exec 3<&0 </dev/null
            { TMOUT=0 read -r -u 3; kill -KILL 0; } &
            disown
            (exec -- "$@" 3<&-)
            exit_code=$?
            kill -KILL $!
            exit $exit_code
            """;

    private final Path dataDirectory;
    private final String region;
    private final Supplier<Map<String, CommandDefinition>> probesByDriver;
    private final Supplier<Map<String, CommandDefinition>> hooks;
    private final Supplier<Map<String, FreezeDefinition>> freezesByDriver;
    private final Semaphore hookPermits = new Semaphore(MAX_RUNNING_HOOK_COUNT, true);

    /** A probe may block until its server is ready, so a limit would serialize the starts. */
    private final Semaphore probePermits = new Semaphore(Integer.MAX_VALUE);

    public ProcessCommands(
            Path dataDirectory,
            String region,
            Supplier<Map<String, CommandDefinition>> probesByDriver,
            Supplier<Map<String, CommandDefinition>> hooks,
            Supplier<Map<String, FreezeDefinition>> freezesByDriver) {
        this.freezesByDriver = freezesByDriver;
        this.dataDirectory = dataDirectory;
        this.region = region;
        this.probesByDriver = probesByDriver;
        this.hooks = hooks;
    }

    @Override
    public @Nullable Duration findReadyTimeout(String driverName) {
        CommandDefinition probe = probesByDriver.get().get(driverName);
        return probe == null ? null : probe.timeout();
    }

    @Override
    public CompletableFuture<Optional<String>> runProbe(ServerInstance instance, ServerSpec server) {
        CommandDefinition probe = probesByDriver.get().get(instance.driverName());
        return probe == null
                ? CompletableFuture.completedFuture(Optional.empty())
                : startCommand(
                        new ProcessBuilder(probe.command()).redirectInput(new File("/dev/null")),
                        probe.timeout(),
                        new ProcessRecordStore(dataDirectory).getWorkingDirectory(instance),
                        () -> ServerEnvironment.createProbeVariables(instance, server, region),
                        probePermits,
                        () -> CompletableFuture.completedFuture(true));
    }

    @Override
    public @Nullable String findFreezeObstacle(ServerInstance instance) {
        return freezesByDriver.get().containsKey(instance.driverName()) ? null : describeMissingFreeze(instance);
    }

    private static String describeMissingFreeze(ServerInstance instance) {
        return "driver %s has no freeze_command".formatted(instance.driverName());
    }

    @Override
    public CompletableFuture<Optional<String>> freezeServer(
            ServerInstance instance, ServerSpec server, CompletableFuture<?> thawSignal) {
        FreezeDefinition definition = freezesByDriver.get().get(instance.driverName());
        if (definition == null) {
            return CompletableFuture.completedFuture(Optional.of(describeMissingFreeze(instance)));
        }
        var result = new CompletableFuture<Optional<String>>();
        Thread.startVirtualThread(() -> new FreezeProcess(
                        definition,
                        new ProcessRecordStore(dataDirectory),
                        instance,
                        ServerEnvironment.createProbeVariables(instance, server, region))
                .runFreeze(result, thawSignal));
        return result;
    }

    @Override
    public List<String> listHookNames() {
        return hooks.get().keySet().stream().sorted().toList();
    }

    @Override
    public Duration getHookTimeout(String hookName) {
        CommandDefinition hook = hooks.get().get(hookName);
        return hook == null ? Duration.ZERO : hook.timeout();
    }

    @Override
    public CompletableFuture<Optional<String>> runHook(
            String hookName, Event event, Supplier<CompletableFuture<Boolean>> confirmStart) {
        CommandDefinition hook = hooks.get().get(hookName);
        return hook == null
                ? CompletableFuture.completedFuture(
                        Optional.of("the configuration of the group's primary no longer defines it"))
                : startCommand(
                        createHookBuilder(hook),
                        hook.timeout(),
                        dataDirectory,
                        () -> ServerEnvironment.createHookVariables(event, region),
                        hookPermits,
                        confirmStart);
    }

    /** A run that outlasts its primary could undo a later one. timeout(1) leads a new process group, and kills it even if this node is paused. */
    static ProcessBuilder createHookBuilder(CommandDefinition hook) {
        String timeoutSeconds = BigDecimal.valueOf(hook.timeout().toMillis(), 3).toPlainString();
        List<String> command = new ArrayList<>(List.of(
                "timeout", "--signal=KILL", timeoutSeconds, "bash", "-c", HOOK_SUPERVISOR_SCRIPT, "custody-hook"));
        command.addAll(hook.command());
        return new ProcessBuilder(command);
    }

    private static CompletableFuture<Optional<String>> startCommand(
            ProcessBuilder builder,
            Duration timeout,
            Path workingDirectory,
            Supplier<Map<String, String>> variables,
            Semaphore permits,
            Supplier<CompletableFuture<Boolean>> confirmStart) {
        var result = new CompletableFuture<Optional<String>>();
        Thread.startVirtualThread(() -> {
            permits.acquireUninterruptibly();
            try {
                if (!result.isDone() && !awaitConfirmation(confirmStart.get(), result)) {
                    result.cancel(false);
                }
                if (!result.isDone()) {
                    result.complete(runCommand(builder, timeout, workingDirectory, variables.get(), result));
                }
            } catch (IOException | InterruptedException | RuntimeException exception) {
                result.complete(Optional.of(exception.toString()));
            } finally {
                permits.release();
            }
        });
        return result;
    }

    /** A cancellation of {@code result} ends the wait, so that a caller that has stopped keeps no permit. */
    private static boolean awaitConfirmation(CompletableFuture<Boolean> confirmation, CompletableFuture<?> result) {
        result.whenComplete((_, _) -> confirmation.complete(false));
        return confirmation.join();
    }

    /** The output goes to a file, because a daemon that the command leaves behind would keep a pipe open. */
    private static Optional<String> runCommand(
            ProcessBuilder builder,
            Duration timeout,
            Path workingDirectory,
            Map<String, String> variables,
            CompletableFuture<?> result)
            throws IOException, InterruptedException {
        Path outputFile = createOutputFile();
        try {
            builder.directory(workingDirectory.toFile())
                    .redirectOutput(outputFile.toFile())
                    .redirectErrorStream(true);
            builder.environment().keySet().removeIf(name -> name.startsWith(ServerEnvironment.PREFIX));
            builder.environment().putAll(variables);
            long startNanos = System.nanoTime();
            Process process = builder.start();
            result.whenCompleteAsync((_, _) -> killIfAlive(process), Thread::startVirtualThread);
            if (!process.waitFor(timeout)
                    || (process.exitValue() != 0 && System.nanoTime() - startNanos >= timeout.toNanos())) {
                return Optional.of(
                        "killed after " + Units.formatExactDuration(timeout.toMillis()) + formatOutput(outputFile));
            }
            return process.exitValue() == 0
                    ? Optional.empty()
                    : Optional.of("exit code " + process.exitValue() + formatOutput(outputFile));
        } finally {
            Files.deleteIfExists(outputFile);
        }
    }

    /** {@link Files#createTempFile} draws each name under a global lock, which serializes the probes of a mass start. */
    private static Path createOutputFile() throws IOException {
        String fileName =
                "custody-command-%x.log".formatted(ThreadLocalRandom.current().nextLong());
        return Files.createFile(
                Path.of(System.getProperty("java.io.tmpdir"), fileName),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    private static void killIfAlive(Process process) {
        if (process.isAlive()) {
            List<ProcessHandle> descendants = process.descendants().toList();
            process.destroyForcibly();
            descendants.forEach(ProcessHandle::destroyForcibly);
        }
    }

    private static String formatOutput(Path outputFile) throws IOException {
        try (InputStream input = Files.newInputStream(outputFile)) {
            input.skipNBytes(Math.max(0, Files.size(outputFile) - MAX_OUTPUT_BYTES));
            String text = LINE_BREAKS
                    .matcher(new String(input.readNBytes(MAX_OUTPUT_BYTES), StandardCharsets.UTF_8))
                    .replaceAll(" ")
                    .strip();
            return text.isEmpty() ? "" : ": " + text;
        }
    }
}
