package dev.custody.cli.commands;

import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Interruptible;
import dev.custody.cli.Output;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.RegionResponses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that works through the HTTP API. */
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

    /** Returns an {@link ExitCode}. */
    abstract int runCommand(ClusterClient cluster) throws IOException;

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
            return runCommand(cluster);
        } finally {
            cluster.listRegionNames().stream()
                    .map(regionName -> cluster.getRegion(regionName).findStaleCacheWarning())
                    .filter(Objects::nonNull)
                    .forEach(output::printWarning);
        }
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

    /** Warns of each region that did not answer, and returns {@code responses}. */
    final <T> RegionResponses<T> reportFailures(RegionResponses<T> responses) {
        responses.failures().values().forEach(output::printWarning);
        return responses;
    }
}
