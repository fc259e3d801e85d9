package dev.custody.group.io;

import dev.custody.group.primary.AdmissionQueue;
import dev.custody.runtime.flow.WaitReason;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A write that waits to be logged. If it stalls while others need its memory, it is dropped, and its gateway offers it again. */
final class QueuedWrite implements AdmissionQueue.Write {
    /** Refers to the write's data. Null once the write has been dropped. */
    private @Nullable Function<QueuedWrite, @Nullable WaitReason> attempt;

    private WriteCredits.@Nullable Grant grant;

    QueuedWrite(
            WriteCredits.@Nullable Grant grant,
            Function<QueuedWrite, @Nullable WaitReason> attempt,
            Runnable retryLater) {
        this.grant = grant;
        this.attempt = attempt;
        if (grant != null) {
            grant.setReclaimer(() -> {
                endWait();
                retryLater.run();
            });
        }
    }

    @Override
    public @Nullable WaitReason tryRun() {
        WaitReason reason = attempt == null ? null : attempt.apply(this);
        if (reason == null) {
            endWait();
        }
        return reason;
    }

    /** The caller must replace the grant's reclaimer, and end the grant. */
    WriteCredits.@Nullable Grant takeGrant() {
        WriteCredits.Grant takenGrant = grant;
        grant = null;
        return takenGrant;
    }

    private void endWait() {
        attempt = null;
        if (grant != null) {
            grant.endGrant();
        }
    }
}
