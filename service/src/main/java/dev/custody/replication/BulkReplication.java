package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.model.NodeId;
import dev.custody.replication.PayloadTracker.Delivery;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A primary's bulk entries: where their payloads enter and go, and which member is too slow for them. */
final class BulkReplication {
    private static final Logger LOG = LoggerFactory.getLogger(BulkReplication.class);

    private final ReplicationContext context;
    private final Primary primary;
    private final Collection<FollowerProgress> followers;
    private @Nullable SlowMemberDetector detector;
    private long lastUrgentIndex;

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
    void distributePayload(BlockBatch blocks, @Nullable PayloadSharing sharing, boolean isUrgent) {
        // A payload that has expired here has expired on the followers. A failed entry node may have reached only this
        // one.
        boolean isShared = sharing != null
                && context.payloadCache().removePayload(primary.getGroupId(), sharing.payloadId()) != null
                && (sharing.entryNode().equals(context.localNode().name())
                        || context.detector().isAvailable(sharing.entryNode()));
        context.payloadRouter().distributePayload(primary, blocks, isShared ? sharing : null, followers);
        if (isUrgent) {
            if (detector == null) {
                detector = new SlowMemberDetector(context.localNode());
            }
            detector.recordAppend(blocks.getByteCount());
            lastUrgentIndex = primary.getLastIndex();
        }
    }

    /** Returns the member that urgent entries should stop waiting for, provided that two intact members are faster. */
    @Nullable
    NodeId detectSlowMember() {
        if (detector == null || lastUrgentIndex < primary.getCommitIndex()) {
            return null;
        }
        Map<NodeId, Long> positions = new LinkedHashMap<>();
        positions.put(
                context.localNode(),
                primary.getDurableIndex() + context.payloadCache().countRecentPayloads(primary.getGroupId()));
        for (FollowerProgress follower : followers) {
            if (primary.isRequired(follower.getNode())
                    && !follower.isDamaged()
                    && follower.getMatchIndex() >= primary.getCommitIndex()) {
                positions.put(follower.getNode(), follower.getMatchIndex() + follower.getHeldPayloadCount());
            }
        }
        NodeId member = positions.size() > Placements.MIN_COPY_COUNT
                        && !primary.getCopy().isDamaged()
                ? detector.samplePositions(context.getTickCount(), positions)
                : null;
        if (member != null) {
            LOG.warn(
                    "groupId={}: the replica on node={} is slow, and delays a resync",
                    primary.getGroupId(),
                    member.name());
        }
        return member;
    }
}
