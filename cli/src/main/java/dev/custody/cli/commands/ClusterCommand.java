package dev.custody.cli.commands;

import dev.custody.cli.CommandException;
import dev.custody.cli.ErrorReporter;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Interruptible;
import dev.custody.cli.Output;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.RegionResponses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * A command that works through the HTTP API. Its exit code combines what it returns or throws with every problem that it
 * has recorded on the way, so that no later step hides an earlier one.
 */
abstract class ClusterCommand implements Callable<Integer>, Interruptible {
    @Mixin
    Output output;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            defaultValue = "${env:CUSTODY_CONFIG}",
            description = "The client configuration. Default: the file named by CUSTODY_CONFIG.")
    private @Nullable Path configurationFile;

    @Spec
    private CommandSpec command;

    private @Nullable ClusterClient client;
    private @Nullable Deadline deadline;
    private final AtomicInteger recordedExitCode = new AtomicInteger(ExitCode.DONE);

    /** Returns an {@link ExitCode}. */
    abstract int runCommand(ClusterClient cluster) throws IOException;

    boolean repairsPairing() {
        return false;
    }

    @Override
    public final Integer call() throws IOException {
        checkParentHasNoArguments();
        if (configurationFile == null || configurationFile.toString().isEmpty()) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "no client configuration: pass --config FILE or set CUSTODY_CONFIG (custody local up writes DIR/client.yaml)");
        }
        deadline = new Deadline(findTimeout());
        String requestId = findChangeOptions().map(ChangeOptions::getRequestId).orElse(null);
        ClusterClient cluster = ClusterClient.createFromFile(configurationFile, requestId, deadline);
        client = cluster;
        try {
            if (repairsPairing()) {
                cluster.listRegions().forEach(ApiClient::skipPairingCheck);
            } else if (findChangeOptions().isPresent()) {
                cluster.checkPairing();
            }
            recordExitCode(runCommand(cluster));
            reportRemainingSilences(cluster);
        } catch (IOException | RuntimeException failure) {
            recordExitCode(new ErrorReporter(command.commandLine().getErr()).reportFailure(failure));
            if (recordedExitCode.get() == ExitCode.REFUSED || recordedExitCode.get() == ExitCode.INCOMPLETE) {
                output.printMissingResult(ErrorReporter.describeFailure(failure));
            }
        } finally {
            cluster.listRegionNames().stream()
                    .map(regionName -> cluster.getRegion(regionName).findStaleCacheWarning())
                    .filter(Objects::nonNull)
                    .forEach(output::printWarning);
            cluster.listRegionNames().stream()
                    .filter(regionName -> cluster.getRegion(regionName).hasAnsweredRepeat())
                    .forEach(regionName -> output.printWarning(
                            "region %s had already carried out request %s, and has not acted again; the result is that of the first attempt"
                                    .formatted(regionName, requestId)));
        }
        return recordedExitCode.get();
    }

    /** Returns whether the command can succeed with the answer of one region. Its output must then show the gap. */
    boolean acceptsPartialAnswers() {
        return false;
    }

    /** Returns whether the command itself calls {@link #reportSilence}, or fails, wherever a silent region could affect it. */
    boolean checksSilentRegions() {
        return false;
    }

    /** A silent region is unknown, not empty: no command hides one, and by default none succeeds without it. */
    private void reportRemainingSilences(ClusterClient cluster) {
        for (String message : cluster.listSilences()) {
            output.printWarningOnce(message);
            if (!acceptsPartialAnswers() && !checksSilentRegions()) {
                recordExitCode(ExitCode.INCOMPLETE);
            }
        }
    }

    /** Makes the command end with {@code exitCode}, or with one that takes precedence. */
    final void recordExitCode(int exitCode) {
        recordedExitCode.accumulateAndGet(exitCode, ExitCode::combineCodes);
    }

    /** Warns that a part of the request was left out, which rules out exit code 0. */
    final void reportIncomplete(String message) {
        output.printWarning(message);
        recordExitCode(ExitCode.INCOMPLETE);
    }

    /** Returns the value of {@code --timeout}, or null for no limit. */
    @Nullable
    Duration findTimeout() {
        return findChangeOptions().map(ChangeOptions::getTimeout).orElse(null);
    }

    /** All the steps of a command share this deadline. */
    final Deadline getDeadline() {
        return Objects.requireNonNull(deadline);
    }

    /** Returns only if the answer is yes. The timeout counts from the answer. */
    final void askForConfirmation(String question) {
        Confirmation.askForConfirmation(question);
        getDeadline().restartTimeout();
    }

    final ClusterClient getClient() {
        return Objects.requireNonNull(client);
    }

    /** Only the last command runs, so the first option in {@code resync --dry-run apply FILE} would be ignored. */
    private void checkParentHasNoArguments() {
        CommandSpec parent = command.parent();
        if (!parent.commandLine().getParseResult().matchedArgs().isEmpty()) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "arguments go after `%s`; a group named %s goes after --"
                            .formatted(command.qualifiedName(), command.name()));
        }
    }

    private Optional<ChangeOptions> findChangeOptions() {
        return command.mixins().values().stream()
                .map(CommandSpec::userObject)
                .filter(ChangeOptions.class::isInstance)
                .map(ChangeOptions.class::cast)
                .findFirst();
    }

    /** Passes each region that did not answer to {@link #reportSilence}, and returns {@code responses}. */
    final <T> RegionResponses<T> reportFailures(RegionResponses<T> responses) {
        responses.failures().values().forEach(this::reportSilence);
        return responses;
    }

    /** Warns that a region or a group did not answer. Unless {@link #acceptsPartialAnswers}, that rules out exit code 0. */
    final void reportSilence(String message) {
        output.printWarning(message);
        if (!acceptsPartialAnswers()) {
            recordExitCode(ExitCode.INCOMPLETE);
        }
    }
}
