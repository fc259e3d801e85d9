package dev.custody.group.rpc;

import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Sends requests to the primaries of this region's groups, from any node. */
public interface GroupClient {
    /**
     * Sends {@code request}, and resends it through lost connections and changes of primary. Writes made from one thread
     * for one group are sent and resent in order. It may be called from any thread; the future completes on the group's
     * event loop, so its callbacks must not block. After {@code timeout} it fails with
     * {@link java.util.concurrent.TimeoutException}, and the request may still take effect. Cancelling the future stops
     * the resending. A group that is not in the local catalog yet is waited for.
     */
    <R extends GroupReply> CompletableFuture<R> call(UUID groupId, GroupRequest<R> request, Duration timeout);

    /** Like {@link #call}, for the write {@code header} with the data of {@code payload}. Call it on the group's event loop. */
    default CompletableFuture<GroupReply.Written> callWrite(
            UUID groupId, GroupRequest.Write header, WritePayload payload, Duration timeout) {
        var loaded = new CompletableFuture<Boolean>();
        byte[] data = payload.tryAcquireData(() -> loaded.complete(true));
        if (data == null) {
            return loaded.thenCompose(_ -> callWrite(groupId, header, payload, timeout));
        }
        payload.releaseData();
        return call(groupId, header.withData(data), timeout);
    }
}
