package dev.custody.cli.client;

/** The client stopped waiting, after a timeout or an interrupt. A request already sent may still take effect. */
public final class IncompleteException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public IncompleteException(String message) {
        super(message);
    }

    /** Restores the thread's interrupt status, which catching {@link InterruptedException} has cleared. */
    public static IncompleteException createForInterrupt() {
        Thread.currentThread().interrupt();
        return new IncompleteException("interrupted");
    }
}
