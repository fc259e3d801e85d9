package dev.custody.gateway;

import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders the writes of all of a gateway's handles on one disk, through one session that opens at the first write. Once
 * another gateway has replaced that session, the handles are revoked and nothing is resent. A handle that attached before
 * another gateway's last write is revoked at its next write, because its client may have moved to that gateway.
 * {@link ConnectionOrder} does the same among this writer's own handles.
 */
final class DiskWriter {
    private final GroupCaller group;
    private final long gatewayId;
    private final Consumer<DiskWriter> onFinished;
    private final Set<DiskHandle> handles = new LinkedHashSet<>();
    private final List<PendingWrite> unsentWrites = new ArrayList<>();
    private final ConnectionOrder connectionOrder = new ConnectionOrder(this::enqueueWrite);
    private @Nullable WriterSession session;
    private long lastSeenSessionId;

    /** The session that an unanswered {@code OpenWriter} proposes, or 0. */
    private long proposedSessionId;

    private boolean finished;

    /** {@code onFinished} runs when the writer must accept no more handles. */
    DiskWriter(GroupCaller group, long gatewayId, Consumer<DiskWriter> onFinished) {
        this.group = group;
        this.gatewayId = gatewayId;
        this.onFinished = onFinished;
    }

    /** Returns whether this writer's session has been replaced, given the disk's session at {@code logIndex}. */
    boolean isSuperseded(long reportedSessionId, long logIndex) {
        boolean isProposed = proposedSessionId != 0 && reportedSessionId == proposedSessionId;
        return session != null && session.wasOpenedBy(logIndex) && reportedSessionId != session.getId() && !isProposed;
    }

    void addHandle(DiskHandle handle, long reportedSessionId) {
        handles.add(handle);
        lastSeenSessionId = reportedSessionId;
    }

    /** Fails the handle's unsent writes. Those that were sent continue, because a session can have no gaps. */
    void removeHandle(DiskHandle handle, DiskError reason) {
        handles.remove(handle);
        failUnsentWrites(handle, reason);
        finishIfUnused();
    }

    private void failUnsentWrites(DiskHandle handle, DiskError reason) {
        failWrites(
                unsentWrites.stream()
                        .filter(write -> write.handle().equals(handle))
                        .toList(),
                reason);
        unsentWrites.removeIf(write -> write.handle().equals(handle));
    }

    void submitWrite(PendingWrite write) {
        connectionOrder.submitWrite(write);
    }

    private void enqueueWrite(PendingWrite write) {
        if (session != null && session.findError() == null) {
            sendWrite(session, write);
            return;
        }
        unsentWrites.add(write);
        if (session == null && proposedSessionId == 0) {
            openFirstSession();
        }
    }

    /** Revokes the handles after another gateway's session was observed. The primary answers the writes in flight. */
    void handleFence() {
        revokeHandles(DiskError.WRITER_FENCED);
    }

    /** The primary makes the same check, but its error would end the session that current handles share. */
    private void sendWrite(WriterSession openSession, PendingWrite write) {
        if (openSession.acceptsAttachment(write.handle().getAttachment())) {
            openSession.sendWrite(write);
        } else {
            write.handle().revokeHandle(DiskError.STALE_ATTACHMENT);
            failWrites(List.of(write), DiskError.STALE_ATTACHMENT);
        }
    }

    /** Fences the previous gateway on behalf of the oldest unsent write whose attachment is not stale. */
    private void openFirstSession() {
        if (unsentWrites.isEmpty()) {
            proposedSessionId = 0;
            finishIfUnused();
            return;
        }
        DiskHandle handle = unsentWrites.getFirst().handle();
        proposeSession(handle.getAttachment(), lastSeenSessionId, reply -> {
            if (reply.error() == DiskError.STALE_ATTACHMENT) {
                handle.revokeHandle(DiskError.STALE_ATTACHMENT);
                openFirstSession();
            } else if (reply.error() == DiskError.STALE_CLIENTS) {
                failUnsentWrites(handle, DiskError.STALE_CLIENTS);
                openFirstSession();
            } else if (reply.error() == null && reply.currentSessionId() != proposedSessionId) {
                lastSeenSessionId = reply.currentSessionId();
                openFirstSession();
            } else {
                finishProposal(handle, reply);
            }
        });
    }

    private void handleSessionIdle() {
        DiskError error = session == null ? null : session.findError();
        if (session == null || error == null) {
            finishIfUnused();
            return;
        }
        List<PendingWrite> abandonedWrites = session.listAbandonedWrites();
        if (finished || error == DiskError.WRITER_FENCED || error == DiskError.NOT_ACTIVE) {
            failWrites(abandonedWrites, error);
            revokeHandles(error);
            return;
        }
        // A delayed copy of a failed write could still succeed. Report the failures only once its session is fenced.
        DiskHandle handle = abandonedWrites.getFirst().handle();
        proposeSession(handle.getAttachment(), session.getId(), reply -> {
            failOrRequeueWrites(abandonedWrites, error);
            finishProposal(handle, reply);
        });
    }

    /** {@code error} is that of the first write. The others were only cancelled, and precede the unsent ones. */
    private void failOrRequeueWrites(List<PendingWrite> abandonedWrites, DiskError error) {
        failWrites(abandonedWrites.subList(0, 1), error);
        List<PendingWrite> laterWrites = new ArrayList<>(abandonedWrites.subList(1, abandonedWrites.size()));
        laterWrites.addAll(unsentWrites);
        unsentWrites.clear();
        for (PendingWrite write : laterWrites) {
            if (write.handle().isRevoked()) {
                write.handle().rejectWrite(write);
            } else if (error == DiskError.NO_SPACE && write.data() != null) {
                // Each would otherwise end another session, and resend all that follow it.
                failWrites(List.of(write), error);
            } else {
                unsentWrites.add(write);
            }
        }
    }

    private void proposeSession(
            Attachment attachment, long expectedSessionId, Consumer<GroupReply.WriterOpened> onReply) {
        proposedSessionId = group.loop().getRandom().nextLong(1, Long.MAX_VALUE);
        group.callUntilAnswered(
                new GroupRequest.OpenWriter(
                        attachment, gatewayId, proposedSessionId, expectedSessionId, session != null),
                onReply);
    }

    /** {@code handle} is the one on whose behalf the session was proposed. */
    private void finishProposal(DiskHandle handle, GroupReply.WriterOpened reply) {
        if (reply.error() == DiskError.NOT_OWNER) {
            session = null;
            lastSeenSessionId = reply.currentSessionId();
            handle.revokeHandle(DiskError.NOT_OWNER);
            openFirstSession();
            return;
        }
        boolean opened = reply.currentSessionId() == proposedSessionId;
        proposedSessionId = 0;
        if (reply.error() != null) {
            revokeHandles(reply.error());
        } else if (!opened) {
            revokeHandles(DiskError.WRITER_FENCED);
        } else {
            session = new WriterSession(group, reply, this::handleSessionIdle);
            List<PendingWrite> writes = List.copyOf(unsentWrites);
            unsentWrites.clear();
            writes.forEach(this::enqueueWrite);
            finishIfUnused();
        }
    }

    private void revokeHandles(DiskError reason) {
        finishWriter();
        List.copyOf(handles).forEach(handle -> handle.revokeHandle(reason));
    }

    /** While anything is in flight the writer stays, so that a new connection's writes are ordered after it. */
    private void finishIfUnused() {
        if (handles.isEmpty() && proposedSessionId == 0 && (session == null || session.isIdle())) {
            finishWriter();
        }
    }

    private void finishWriter() {
        finished = true;
        onFinished.accept(this);
    }

    private void failWrites(List<PendingWrite> writes, DiskError error) {
        writes.forEach(write -> group.loop().execute(() -> write.callback().accept(error)));
    }
}
