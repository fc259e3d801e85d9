package dev.custody.gateway;

import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Blocks;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One client connection's access to a disk. Each request's callback runs exactly once, in a later task. A write is
 * durable when its callback receives no error; after an error it may have taken effect, but cannot do so later.
 */
public final class DiskHandle {
    private final GroupCaller group;
    private final Attachment attachment;
    private final @Nullable DiskWriter writer;
    private final Map<Query<?>, GroupCaller.Call> queries = new LinkedHashMap<>();
    private final List<Runnable> revocationListeners = new ArrayList<>();
    private @Nullable DiskError revocation;

    /** A request that changes nothing, and how to answer it with an error. */
    private static final class Query<R> {
        private final Function<DiskError, R> toFailure;
        private final Consumer<R> callback;

        Query(Function<DiskError, R> toFailure, Consumer<R> callback) {
            this.toFailure = toFailure;
            this.callback = callback;
        }

        void reportFailure(DiskError error) {
            callback.accept(toFailure.apply(error));
        }
    }

    /** {@code writer} is null for a read-only disk. */
    DiskHandle(GroupCaller group, Attachment attachment, @Nullable DiskWriter writer) {
        this.group = group;
        this.attachment = attachment;
        this.writer = writer;
    }

    public UUID getGroupId() {
        return group.groupId();
    }

    public int getDiskNumber() {
        return attachment.diskNumber();
    }

    public long getSizeBytes() {
        return attachment.sizeBytes();
    }

    public boolean isReadOnly() {
        return writer == null;
    }

    /** Returns whether the region has lost custody, another gateway has become the writer, or the handle is closed. */
    public boolean isRevoked() {
        return revocation != null;
    }

    /** Returns whether the handle was revoked only for its age, so that its client should attach again and resend. */
    public boolean isStale() {
        return revocation == DiskError.STALE_ATTACHMENT;
    }

    /** {@code listener} runs once the handle is revoked. All later requests fail, so the connection should close. */
    public void addRevocationListener(Runnable listener) {
        revocationListeners.add(listener);
    }

    public void readData(long offset, int length, Consumer<GroupReply.Data> callback) {
        sendQuery(
                new GroupRequest.Read(attachment, offset, length),
                length > Blocks.MAX_REQUEST_BYTES ? DiskError.OUT_OF_RANGE : findRequestError(offset, length),
                GroupReply.Data::error,
                new Query<>(error -> new GroupReply.Data(error, new byte[0]), callback));
    }

    public void listAllocation(long offset, long length, Consumer<GroupReply.Allocation> callback) {
        sendQuery(
                new GroupRequest.ListAllocation(attachment, offset, length),
                findRequestError(offset, length),
                GroupReply.Allocation::error,
                new Query<>(error -> new GroupReply.Allocation(error, List.of(), offset), callback));
    }

    /** Takes ownership of {@code data}. */
    public void writeData(long offset, byte[] data, Consumer<@Nullable DiskError> callback) {
        submitWrite(new PendingWrite(this, offset, data.length, data, callback));
    }

    public void writeZeroes(long offset, long length, Consumer<@Nullable DiskError> callback) {
        submitWrite(new PendingWrite(this, offset, length, null, callback));
    }

    /** Fails the requests that can still be withdrawn. Writes that were sent complete as usual. */
    public void closeHandle() {
        revokeHandle(DiskError.NOT_ACTIVE);
    }

    Attachment getAttachment() {
        return attachment;
    }

    void revokeHandle(DiskError reason) {
        if (revocation != null) {
            return;
        }
        revocation = reason;
        queries.forEach((query, call) -> {
            call.cancelCall();
            group.loop().execute(() -> query.reportFailure(reason));
        });
        queries.clear();
        if (writer != null) {
            writer.removeHandle(this, reason);
        }
        group.loop().execute(() -> revocationListeners.forEach(Runnable::run));
    }

    /** An invalid write is rejected here, because an error at the primary ends the session that other handles share. */
    private void submitWrite(PendingWrite write) {
        DiskError error = writer == null ? DiskError.READ_ONLY : findRequestError(write.offset(), write.length());
        if (writer != null && error == null) {
            writer.submitWrite(write);
        } else {
            group.loop().execute(() -> write.callback().accept(error));
        }
    }

    private <R extends GroupReply> void sendQuery(
            GroupRequest<R> request,
            @Nullable DiskError localError,
            Function<R, @Nullable DiskError> getError,
            Query<R> query) {
        if (localError != null) {
            group.loop().execute(() -> query.reportFailure(localError));
            return;
        }
        queries.put(query, group.callUntilAnswered(request, reply -> {
            queries.remove(query);
            if (getError.apply(reply) == DiskError.NOT_ACTIVE) {
                revokeHandle(DiskError.NOT_ACTIVE);
            }
            query.callback.accept(reply);
        }));
    }

    private @Nullable DiskError findRequestError(long offset, long length) {
        if (revocation != null) {
            return revocation;
        }
        return offset < 0 || length <= 0 || length > attachment.sizeBytes() - offset ? DiskError.OUT_OF_RANGE : null;
    }
}
