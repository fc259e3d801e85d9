package dev.custody.group.io;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.AdmissionQueue;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.runtime.flow.WaitReason;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A write that waits to be logged. If it stalls while others need its memory, it is dropped, and its gateway offers it again. */
final class QueuedWrite implements AdmissionQueue.Write {
    /** {@code prefetch} is null if the request is aligned. */
    record Call(
            GroupRequest.Write request,
            @Nullable PartialBlockPrefetch prefetch,
            Consumer<GroupReply> respond,
            Runnable retryLater) {}

    private final Function<QueuedWrite, @Nullable WaitReason> attempt;

    /** Refers to the write's data. Null once the wait has ended. */
    private @Nullable Call call;

    private WriteCredits.@Nullable Grant grant;

    /** The write that arrived next, while this one was waiting. */
    private @Nullable QueuedWrite successor;

    QueuedWrite(Call call, WriteCredits.@Nullable Grant grant, Function<QueuedWrite, @Nullable WaitReason> attempt) {
        this.call = call;
        this.grant = grant;
        this.attempt = attempt;
        if (grant != null) {
            Runnable retryLater = call.retryLater();
            grant.setReclaimer(() -> {
                endWait();
                retryLater.run();
            });
        }
    }

    @Override
    public @Nullable WaitReason tryRun() {
        WaitReason reason = call == null ? null : attempt.apply(this);
        if (reason == null) {
            endWait();
        }
        return reason;
    }

    Call getCall() {
        return requireNonNull(call, "the write no longer waits");
    }

    GroupRequest.Write getRequest() {
        return getCall().request();
    }

    void setSuccessor(QueuedWrite write) {
        successor = call == null ? null : write;
    }

    /** Returns null unless the next write has arrived and still waits. */
    @Nullable
    QueuedWrite findSuccessor() {
        return successor == null || successor.call == null ? null : successor;
    }

    /** The caller must replace the grant's reclaimer, and end the grant. */
    WriteCredits.@Nullable Grant takeGrant() {
        WriteCredits.Grant takenGrant = grant;
        grant = null;
        return takenGrant;
    }

    /** The write then leaves the queue without another attempt. */
    void endWait() {
        if (call != null) {
            call.request().releaseBlocks();
        }
        call = null;
        successor = null;
        if (grant != null) {
            grant.endGrant();
        }
    }
}
