package dev.custody.gateway;

import dev.custody.group.Attachment;
import dev.custody.group.DiskError;
import dev.custody.group.GroupReply;
import dev.custody.group.GroupRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders the writes of all of a gateway's handles on one disk, through one session that opens at the first write. Once
 * another gateway has replaced that session, the handles are revoked and nothing is resent.
 */
final class DiskWriter {
    /**
     * A first write that has waited longer than this may not replace a session opened meanwhile: its client may have
     * given up, moved to the other gateway and written newer data there.
     */
    static final long MAX_REPLACEMENT_DELAY_MILLIS = 3000;

    private final GroupCaller group;
    private final Attachment attachment;
    private final PauseDetector pauses;
    private final Consumer<DiskWriter> onFinished;
    private final Set<DiskHandle> handles = new LinkedHashSet<>();
    private final List<PendingWrite> unsentWrites = new ArrayList<>();
    private @Nullable WriterSession session;
    private long lastSeenSessionId;

    /** The session that an unanswered {@code OpenWriter} proposes, or 0. */
    private long proposedSessionId;

    private boolean finished;

    /** {@code onFinished} runs when the writer must accept no more handles. */
    DiskWriter(GroupCaller group, Attachment attachment, PauseDetector pauses, Consumer<DiskWriter> onFinished) {
        this.group = group;
        this.attachment = attachment;
        this.pauses = pauses;
        this.onFinished = onFinished;
    }

    /** Returns the ID of the open session, or 0. */
    long getSessionId() {
        return session == null ? 0 : session.getId();
    }

    /** Returns whether this writer has opened a session, and {@code reportedSessionId} is not its own. */
    boolean isContradictedBy(long reportedSessionId) {
        boolean isProposed = proposedSessionId != 0 && reportedSessionId == proposedSessionId;
        return session != null && reportedSessionId != session.getId() && !isProposed;
    }

    void addHandle(DiskHandle handle, long reportedSessionId) {
        handles.add(handle);
        lastSeenSessionId = reportedSessionId;
    }

    /** Fails the handle's unsent writes. Those that were sent continue, because a session can have no gaps. */
    void removeHandle(DiskHandle handle, DiskError reason) {
        handles.remove(handle);
        failWrites(
                unsentWrites.stream()
                        .filter(write -> write.handle().equals(handle))
                        .toList(),
                reason);
        unsentWrites.removeIf(write -> write.handle().equals(handle));
        finishIfUnused();
    }

    void submitWrite(PendingWrite write) {
        if (session != null && session.findError() == null) {
            session.sendWrite(write);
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

    /** The first write through a gateway fences the previous one, even if that opened its session after the attach. */
    private void openFirstSession() {
        long arrivalMillis = pauses.estimateArrivalMillis();
        proposeSession(lastSeenSessionId, reply -> {
            boolean isRecent = group.loop().getMonotonicMillis() - arrivalMillis <= MAX_REPLACEMENT_DELAY_MILLIS;
            if (reply.error() != null || reply.currentSessionId() == proposedSessionId) {
                finishProposal(reply);
            } else if (unsentWrites.isEmpty()) {
                proposedSessionId = 0;
                lastSeenSessionId = reply.currentSessionId();
                finishIfUnused();
            } else if (isRecent) {
                proposeSession(reply.currentSessionId(), this::finishProposal);
            } else {
                finishProposal(reply);
            }
        });
    }

    private void handleSessionIdle() {
        DiskError error = session == null ? null : session.findError();
        if (session == null || error == null) {
            finishIfUnused();
            return;
        }
        List<PendingWrite> failedWrites = session.listFailedWrites();
        if (finished || error == DiskError.WRITER_FENCED || error == DiskError.NOT_ACTIVE) {
            failWrites(failedWrites, error);
            revokeHandles(error);
            return;
        }
        // A delayed copy of a failed write could still succeed. Report the failures only once its session is fenced.
        proposeSession(session.getId(), reply -> {
            failWrites(failedWrites, error);
            finishProposal(reply);
        });
    }

    private void proposeSession(long expectedSessionId, Consumer<GroupReply.WriterOpened> onReply) {
        proposedSessionId = group.loop().getRandom().nextLong(1, Long.MAX_VALUE);
        group.callUntilAnswered(new GroupRequest.OpenWriter(attachment, proposedSessionId, expectedSessionId), onReply);
    }

    private void finishProposal(GroupReply.WriterOpened reply) {
        boolean opened = reply.currentSessionId() == proposedSessionId;
        proposedSessionId = 0;
        if (reply.error() != null) {
            revokeHandles(reply.error());
        } else if (!opened) {
            revokeHandles(DiskError.WRITER_FENCED);
        } else {
            session = new WriterSession(group, reply.currentSessionId(), this::handleSessionIdle);
            unsentWrites.forEach(session::sendWrite);
            unsentWrites.clear();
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
