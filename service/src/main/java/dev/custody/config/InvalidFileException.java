package dev.custody.config;

import org.jspecify.annotations.Nullable;

/** An input file cannot be used. The message is one line for the user, and starts with the file's name. */
public final class InvalidFileException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public InvalidFileException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
