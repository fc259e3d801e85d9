package dev.custody.servers;

import java.io.IOException;

/** A virtual machine's monitor has not answered in time. Unlike after other errors, the machine may only be busy. */
public final class MonitorTimeoutException extends IOException {
    private static final long serialVersionUID = 1;

    public MonitorTimeoutException(String message) {
        super(message);
    }
}
