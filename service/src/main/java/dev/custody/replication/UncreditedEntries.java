package dev.custody.replication;

import dev.custody.replication.ReplicationMessage.Credit;
import dev.custody.runtime.flow.Flow;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The entries sent to one boot that it has not credited. Groups overtake each other on the way, so credit is cumulative
 * within a group only. A lost batch thus reduces the window only until the group's next credit.
 */
final class UncreditedEntries {
    /** Messages keep their order only within one route. */
    record Route(Flow flow, int stripeIndex) {
        static final Route CONTROL = new Route(Flow.CONTROL, 0);
    }

    /** A range of the bytes sent to the boot for all groups. */
    private record SentBatch(long startByteCount, long endByteCount) {}

    private static final class GroupBatches {
        final Route route;
        final Deque<SentBatch> batches = new ArrayDeque<>(2);
        boolean isIdle;

        GroupBatches(Route route) {
            this.route = route;
        }
    }

    /** No group here is without a batch. */
    private final Map<UUID, GroupBatches> batchesByGroup = new LinkedHashMap<>();

    private long sentByteCount;
    private long byteCount;

    long getByteCount() {
        return byteCount;
    }

    long getSentByteCount() {
        return sentByteCount;
    }

    /** Returns the route of the group's entries, or null if all have been credited. */
    @Nullable
    Route findRoute(UUID groupId) {
        GroupBatches group = batchesByGroup.get(groupId);
        return group == null ? null : group.route;
    }

    /** Returns the {@link Credit#sentByteCount} that covers these entries. */
    long addEntries(UUID groupId, Route route, long entryBytes) {
        var batch = new SentBatch(sentByteCount, sentByteCount + entryBytes);
        GroupBatches group = batchesByGroup.computeIfAbsent(groupId, _ -> new GroupBatches(route));
        group.batches.add(batch);
        group.isIdle = false;
        byteCount += entryBytes;
        sentByteCount += entryBytes;
        return sentByteCount;
    }

    void recordCredit(Credit credit) {
        batchesByGroup.computeIfPresent(credit.groupId(), (_, group) -> {
            while (!group.batches.isEmpty() && group.batches.element().endByteCount() <= credit.sentByteCount()) {
                SentBatch batch = group.batches.remove();
                byteCount -= batch.endByteCount() - batch.startByteCount();
            }
            return group.batches.isEmpty() ? null : group;
        });
    }

    /** Passes on each route that has had no new entries since the previous call, with the credit that it lacks. */
    void visitIdleRoutes(ObjLongConsumer<Route> visitor) {
        for (GroupBatches group : batchesByGroup.values()) {
            if (group.isIdle) {
                visitor.accept(group.route, group.batches.getLast().endByteCount());
            }
            group.isIdle = true;
        }
    }
}
