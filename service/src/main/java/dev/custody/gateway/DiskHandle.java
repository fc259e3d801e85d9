package dev.custody.gateway;

import static java.util.Objects.requireNonNull;

import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.ExternalClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.WritePayload;
import dev.custody.model.Blocks;
import java.util.ArrayList;
import java.util.List;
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
    private final long attachNumber;
    private final List<Runnable> revocationListeners = new ArrayList<>();
    private @Nullable Runnable unregisterClient;
    private @Nullable Runnable fenceListener;
    private GroupCaller.@Nullable Call admissionCall;
    private @Nullable DiskError revocation;
    private GroupRequest.@Nullable ListAllocation claimEnd;

    /**
     * {@code writer} is null for a read-only disk, and {@code unregisterClient} unless the group's log may list the client.
     * {@code attachNumber} rises with each attach to the gateway.
     */
    DiskHandle(
            GroupCaller group,
            Attachment attachment,
            @Nullable DiskWriter writer,
            long attachNumber,
            @Nullable Runnable unregisterClient) {
        this.unregisterClient = unregisterClient;
        this.group = group;
        this.attachment = attachment;
        this.writer = writer;
        this.attachNumber = attachNumber;
    }

    public UUID getGroupId() {
        return group.groupId();
    }

    public long getSizeBytes() {
        return attachment.sizeBytes();
    }

    public boolean isReadOnly() {
        return writer == null;
    }

    /** Returns whether the region has lost custody, another connection has become the writer, or the handle is closed. */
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
                error -> new GroupReply.Data(error, new byte[0]),
                callback);
    }

    public void listAllocation(long offset, long length, Consumer<GroupReply.Allocation> callback) {
        listChanges(null, offset, length, callback);
    }

    /** Lists the ranges that may differ from the backup {@code sinceBackupId} or, if that is null, from zeroes. */
    public void listChanges(
            @Nullable String sinceBackupId, long offset, long length, Consumer<GroupReply.Allocation> callback) {
        sendQuery(
                new GroupRequest.ListAllocation(attachment, offset, length, sinceBackupId),
                findRequestError(offset, length),
                error -> new GroupReply.Allocation(error, List.of(), offset),
                callback);
    }

    /**
     * Keeps the backup, if this is a handle on one, and {@code sinceBackupId} from expiry until the handle is closed. {@code callback}
     * learns whether both exist, once the claim is logged. After an abort the claim lasts for hours, because the client may reconnect.
     */
    public void retainBackups(@Nullable String sinceBackupId, Consumer<Boolean> callback) {
        if (attachment.backupId() == null) {
            callback.accept(true);
            return;
        }
        long readerId = group.loop().getRandom().nextLong();
        claimEnd = new GroupRequest.ListAllocation(attachment, 0, 0, sinceBackupId, readerId, true, false);
        renewClaim(new GroupRequest.ListAllocation(attachment, 0, 0, sinceBackupId, readerId, false, false), callback);
    }

    private void renewClaim(GroupRequest.ListAllocation claim, Consumer<Boolean> callback) {
        group.callUntilAnswered(claim, reply -> {
            callback.accept(reply.error() == null);
            group.loop().schedule(Attachment.BACKUP_RENEWAL_INTERVAL, () -> {
                if (revocation == null) {
                    renewClaim(claim, _ -> {});
                }
            });
        });
    }

    /** Runs {@code callback} once the group would serve a request at once, unless the handle is revoked first. A call cancels the previous one. */
    public void awaitAdmission(boolean isWrite, Runnable callback) {
        if (admissionCall != null) {
            admissionCall.cancelCall();
        }
        admissionCall =
                group.callUntilAnswered(new GroupRequest.AwaitAdmission(attachment, isWrite), _ -> callback.run());
    }

    /** Takes ownership of {@code data}. */
    public void writeData(long offset, byte[] data, Consumer<@Nullable DiskError> callback) {
        writePayload(offset, WritePayload.wrapData(data), callback);
    }

    /** {@code payload} must stay usable until {@code callback} runs. */
    public void writePayload(long offset, WritePayload payload, Consumer<@Nullable DiskError> callback) {
        submitWrite(new PendingWrite(this, offset, payload.getLength(), payload, callback));
    }

    public void writeZeroes(long offset, long length, Consumer<@Nullable DiskError> callback) {
        submitWrite(new PendingWrite(this, offset, length, null, callback));
    }

    /**
     * Fails the writes that were not sent. Sent requests complete as usual, reads too: they take memory on the primary
     * until it answers, so their callers must go on counting them.
     */
    public void abortHandle() {
        ExternalClient client = attachment.client();
        if (revocation == null && client != null && client.epoch() == null) {
            group.callUntilAnswered(new GroupRequest.DetachWriter(0, client.connectionId()), _ -> {});
        }
        endHandle();
    }

    /** Like {@link #abortHandle}, for a connection that its client has ended with DISC, and so is not going to replace. */
    public void closeHandle() {
        endHandle();
        if (claimEnd != null) {
            group.callUntilAnswered(claimEnd, _ -> {});
            claimEnd = null;
        }
        if (unregisterClient != null) {
            unregisterClient.run();
            unregisterClient = null;
        }
    }

    /** {@code listener} runs before the first write fails for another connection's write, unless the client has left by then. */
    void setFenceListener(Runnable listener) {
        fenceListener = listener;
    }

    Attachment getAttachment() {
        return attachment;
    }

    long getAttachNumber() {
        return attachNumber;
    }

    /** Fails {@code write} with the reason for which this handle was revoked. */
    void rejectWrite(PendingWrite write) {
        DiskError reason = requireNonNull(revocation);
        group.loop().execute(() -> write.callback().accept(reason));
    }

    void revokeHandle(DiskError reason) {
        if (revocation != null) {
            return;
        }
        revocation = reason;
        if (admissionCall != null) {
            admissionCall.cancelCall();
        }
        if (writer != null) {
            writer.removeHandle(this, reason);
        }
        group.loop().execute(() -> revocationListeners.forEach(Runnable::run));
    }

    private void endHandle() {
        fenceListener = null;
        revokeHandle(DiskError.NOT_ACTIVE);
    }

    /** An invalid write is rejected here, because an error at the primary ends the session that other handles share. */
    private void submitWrite(PendingWrite write) {
        DiskError error = writer == null ? DiskError.READ_ONLY : findRequestError(write.offset(), write.length());
        if (writer == null || error != null) {
            group.loop().execute(() -> write.callback().accept(error));
        } else {
            writer.submitWrite(fenceListener == null ? write : write.withListener(this::reportIfFenced));
        }
    }

    private void reportIfFenced(@Nullable DiskError error) {
        if (fenceListener != null && (error == DiskError.WRITER_FENCED || error == DiskError.STALE_ATTACHMENT)) {
            fenceListener.run();
            fenceListener = null;
        }
    }

    private <R extends GroupReply> void sendQuery(
            GroupRequest<R> request,
            @Nullable DiskError localError,
            Function<DiskError, R> toFailure,
            Consumer<R> callback) {
        if (localError != null) {
            group.loop().execute(() -> callback.accept(toFailure.apply(localError)));
            return;
        }
        group.callUntilAnswered(request, reply -> {
            if (reply.error() == DiskError.NOT_ACTIVE) {
                revokeHandle(DiskError.NOT_ACTIVE);
            }
            callback.accept(revocation == null ? reply : toFailure.apply(revocation));
        });
    }

    private @Nullable DiskError findRequestError(long offset, long length) {
        if (revocation != null) {
            return revocation;
        }
        return offset < 0 || length <= 0 || length > attachment.sizeBytes() - offset ? DiskError.OUT_OF_RANGE : null;
    }
}
