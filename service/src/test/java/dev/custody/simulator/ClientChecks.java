package dev.custody.simulator;

import dev.custody.group.rpc.GroupReply.Detail;
import dev.custody.group.rpc.GroupReply.Status;
import java.util.List;
import java.util.function.Consumer;

/** Judges what one {@link DiskClient} observes across custody changes. The client itself checks each attachment's I/O. */
interface ClientChecks {
    /**
     * Called before an attach, with the writes that the client's last attachment left. If the attach succeeds, the
     * returned callback gets the disks' version.
     */
    Consumer<Version> beginAttach(Detail detail, Version acknowledged, List<Version> unanswered);

    /** {@code status} claims that the standby holds {@code version}. */
    void recordMirrored(Status status, Version version, String evidence);

    /** {@code status} claims that the other side of a split holds {@code version}. */
    default void recordBranchClaim(Status status, Version version) {}
}
