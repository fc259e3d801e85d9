package dev.custody.api.model;

/** A value of a document is invalid. The message names its location in words, for a reader without the file. */
public final class InvalidValueException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final String pointer;
    private final String problem;

    /** Prefixes the location of {@code cause} with the enclosing value's, in words and as a JSON pointer. */
    InvalidValueException(String location, String pointer, IllegalArgumentException cause) {
        super(location + ": " + cause.getMessage(), cause);
        if (cause instanceof InvalidValueException inner) {
            this.pointer = pointer + inner.pointer;
            this.problem = inner.problem;
        } else {
            this.pointer = pointer;
            this.problem = String.valueOf(cause.getMessage());
        }
    }

    /** Returns a JSON pointer such as {@code /groups/0/rpo}. */
    public String getPointer() {
        return pointer;
    }

    /** Returns the message without the location. */
    public String getProblem() {
        return problem;
    }
}
