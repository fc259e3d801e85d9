package dev.custody.storage;

/** An operator has declared the replica wrong, although it may read without an error. */
public final class RebuildRequestException extends CorruptDataException {
    private static final long serialVersionUID = 1;

    public RebuildRequestException(long index) {
        super("an operator has requested its rebuild at index=" + index);
    }
}
