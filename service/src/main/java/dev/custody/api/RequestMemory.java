package dev.custody.api;

import dev.custody.api.model.ApiError;
import dev.custody.model.Units;
import dev.custody.security.Role;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.server.Request;

/**
 * Bounds the heap that all running requests hold together. A request reserves an estimate before it allocates, and is
 * refused at once if that does not fit. Thread-safe.
 */
final class RequestMemory {
    /** Covers a request's thread, its buffers and the small objects that nothing else charges. */
    private static final long BASE_BYTES = 1 << 20;

    /** Only a request of at most this size may use the last eighth of its limit. */
    private static final long MAX_SMALL_REQUEST_BYTES = 2 << 20;

    private static final ScopedValue<Reservation> CURRENT_RESERVATION = ScopedValue.newInstance();

    private final long totalBytes;
    private long reservedBytes;

    RequestMemory(long totalBytes) {
        this.totalBytes = totalBytes;
    }

    /** Runs {@code handler} under a reservation, which lasts until the response has been sent or abandoned. */
    void runRequest(Context context, Handler handler) throws Exception {
        // Viewers leave a quarter free, so that they cannot lock out an operator's job.
        boolean isOperator = new ApiCall(context).getCaller().role() == Role.OPERATOR;
        var reservation = new Reservation(isOperator ? totalBytes : totalBytes / 4 * 3);
        Request.addCompletionListener(
                ServletContextRequest.getServletContextRequest(context.req()), _ -> reservation.releaseBytes());
        try {
            reservation.addBytes(BASE_BYTES);
            ScopedValue.where(CURRENT_RESERVATION, reservation).call(() -> {
                handler.handle(context);
                return context;
            });
        } catch (ApiException exception) {
            if (exception.getCode() == ApiError.Code.UNAVAILABLE) {
                reservation.releaseBytes();
                RequestBodies.discardBody(context.req());
            }
            throw exception;
        }
    }

    /** Adds memory for the current request's body or its parsed form. */
    static void reserveInput(long byteCount) {
        CURRENT_RESERVATION.get().addBytes(byteCount);
    }

    /**
     * Raises the memory for the groups' replies and the response of the current request, if any, to {@code byteCount}.
     * Their size follows the region's, so the request is never refused while it runs alone.
     */
    static void reserveOutput(long byteCount) {
        if (CURRENT_RESERVATION.isBound()) {
            CURRENT_RESERVATION.get().raiseOutputBytes(byteCount);
        }
    }

    /** Like {@link #reserveOutput}, but adds {@code byteCount} to the memory for replies and the response. */
    static void addOutput(long byteCount) {
        if (CURRENT_RESERVATION.isBound()) {
            reserveOutput(CURRENT_RESERVATION.get().outputBytes + byteCount);
        }
    }

    private final class Reservation {
        private final long limitBytes;
        private final long largeRequestLimitBytes;
        private long heldBytes;
        private long outputBytes;

        Reservation(long limitBytes) {
            this.limitBytes = limitBytes;
            this.largeRequestLimitBytes = limitBytes / 8 * 7;
        }

        void addBytes(long byteCount) {
            synchronized (RequestMemory.this) {
                long newHeldBytes = heldBytes + byteCount;
                if (newHeldBytes > largeRequestLimitBytes) {
                    throw new ApiException(
                            ApiError.Code.REQUEST_TOO_LARGE,
                            "request body needs more than this node's limit of %s of memory; divide it into several requests"
                                    .formatted(Units.formatBytes(largeRequestLimitBytes)));
                }
                if (byteCount > 0
                        && reservedBytes + byteCount
                                > (newHeldBytes <= MAX_SMALL_REQUEST_BYTES ? limitBytes : largeRequestLimitBytes)) {
                    throw new ApiException(
                            ApiError.Code.UNAVAILABLE,
                            "other requests hold this node's %s of request memory; send the request again"
                                    .formatted(Units.formatBytes(limitBytes)));
                }
                heldBytes = newHeldBytes;
                reservedBytes += byteCount;
            }
        }

        void raiseOutputBytes(long byteCount) {
            long addedBytes = Math.clamp(byteCount - outputBytes, 0, largeRequestLimitBytes - heldBytes);
            addBytes(addedBytes);
            outputBytes += addedBytes;
        }

        void releaseBytes() {
            synchronized (RequestMemory.this) {
                reservedBytes -= heldBytes;
                heldBytes = 0;
            }
        }
    }
}
