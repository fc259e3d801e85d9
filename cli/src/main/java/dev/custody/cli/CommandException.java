package dev.custody.cli;

import dev.custody.api.model.ApiError;
import dev.custody.cli.client.ApiException;

/** An expected failure of a command. {@link Main} prints its message without a stack trace. */
public final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int exitCode;

    public CommandException(String message) {
        this(ExitCode.ERROR, message);
    }

    public CommandException(int exitCode, String message) {
        super(message);
        this.exitCode = exitCode;
    }

    public int getExitCode() {
        return exitCode;
    }

    /** Gives the API's refusal its exit code, and returns any other {@code exception} unchanged. */
    public static RuntimeException convertRefusal(ApiException exception) {
        return exception.getCode() == ApiError.Code.REFUSED || exception.getCode() == ApiError.Code.REQUEST_ID_CONFLICT
                ? new CommandException(ExitCode.REFUSED, String.valueOf(exception.getMessage()))
                : exception;
    }
}
