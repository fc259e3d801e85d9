package dev.custody.storage;

/** Stored bytes failed their checksum or format check. The message names the file and position. */
public class CorruptDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CorruptDataException(String message) {
        super(message);
    }
}
