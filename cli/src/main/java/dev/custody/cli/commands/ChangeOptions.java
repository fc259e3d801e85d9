package dev.custody.cli.commands;

import dev.custody.cli.Output;
import dev.custody.model.Names;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that every change accepts, so that scripts can pass them uniformly. */
final class ChangeOptions {
    @Option(
            names = "--request-id",
            paramLabel = "ID",
            description = "Requests with the same ID act once. Default: a new ID.")
    private @Nullable String requestId;

    @Option(names = "--dry-run", description = "Report what would happen, and change nothing.")
    boolean dryRun;

    @Option(names = "--no-wait", description = "Return as soon as the request is accepted.")
    boolean noWait;

    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask for confirmation.")
    boolean confirmed;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "Stop waiting after this long, such as 10m; the request continues. Default: no limit.")
    private @Nullable Duration timeout;

    private final String generatedRequestId = UUID.randomUUID().toString();

    boolean hasExplicitRequestId() {
        return requestId != null;
    }

    String getRequestId() {
        return getRequestIdOrElse(generatedRequestId);
    }

    String getRequestIdOrElse(String defaultRequestId) {
        return Names.checkId("request", requestId == null ? defaultRequestId : requestId);
    }

    /** A confirmed script reads no preview, which would only delay the change. */
    boolean needsPreview(Output output) {
        return !confirmed || dryRun || !output.isJson();
    }

    @Nullable
    Duration getTimeout() {
        return timeout;
    }
}
