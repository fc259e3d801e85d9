package dev.custody.cli.nbd;

import java.io.IOException;

/** A server's refusal of a request or an export, as opposed to a broken connection. */
public final class NbdException extends IOException {
    public static final int EINVAL = 22;
    public static final int ENOSPC = 28;
    public static final int ESHUTDOWN = 108;

    private final int errorCode;

    NbdException(int errorCode, String message) {
        super("NBD errorCode=%s: %s".formatted(Integer.toUnsignedString(errorCode), message));
        this.errorCode = errorCode;
    }

    /** Returns the request's error code or, for a refused export, the option reply type, which has bit 31 set. */
    public int getErrorCode() {
        return errorCode;
    }
}
