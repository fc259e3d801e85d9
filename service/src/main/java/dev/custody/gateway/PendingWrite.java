package dev.custody.gateway;

import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.WritePayload;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A validated write that has no answer yet. Null {@code data} means zeroes. */
record PendingWrite(
        DiskHandle handle,
        long offset,
        long length,
        @Nullable WritePayload data,
        Consumer<@Nullable DiskError> callback) {
    /** Returns the same write, whose answer goes to {@code listener} first. */
    PendingWrite withListener(Consumer<@Nullable DiskError> listener) {
        return new PendingWrite(handle, offset, length, data, error -> {
            listener.accept(error);
            callback.accept(error);
        });
    }
}
