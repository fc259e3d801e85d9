package dev.custody.group.io;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.runtime.flow.WaitReason;
import org.jspecify.annotations.Nullable;

/** Orders clients' writes with the copies that fill a clone's gaps. */
public interface GapGuard {
    /** Returns null if {@code request} may be logged now. Starts the copy of a block that it changes in part, if that fits. */
    @Nullable
    WaitReason prepareWrite(GroupRequest.Write request);

    /** Keeps copies out of the range of {@code request}, the last entry proposed, until it has committed. */
    void claimUntilCommit(GroupRequest.Write request);
}
