package dev.custody.gateway;

import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The numbered writes of one open writer session. After an error the primary applies no later write of the session, so
 * those are cancelled. Earlier writes may have committed, so their answers are awaited.
 */
final class WriterSession {
    private final GroupCaller group;
    private final Attachment attachment;
    private final GroupReply.WriterOpened opening;
    private final Runnable onIdle;
    private final NavigableMap<Long, SentWrite> sentWrites = new TreeMap<>();
    private final List<PendingWrite> failedWrites = new ArrayList<>();
    private long nextSequence = 1;
    private @Nullable DiskError error;

    private record SentWrite(PendingWrite write, GroupCaller.Call call) {}

    /** {@code onIdle} runs whenever the last write in flight has been answered. */
    WriterSession(GroupCaller group, Attachment attachment, GroupReply.WriterOpened opening, Runnable onIdle) {
        this.group = group;
        this.attachment = attachment;
        this.opening = opening;
        this.onIdle = onIdle;
    }

    long getId() {
        return opening.currentSessionId();
    }

    /** Returns the attachment with which the session was opened. */
    Attachment getAttachment() {
        return attachment;
    }

    boolean wasOpenedBy(long logIndex) {
        return opening.logIndex() <= logIndex;
    }

    boolean acceptsAttachment(Attachment candidate) {
        return candidate.logIndex() >= opening.fenceIndex();
    }

    boolean isIdle() {
        return sentWrites.isEmpty();
    }

    /** Returns the error of the earliest failed write, or null while the session is usable. */
    @Nullable
    DiskError findError() {
        return error;
    }

    /** Returns the writes that failed or were cancelled. Their callbacks have not run. */
    List<PendingWrite> listFailedWrites() {
        return List.copyOf(failedWrites);
    }

    void sendWrite(PendingWrite write) {
        long sequence = nextSequence++;
        var request = new GroupRequest.Write(
                write.handle().getAttachment(), getId(), sequence, write.offset(), write.length(), write.data());
        GroupCaller.Call call = group.callUntilAnswered(request, reply -> handleReply(sequence, write, reply.error()));
        sentWrites.put(sequence, new SentWrite(write, call));
    }

    private void handleReply(long sequence, PendingWrite write, @Nullable DiskError writeError) {
        if (writeError == null) {
            sentWrites.remove(sequence);
        } else {
            error = writeError;
            NavigableMap<Long, SentWrite> abandoned = sentWrites.tailMap(sequence, true);
            for (SentWrite sent : abandoned.values()) {
                sent.call().cancelCall();
                failedWrites.add(sent.write());
            }
            abandoned.clear();
        }
        if (sentWrites.isEmpty()) {
            onIdle.run();
        }
        if (writeError == null) {
            write.callback().accept(null);
        }
    }
}
