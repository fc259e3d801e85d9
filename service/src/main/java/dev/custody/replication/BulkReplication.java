package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.model.NodeId;
import dev.custody.replication.PayloadTracker.Delivery;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A primary's bulk entries: where their payloads enter and go. */
final class BulkReplication {
    private final ReplicationContext context;
    private final Primary primary;
    private final Collection<FollowerProgress> followers;

    /** {@code followers} is a live view. */
    BulkReplication(ReplicationContext context, Primary primary, Collection<FollowerProgress> followers) {
        this.context = context;
        this.primary = primary;
        this.followers = followers;
    }

    /** See {@link ReplicatedLog#listEntryNodes}. */
    List<String> listEntryNodes() {
        Stream<NodeId> followerNodes = followers.stream()
                .filter(follower -> follower.chooseDelivery() == Delivery.FORWARDED)
                .map(FollowerProgress::getNode);
        return Stream.concat(Stream.of(context.localNode()), followerNodes)
                .map(NodeId::name)
                .toList();
    }

    /** Handles the entry that was just appended. See {@link ReplicatedLog#appendBulk}. */
    void distributePayload(BlockBatch blocks, @Nullable PayloadSharing sharing) {
        // A payload that has expired here has expired on the followers. A failed entry node may have reached only this
        // one.
        boolean isShared = sharing != null
                && context.payloadCache().removePayload(primary.getGroupId(), sharing.payloadId()) != null
                && (sharing.entryNode().equals(context.localNode().name())
                        || context.detector().isAvailable(sharing.entryNode()));
        context.payloadRouter().distributePayload(primary, blocks, isShared ? sharing : null, followers);
    }
}
