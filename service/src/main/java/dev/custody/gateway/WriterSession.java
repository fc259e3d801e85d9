package dev.custody.gateway;

import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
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
    private final GroupReply.WriterOpened opening;
    private final Runnable onIdle;
    private final NavigableMap<Long, SentWrite> sentWrites = new TreeMap<>();
    private final NavigableMap<Long, PendingWrite> abandonedWrites = new TreeMap<>();
    private long nextSequence = 1;
    private @Nullable DiskError error;

    private record SentWrite(PendingWrite write, GroupCaller.Call call) {}

    /** {@code onIdle} runs whenever the last write in flight has been answered. */
    WriterSession(GroupCaller group, GroupReply.WriterOpened opening, Runnable onIdle) {
        this.group = group;
        this.opening = opening;
        this.onIdle = onIdle;
    }

    long getId() {
        return opening.currentSessionId();
    }

    boolean wasOpenedBy(long logIndex) {
        return opening.logIndex() <= logIndex;
    }

    /** Only the primary can judge a handover's target, which shares its session with no other handle. */
    boolean acceptsAttachment(Attachment candidate) {
        return candidate.handoverConnectionId() != null || candidate.logIndex() >= opening.fenceIndex();
    }

    boolean isIdle() {
        return sentWrites.isEmpty();
    }

    /** Returns the error of the earliest failed write, or null while the session is usable. */
    @Nullable
    DiskError findError() {
        return error;
    }

    /** Returns the earliest failed write and all later ones, in order. Their callbacks have not run. */
    List<PendingWrite> listAbandonedWrites() {
        return List.copyOf(abandonedWrites.values());
    }

    void sendWrite(PendingWrite write) {
        long sequence = nextSequence++;
        var request = new GroupRequest.Write(
                write.handle().getAttachment(), getId(), sequence, write.offset(), write.length(), null);
        GroupCaller.Call call =
                group.writeUntilAnswered(request, write.data(), reply -> handleReply(sequence, write, reply.error()));
        sentWrites.put(sequence, new SentWrite(write, call));
    }

    private void handleReply(long sequence, PendingWrite write, @Nullable DiskError writeError) {
        if (writeError == null) {
            sentWrites.remove(sequence);
        } else {
            error = writeError;
            NavigableMap<Long, SentWrite> abandoned = sentWrites.tailMap(sequence, true);
            abandoned.forEach((abandonedSequence, sent) -> {
                sent.call().cancelCall();
                abandonedWrites.put(abandonedSequence, sent.write());
            });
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
