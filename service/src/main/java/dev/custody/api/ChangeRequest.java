package dev.custody.api;

import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ChangeCount;
import dev.custody.control.ChangeRequestCounter;
import dev.custody.control.ChangeScope;
import dev.custody.control.ChangeTable;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.regex.Pattern;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.util.BufferUtil;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request that its client has abandoned from undoing a later one. The header {@link ChangeCount#HEADER} proves
 * that no related change lies in between. Without it, a request is checked against the changes since a pause of this node, or
 * since its {@link Arrival}, and a closed connection shows that the client has left.
 */
final class ChangeRequest {
    private static final Pattern COUNT = Pattern.compile("\\d{1,18}");
    private static final long LOCK_TIMEOUT_SECONDS = 2;

    /** The start of a request's handling, before its body is read. {@code changeCount} is null unless it was read then. */
    record Arrival(long monotonicMillis, @Nullable Integer changeCount) {}

    private final Context context;
    private final PauseMonitor pauses;
    private final Arrival arrival;
    private final ChangeRequestCounter counter;
    private final Lock lock;

    /** Includes this request once it has begun. Null without the header. */
    private @Nullable Integer expectedCount;

    /** The count that this request has set. Null until it has begun. */
    private @Nullable Integer ownCount;

    /** The request's body must have been read. */
    ChangeRequest(Context context, ChangeRequestCounter counter, Lock lock, PauseMonitor pauses, Arrival arrival) {
        this.pauses = pauses;
        this.arrival = arrival;
        this.lock = lock;
        this.context = context;
        this.counter = counter;
        String text = context.header(ChangeCount.HEADER);
        if (text != null && (!COUNT.matcher(text).matches() || Long.parseLong(text) >= Integer.MAX_VALUE)) {
            throw ApiException.createInvalidRequest(
                    "header %s=\"%s\": expected the change_count of GET /v1/change-count"
                            .formatted(ChangeCount.HEADER, text));
        }
        expectedCount = text == null ? null : Integer.valueOf(text);
    }

    /**
     * Counts the request at the first call, and throws if it is superseded. Returns the present count, on which the next write
     * must be conditional, or null without the header. If that write finds another count, call this again.
     */
    @Nullable
    Integer beginChange(ChangeScope scope) {
        ChangeTable table = ownCount != null ? readCheckedTable(scope) : recordChange(scope);
        if (expectedCount == null) {
            checkClientConnected(context);
            return null;
        }
        return table.getCount();
    }

    /**
     * Throws if a later change may have begun. The node can be paused at any point, so call it after reading the state
     * to be changed, and make the change conditional on that state.
     */
    void checkNotSuperseded(ChangeScope scope) {
        Integer count;
        do {
            count = beginChange(scope);
        } while (count != null && !counter.hasCount(count));
    }

    private ChangeTable recordChange(ChangeScope scope) {
        // The lock only keeps this node's requests from contending. Without a quorum, they must not fail one after
        // another.
        boolean isLocked = tryLock();
        try {
            ChangeTable table;
            do {
                table = tryRecordChange(readCheckedTable(scope), scope);
            } while (table == null);
            ownCount = table.getCount();
            expectedCount = expectedCount == null ? null : table.getCount();
            return table;
        } finally {
            if (isLocked) {
                lock.unlock();
            }
        }
    }

    private @Nullable ChangeTable tryRecordChange(ChangeTable table, ChangeScope scope) {
        RecordedRequest request = new ApiCall(context).findRecordedRequest();
        if (request != null) {
            return request.tryBegin(table, scope);
        }
        ChangeTable next = table.recordChange(scope);
        return counter.tryStoreTable(next) ? next : null;
    }

    private ChangeTable readCheckedTable(ChangeScope scope) {
        ChangeTable table = counter.readTable();
        if (expectedCount != null && table.supersedesRequest(scope, expectedCount)) {
            throw createSupersededError();
        }
        if (expectedCount == null && isOvertaken(scope, table)) {
            throw new ApiException(
                    ApiError.Code.SUPERSEDED,
                    "a related change has begun in the region while this request may have been waiting at the node; if it is still needed, repeat it with the header %s"
                            .formatted(ChangeCount.HEADER));
        }
        return table;
    }

    private boolean isOvertaken(ChangeScope scope, ChangeTable table) {
        Integer arrivalCount = arrival.changeCount();
        return (ownCount == null && arrivalCount != null && table.supersedesRequest(scope, arrivalCount))
                || pauses.isSupersededDuringPause(
                        scope, arrival.monotonicMillis(), requireNonNullElse(ownCount, 0), table);
    }

    private boolean tryLock() {
        try {
            return lock.tryLock(LOCK_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** Reads beyond the request's body, without blocking. */
    static void checkClientConnected(Context context) {
        int byteCount;
        try {
            byteCount = ServletContextRequest.getServletContextRequest(context.req())
                    .getConnectionMetaData()
                    .getConnection()
                    .getEndPoint()
                    .fill(BufferUtil.allocate(1));
        } catch (IOException _) {
            byteCount = -1;
        }
        if (byteCount < 0) {
            throw new ApiException(
                    ApiError.Code.SUPERSEDED,
                    "the client closed its connection before the change began; keep it open until the response arrives");
        }
        if (byteCount > 0) {
            // The byte belongs to a pipelined request, which its client resends on a new connection.
            context.header("Connection", "close");
        }
    }

    private static ApiException createSupersededError() {
        return new ApiException(
                ApiError.Code.SUPERSEDED,
                "a related change has begun in the region since %s was read; read it again, and repeat the request"
                        .formatted(ChangeCount.HEADER));
    }
}
