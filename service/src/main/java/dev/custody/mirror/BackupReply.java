package dev.custody.mirror;

import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.RefusalReason;
import dev.custody.model.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reply to a {@link BackupQuestion}. It leaves once the state that it describes is committed. */
public sealed interface BackupReply {
    @Wire(1)
    record HoldsMerged() implements BackupReply {}

    /** The sender's report shows whether it has adopted the point. */
    @Wire(20)
    record Adoption() implements BackupReply {}

    /** {@code result} is null while the copy runs. A dry run gets the backup's {@code spec}. */
    @Wire(4)
    record CopyResult(
            @Wire(1) @Nullable CommandResult result,
            @Wire(2) @Nullable GroupSpec spec) implements BackupReply {}

    /** The notices of {@code backupIds} need not be sent again. */
    @Wire(5)
    record DeletionsCompleted(@Wire(1) List<String> backupIds) implements BackupReply {}

    @Wire(30)
    record ConnectedHosts(@Wire(1) List<String> hosts) implements BackupReply {}

    /** {@code objection} is null if the deletion may proceed. */
    @Wire(2)
    record Vote(
            @Wire(1) @Nullable RefusalReason objection,
            @Wire(2) String message) implements BackupReply {}

    /**
     * The state of the sender's copy.
     *
     * @param kept whether it is complete, has no known lost block, and is not about to be deleted
     * @param inUse whether a restore reads it or is about to
     * @param capacity null unless the sender has no copy
     */
    @Wire(3)
    record CopyStatus(
            @Wire(1) boolean kept,
            @Wire(2) boolean damaged,
            @Wire(3) boolean inUse,
            @Wire(4) @Nullable CopyCapacity capacity,
            @Wire(20) boolean lacksIntactFork)
            implements BackupReply {}
}
