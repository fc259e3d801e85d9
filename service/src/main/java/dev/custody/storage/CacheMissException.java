package dev.custody.storage;

/** Ends a read on the event loop that would have to wait for the disk. The caller repeats it in the background. */
public final class CacheMissException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CacheMissException() {
        super(null, null, false, false);
    }
}
