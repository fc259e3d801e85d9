package dev.custody.gateway;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.UnguardedWriter;
import org.jspecify.annotations.Nullable;

/** Keeps a handle on {@code GROUP/DISK} in the group's log, from its first write until its client closes it. */
final class WriterRegistration {
    private final GroupCaller group;
    private final UnguardedWriter writer;
    private int unansweredWriteCount;
    private boolean mayBeLogged;
    private boolean isLogged;
    private boolean isClosedByClient;

    WriterRegistration(GroupCaller group, UnguardedWriter writer) {
        this.group = group;
        this.writer = writer;
    }

    boolean mayBeLogged() {
        return mayBeLogged;
    }

    /** Returns what a write must carry, or null once an acknowledged one has. */
    @Nullable
    UnguardedWriter findUnloggedWriter() {
        return isLogged ? null : writer;
    }

    void recordWrite() {
        mayBeLogged = true;
        unansweredWriteCount++;
    }

    void recordAnswer(boolean isAcknowledged) {
        isLogged |= isAcknowledged;
        unansweredWriteCount--;
        detachIfFinished();
    }

    void recordClientClose() {
        isClosedByClient = true;
        detachIfFinished();
    }

    /** An unanswered write could log the writer again. */
    private void detachIfFinished() {
        if (mayBeLogged && isClosedByClient && unansweredWriteCount == 0) {
            mayBeLogged = false;
            group.callUntilAnswered(new GroupRequest.DetachWriter(writer.connectionId()), _ -> {});
        }
    }
}
