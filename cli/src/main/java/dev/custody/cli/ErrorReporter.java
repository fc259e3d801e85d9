package dev.custody.cli;

import dev.custody.api.model.ApiError;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.IncompleteException;
import dev.custody.control.RegionException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns every failure into a message on stderr and an exit code. Only a defect prints a stack trace. */
public final class ErrorReporter {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}\\xA0&&[^\\n\\t]]");

    private final PrintWriter stderr;

    public ErrorReporter(PrintWriter stderr) {
        this.stderr = stderr;
    }

    int reportUsageError(ParameterException exception) {
        printError(exception, ExitCode.USAGE);
        CommandLine command = exception.getCommandLine();
        if (command.getSubcommands().isEmpty()) {
            UnmatchedArgumentException.printSuggestions(exception, stderr);
            stderr.printf(
                    "Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
        } else {
            command.usage(stderr);
        }
        return ExitCode.USAGE;
    }

    /** Returns an {@link ExitCode}. */
    public int reportFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        return switch (failure) {
            case CompletionException _, ExecutionException _ when cause != null -> reportFailure(cause);
            case UncheckedIOException _
            when cause != null && cause.toString().equals(failure.getMessage()) -> reportFailure(cause);
            case CommandException exception -> printError(exception, exception.getExitCode());
            case IncompleteException _, TimeoutException _ -> printError(failure, ExitCode.INCOMPLETE);
            case InterruptedException _ -> printError("interrupted", ExitCode.INCOMPLETE);
            case ApiException _, RegionException _, IllegalArgumentException _, IOException _, UncheckedIOException _ ->
                printError(failure, ExitCode.ERROR);
            default -> {
                stderr.print("error: unexpected failure: ");
                failure.printStackTrace(stderr);
                yield ExitCode.ERROR;
            }
        };
    }

    private int printError(Throwable failure, int exitCode) {
        return printError(describeFailure(failure), exitCode);
    }

    private int printError(String message, int exitCode) {
        stderr.println("error: " + escapeControlCharacters(ApiError.abbreviateMessage(message)));
        return exitCode;
    }

    /** Messages quote their input, which must not reach the terminal as an escape sequence or stay invisible. */
    public static String escapeControlCharacters(String message) {
        return CONTROL_CHARACTER
                .matcher(message)
                .replaceAll(match -> Matcher.quoteReplacement(
                        "\\u%04x".formatted(match.group().codePointAt(0))));
    }

    /** The message of these file system exceptions is only the path. */
    public static String describeFailure(Throwable failure) {
        String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        return switch (failure) {
            case NoSuchFileException _ -> message + ": no such file or directory";
            case AccessDeniedException _ -> message + ": permission denied";
            case FileAlreadyExistsException _ -> message + ": file exists";
            case UncheckedIOException _
            when failure.getCause() != null -> message + ": " + describeFailure(failure.getCause());
            default -> message;
        };
    }
}
