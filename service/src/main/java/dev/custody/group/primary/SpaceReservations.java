package dev.custody.group.primary;

import dev.custody.group.rpc.GroupMessage.SpaceAnswer;
import dev.custody.group.rpc.GroupMessage.SpaceReservation;
import dev.custody.model.NodeId;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.ShardStore;
import dev.custody.storage.SpaceLedger;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * The space that a shard has set aside for the survivors' deltas of resyncs, whichever nodes lead them. A member records a
 * reservation before it answers, so of two concurrent resyncs at least one sees the other there. A reservation expires
 * unless its primary repeats it.
 *
 * <p>Concurrent requests can each fit on a different pair of members. So one that does not fit on all of them is repeated
 * once all have recorded it, and the last request to be repeated sees the others on every member. A request waits
 * for no slow member if two are at most half reserved: each such request counts on one of any two members, so all of them fit.
 *
 * <p>Concurrent requests can also all be refused because of each other. So a refused one withdraws its reservation, and starts
 * again after a random delay.
 */
public final class SpaceReservations {
    private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(20);

    /** A member that is silent for this long is taken to have the space, as it is about to leave the in-sync set. */
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(1);

    /** A group goes on while this many members have space. */
    private static final int REQUIRED_MEMBER_COUNT = 2;

    private static final int MAX_RETRY_COUNT = 2;
    private static final long MAX_RETRY_DELAY_MILLIS = 1_000;

    private record Query(
            UUID groupId,
            List<NodeId> members,
            long byteCount,
            long neededBytes,
            boolean isRepetition,
            int remainingRetryCount,
            Map<String, SpaceAnswer> answers,
            LongConsumer callback) {
        Query createRepetition() {
            return new Query(
                    groupId, members, byteCount, neededBytes, true, remainingRetryCount, new HashMap<>(), callback);
        }

        Query createRetry() {
            return new Query(
                    groupId,
                    members,
                    byteCount,
                    neededBytes,
                    false,
                    remainingRetryCount - 1,
                    new HashMap<>(),
                    callback);
        }
    }

    private final EventLoop loop;
    private final Network network;
    private final ShardStore store;
    private final SpaceLedger.Purpose purpose;
    private final boolean isLock;
    private final Map<UUID, Long> expiryMillisByGroup = new HashMap<>();
    private final Map<Long, Query> queries = new HashMap<>();
    private long lastQueryId;

    public SpaceReservations(EventLoop loop, Network network, ShardStore store, SpaceLedger.Purpose purpose) {
        this.loop = loop;
        this.network = network;
        this.store = store;
        this.purpose = purpose;
        this.isLock = purpose == SpaceLedger.Purpose.RESERVE_LOCK;
    }

    public void start() {
        loop.scheduleRepeatedly(EXPIRY_INTERVAL.dividedBy(4), this::removeExpiredReservations);
    }

    /** See {@link SpaceLedger#countCompetingBytes}. */
    public long countCompetingBytes(UUID groupId) {
        return store.getSpaceLedger().countCompetingBytes(purpose, groupId);
    }

    /** Replaces the group's reservation on all {@code members}. A {@code byteCount} of 0 ends it. */
    public void reserveSpace(UUID groupId, List<NodeId> members, long byteCount) {
        recordReservation(groupId, byteCount);
        sendToOtherMembers(members, new SpaceReservation(groupId, byteCount, 0, isLock));
    }

    /**
     * Like {@link #reserveSpace}, and passes on the space that enough members had beside other groups' reservations. The
     * request fits where that reaches {@code neededBytes}. {@code callback} can run inside this call.
     */
    public void requestSpace(
            UUID groupId, List<NodeId> members, long byteCount, long neededBytes, LongConsumer callback) {
        // A lock is usually refused because another group holds it, and its caller retries.
        int retryCount = isLock ? 0 : MAX_RETRY_COUNT;
        startQuery(new Query(groupId, members, byteCount, neededBytes, false, retryCount, new HashMap<>(), callback));
    }

    public boolean hasPendingQuery(UUID groupId) {
        return queries.values().stream().anyMatch(query -> query.groupId().equals(groupId));
    }

    /** Called when the group's primary stops. The resync may go on, so its reservations are left to expire. */
    public void cancelQueries(UUID groupId) {
        queries.values().removeIf(query -> query.groupId().equals(groupId));
    }

    public void handleReservation(String senderNode, SpaceReservation request) {
        recordReservation(request.groupId(), request.byteCount());
        if (request.queryId() != 0) {
            network.send(senderNode, createAnswer(request));
        }
    }

    public void handleAnswer(String senderNode, SpaceAnswer answer) {
        Query query = queries.get(answer.queryId());
        if (query == null) {
            return;
        }
        query.answers().put(senderNode, answer);
        Collection<SpaceAnswer> answers = query.answers().values();
        boolean isAmple = answers.stream().filter(SpaceAnswer::isAmple).count() >= REQUIRED_MEMBER_COUNT;
        if (!isAmple && answers.size() < query.members().size()) {
            return;
        }
        if (!isAmple
                && !query.isRepetition()
                && findCommonBytes(query) >= query.neededBytes()
                && answers.stream().anyMatch(other -> other.unreservedBytes() < query.neededBytes())) {
            queries.remove(answer.queryId());
            startQuery(query.createRepetition());
        } else {
            finishQuery(answer.queryId());
        }
    }

    private void startQuery(Query query) {
        long queryId = ++lastQueryId;
        queries.put(queryId, query);
        loop.schedule(ANSWER_TIMEOUT, () -> finishQuery(queryId));
        var request = new SpaceReservation(query.groupId(), query.byteCount(), queryId, isLock);
        sendToOtherMembers(query.members(), request);
        recordReservation(query.groupId(), query.byteCount());
        handleAnswer(network.getLocalNode().name(), createAnswer(request));
    }

    /** {@code request} has been recorded. The unreserved space can be negative. */
    private SpaceAnswer createAnswer(SpaceReservation request) {
        // Each node has one lock, so a granted reservation of it excludes all others.
        long availableBytes = isLock ? 1 : store.getAvailableBytes();
        long totalBytes = countCompetingBytes(request.groupId()) + request.byteCount();
        return new SpaceAnswer(
                request.queryId(),
                availableBytes - (totalBytes - request.byteCount()),
                totalBytes <= availableBytes / 2,
                isLock);
    }

    private void finishQuery(long queryId) {
        Query query = queries.remove(queryId);
        if (query == null) {
            return;
        }
        long commonBytes = findCommonBytes(query);
        if (commonBytes < query.neededBytes() && query.remainingRetryCount() > 0) {
            reserveSpace(query.groupId(), query.members(), 0);
            scheduleQuery(query.createRetry());
        } else {
            query.callback().accept(commonBytes);
        }
    }

    /** During the delay the query is pending under an ID that no member knows, so {@link #cancelQueries} can end it. */
    private void scheduleQuery(Query query) {
        long delayedQueryId = ++lastQueryId;
        queries.put(delayedQueryId, query);
        loop.schedule(Duration.ofMillis(loop.getRandom().nextLong(MAX_RETRY_DELAY_MILLIS)), () -> {
            if (queries.remove(delayedQueryId) != null) {
                startQuery(query);
            }
        });
    }

    /** Returns the most space that {@link #REQUIRED_MEMBER_COUNT} members each have. */
    private static long findCommonBytes(Query query) {
        Stream<Long> silentMembers = Stream.generate(() -> Long.MAX_VALUE);
        return Stream.concat(query.answers().values().stream().map(SpaceAnswer::unreservedBytes), silentMembers)
                .limit(query.members().size())
                .sorted(Comparator.reverseOrder())
                .limit(REQUIRED_MEMBER_COUNT)
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    private void sendToOtherMembers(List<NodeId> members, SpaceReservation request) {
        members.stream()
                .filter(member -> !member.name().equals(network.getLocalNode().name()))
                .forEach(member -> network.send(member.name(), request));
    }

    private void recordReservation(UUID groupId, long byteCount) {
        store.getSpaceLedger().setReservation(purpose, groupId, byteCount);
        if (byteCount == 0) {
            expiryMillisByGroup.remove(groupId);
        } else {
            expiryMillisByGroup.put(groupId, loop.getMonotonicMillis() + EXPIRY_INTERVAL.toMillis());
        }
    }

    private void removeExpiredReservations() {
        new HashMap<>(expiryMillisByGroup).forEach((groupId, expiryMillis) -> {
            if (expiryMillis <= loop.getMonotonicMillis()) {
                recordReservation(groupId, 0);
            }
        });
    }
}
