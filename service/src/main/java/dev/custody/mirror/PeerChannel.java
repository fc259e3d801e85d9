package dev.custody.mirror;

import dev.custody.custody.PeerRecord;
import dev.custody.mirror.MirrorMessage.CustodyAnswer;
import dev.custody.mirror.MirrorMessage.CustodyQuery;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One primary's contact with the group's primary in the peer region: finds it, exchanges reports with it, and knows
 * whether it answers. Only an answer is contact: a peer without a quorum, or behind a one-way link, still sends queries.
 * An idle group costs one exchange per {@link #REFRESH_MILLIS}; node heartbeats detect a cut.
 */
public final class PeerChannel {
    private static final long REFRESH_MILLIS = 30_000;
    private static final long RESEND_MILLIS = 500;
    private static final long MAX_RESEND_MILLIS = 2_000;
    private static final long ANSWER_TIMEOUT_MILLIS = 5_000;

    /** A command has few seconds, and the path to the peer's primary may have failed unnoticed. */
    private static final int UNCONDITIONAL_FRESH_SEND_COUNT = 3;

    /** Tells a lost query from one that waits in a queue. */
    public interface RoundTripCheck {
        /** Returns whether a message sent to {@code peerNode} after {@code sentMillis} has had its reply. */
        boolean confirmRoundTrip(String peerNode, long sentMillis);
    }

    /** The transmissions of one query. */
    private static final class SendHistory {
        int sendCount;
        long lastSendMillis;

        /** The peer's primary at the last transmission, and its connection's generation. */
        @Nullable
        String primaryNode;

        long generation;
    }

    private record FreshQuery(
            long startMillis,
            SendHistory history,
            LongSupplier deadlineMillis,
            @Nullable UUID countedForkId,
            @Nullable BackupQuestion<?> question,
            Consumer<@Nullable CustodyAnswer> callback) {}

    private final UUID groupId;
    private final String groupName;
    private final EventLoop loop;
    private final Network link;
    private final RoundTripCheck paths;
    private final Supplier<PeerReport> localReport;
    private final Supplier<PeerRecord.Progress> peerProgress;
    private final Map<Long, FreshQuery> freshQueries = new LinkedHashMap<>();

    /** The node that answered last. */
    private @Nullable String peerNode;

    /** Another node that has sent a query since, and may be the peer's new primary. */
    private @Nullable String queryingNode;

    private boolean isPeerQuorumReachable;
    private List<String> peerReplicaNodes = List.of();
    private long connectionGeneration;
    private boolean inContact;
    private boolean isPathUp;
    private long lastContactMillis;
    private long lastReportMillis;
    private long lastSignOfDelayMillis = Long.MIN_VALUE;

    /** When the path to the peer last went down. Null once a query from after that time has been answered. */
    private @Nullable Long interruptionMillis;

    /** The routine query that awaits its answer, or 0. */
    private long pendingQueryId;

    /** The peer's log was known to have reached this point before the pending query was first sent. */
    private PeerRecord.Progress pendingPeerProgress = new PeerRecord.Progress(0, 0);

    private long pendingQueryMillis;
    private long pendingSinceMillis;
    private SendHistory pendingHistory = new SendHistory();
    private long nextRefreshMillis = Long.MIN_VALUE;

    public PeerChannel(
            UUID groupId,
            String groupName,
            EventLoop loop,
            Network link,
            RoundTripCheck paths,
            Supplier<PeerReport> localReport,
            Supplier<PeerRecord.Progress> peerProgress) {
        this.groupId = groupId;
        this.groupName = groupName;
        this.loop = loop;
        this.link = link;
        this.paths = paths;
        this.localReport = localReport;
        this.peerProgress = peerProgress;
    }

    /** Returns the peer's primary, or null while it is unknown or does not answer. */
    public @Nullable String findReachablePeer() {
        return inContact && peerNode != null && link.isReachable(peerNode) ? peerNode : null;
    }

    /** Returns the node that last acted as the peer's primary, reachable or not. */
    public @Nullable String findLastPeerNode() {
        return queryingNode != null ? queryingNode : peerNode;
    }

    /** Sends the local report now, and again until the peer answers. */
    public void exchangeReports() {
        if (pendingQueryId == 0) {
            pendingSinceMillis = loop.getMonotonicMillis();
        }
        pendingQueryId = generateQueryId();
        pendingQueryMillis = loop.getMonotonicMillis();
        pendingPeerProgress = peerProgress.get();
        pendingHistory = new SendHistory();
        sendDueQueries();
    }

    /** Like {@link #exchangeReports}, unless an exchange is already under way. */
    public void verifyContact() {
        if (pendingQueryId == 0) {
            exchangeReports();
        }
    }

    /** Returns {@link PeerReport#replicaNodes} of the last report. */
    public List<String> getPeerReplicaNodes() {
        return peerReplicaNodes;
    }

    public long measureReportAgeMillis() {
        return loop.getMonotonicMillis() - lastReportMillis;
    }

    /** Returns whether the peer has answered within {@code maxAgeMillis}, and asks for one if it has not. */
    public boolean confirmContact(long maxAgeMillis) {
        boolean isRecent = inContact && loop.getMonotonicMillis() - lastContactMillis < maxAgeMillis;
        if (!isRecent) {
            verifyContact();
        }
        return isRecent;
    }

    /**
     * Returns whether heartbeats suggest that the peer region can commit. A report omits followers that are backlogged or
     * catching up, and a new primary has no report, so a majority of the peer's nodes also counts as a quorum.
     */
    public boolean mayReachPeerQuorum() {
        List<String> nodeNames = link.listNodes();
        long reachableCount = nodeNames.stream().filter(link::isReachable).count();
        return reachableCount > 1
                && (2 * reachableCount > nodeNames.size() || reachesPeerQuorum())
                && peerReplicaNodes.stream()
                                .filter(nodeName -> !link.isReachable(nodeName))
                                .count()
                        <= 1;
    }

    /** Returns whether enough of the replicas in the peer's last report for a commit send heartbeats. */
    private boolean reachesPeerQuorum() {
        return peerReplicaNodes.stream().filter(link::isReachable).count() > 1;
    }

    /** Lists the peer's replicas to which this node's bulk messages are lost. */
    public List<String> listStalledReplicas() {
        return peerReplicaNodes.stream().filter(link::isBulkPathStalled).toList();
    }

    public boolean hasContactAfter(long timeMillis) {
        return lastContactMillis > timeMillis;
    }

    public void recordQueryReceipt() {
        lastSignOfDelayMillis = loop.getMonotonicMillis();
    }

    /** Returns whether, since {@code timeMillis}, a receipt has arrived or a call has found a replica of the peer silent. */
    public boolean isPeerDelayedSince(long timeMillis) {
        if (!peerReplicaNodes.stream().allMatch(link::hasRecentHeartbeat)) {
            lastSignOfDelayMillis = loop.getMonotonicMillis();
        }
        return lastSignOfDelayMillis >= timeMillis;
    }

    /** Calls back with a report that the peer made after this call and under a confirmed term, or null on timeout. */
    public void readFreshReport(Duration timeout, Consumer<@Nullable PeerReport> callback) {
        readFreshReport(() -> timeout, null, callback);
    }

    /** See {@link CustodyQuery} for {@code countedForkId}. {@code timeout} may change while the query is pending. */
    public void readFreshReport(
            Supplier<Duration> timeout, @Nullable UUID countedForkId, Consumer<@Nullable PeerReport> callback) {
        sendFreshQuery(
                timeout, countedForkId, null, answer -> callback.accept(answer == null ? null : answer.report()));
    }

    /** Calls back with the reply that the peer gave under a confirmed term, or null on timeout. */
    public <R extends BackupReply> void askPeer(
            Duration timeout, BackupQuestion<R> question, Consumer<@Nullable R> callback) {
        sendFreshQuery(
                () -> timeout,
                null,
                question,
                answer -> callback.accept(
                        answer == null ? null : question.getReplyType().cast(answer.reply())));
    }

    private void sendFreshQuery(
            Supplier<Duration> timeout,
            @Nullable UUID countedForkId,
            @Nullable BackupQuestion<?> question,
            Consumer<@Nullable CustodyAnswer> callback) {
        long startMillis = loop.getMonotonicMillis();
        freshQueries.put(
                generateQueryId(),
                new FreshQuery(
                        startMillis,
                        new SendHistory(),
                        () -> startMillis + timeout.get().toMillis(),
                        countedForkId,
                        question,
                        callback));
        sendDueQueries();
    }

    /** Records a query from {@code senderName}, and asks in return unless that node has answered recently. */
    public void recordQuery(String senderName, List<String> replicaNodes) {
        peerReplicaNodes = replicaNodes;
        lastReportMillis = loop.getMonotonicMillis();
        if (senderName.equals(findLastPeerNode())) {
            var _ = confirmContact(ANSWER_TIMEOUT_MILLIS);
        } else {
            queryingNode = senderName;
            exchangeReports();
        }
    }

    /** Records that the peer's primary, on {@code senderName}, has answered a query or a chunk. */
    public void recordContact(String senderName, List<String> replicaNodes) {
        peerReplicaNodes = replicaNodes;
        if (!inContact) {
            pendingSinceMillis = loop.getMonotonicMillis();
        }
        peerNode = senderName;
        queryingNode = null;
        connectionGeneration = link.getConnectionGeneration(senderName);
        inContact = true;
        interruptionMillis = null;
        lastContactMillis = loop.getMonotonicMillis();
        lastReportMillis = lastContactMillis;
    }

    /** An answer can wait in a socket for as long as a cut lasts, and the peer may have taken over meanwhile. */
    public boolean provesContact(CustodyAnswer answer) {
        FreshQuery query = freshQueries.get(answer.queryId());
        return interruptionMillis == null
                || answersPendingQuery(answer)
                || (query != null && query.startMillis() >= interruptionMillis);
    }

    /** The peer answers under its lease, so an answer can be older than what preceded its query only by data loss. */
    public boolean provesRollback(CustodyAnswer answer) {
        return answersPendingQuery(answer) && answer.report().record().isBehind(pendingPeerProgress);
    }

    /** Returns the time since the routine query was first sent, if {@code answer} belongs to it. */
    public OptionalLong measureQueryAgeMillis(CustodyAnswer answer) {
        return answersPendingQuery(answer)
                ? OptionalLong.of(loop.getMonotonicMillis() - pendingQueryMillis)
                : OptionalLong.empty();
    }

    public boolean answersPendingQuery(CustodyAnswer answer) {
        return pendingQueryId != 0 && answer.queryId() == pendingQueryId;
    }

    public void handleAnswer(CustodyAnswer answer) {
        pendingSinceMillis = loop.getMonotonicMillis();
        if (answer.queryId() == pendingQueryId) {
            pendingQueryId = 0;
        }
        FreshQuery query = freshQueries.remove(answer.queryId());
        if (!hasPendingQueries()) {
            nextRefreshMillis = loop.getMonotonicMillis()
                    + REFRESH_MILLIS
                    + loop.getRandom().nextLong(REFRESH_MILLIS / 4);
        }
        if (query != null) {
            query.callback().accept(answer);
        }
    }

    public void sendAnswer(String nodeName, long queryId) {
        link.send(nodeName, new CustodyAnswer(groupId, queryId, localReport.get()));
    }

    public void advanceTime(long nowMillis) {
        expireFreshQueries(nowMillis);
        detectInterruption(nowMillis);
        if (inContact && peerNode != null) {
            boolean timedOut = pendingQueryId != 0 && nowMillis - pendingSinceMillis > ANSWER_TIMEOUT_MILLIS;
            inContact = !timedOut;
            long generation = link.getConnectionGeneration(peerNode);
            if (generation != connectionGeneration) {
                connectionGeneration = generation;
                exchangeReports();
            }
            verifyContactIfQuorumIsLost();
        }
        if (hasPendingQueries()) {
            sendDueQueries();
        } else if (nowMillis >= nextRefreshMillis) {
            exchangeReports();
        }
    }

    /** Renews the routine query when the peer's primary or, without contact, its whole region falls silent. */
    private void detectInterruption(long nowMillis) {
        boolean wasPathUp = isPathUp;
        isPathUp = (inContact && peerNode != null)
                ? link.isReachable(peerNode)
                : link.listNodes().stream().anyMatch(link::isReachable);
        if (wasPathUp && !isPathUp) {
            interruptionMillis = nowMillis;
            inContact = false;
            exchangeReports();
        }
    }

    /** A primary that has lost its followers still sends node heartbeats, but answers nothing. */
    private void verifyContactIfQuorumIsLost() {
        boolean wasReachable = isPeerQuorumReachable;
        isPeerQuorumReachable = reachesPeerQuorum();
        if (wasReachable && !isPeerQuorumReachable) {
            verifyContact();
        }
    }

    private void expireFreshQueries(long nowMillis) {
        if (freshQueries.isEmpty()) {
            return;
        }
        for (long queryId : List.copyOf(freshQueries.keySet())) {
            FreshQuery query = freshQueries.get(queryId);
            if (query != null && nowMillis >= query.deadlineMillis().getAsLong()) {
                freshQueries.remove(queryId);
                verifyContact();
                query.callback().accept(null);
            }
        }
    }

    public boolean hasPendingQueries() {
        return pendingQueryId != 0 || !freshQueries.isEmpty();
    }

    private void sendDueQueries() {
        if (pendingQueryId != 0) {
            sendIfDue(pendingQueryId, pendingHistory, null);
        }
        freshQueries.forEach((queryId, query) -> sendIfDue(queryId, query.history(), query));
    }

    private void sendIfDue(long queryId, SendHistory history, @Nullable FreshQuery fresh) {
        String lastNode = findLastPeerNode();
        String primaryNode = (lastNode != null && link.isReachable(lastNode)) ? lastNode : null;
        long generation = primaryNode == null ? 0 : link.getConnectionGeneration(primaryNode);
        if (!Objects.equals(primaryNode, history.primaryNode) || generation != history.generation) {
            history.sendCount = 0;
        }
        String destination =
                isDue(history, primaryNode, fresh != null) ? chooseDestination(history, primaryNode) : null;
        if (destination == null) {
            return;
        }
        history.sendCount++;
        history.lastSendMillis = loop.getMonotonicMillis();
        history.primaryNode = primaryNode;
        history.generation = generation;
        link.send(
                destination,
                new CustodyQuery(
                        groupId,
                        groupName,
                        queryId,
                        fresh != null,
                        localReport.get(),
                        fresh == null ? null : fresh.countedForkId(),
                        fresh == null ? null : fresh.question()));
    }

    /** On an unbroken connection, a query is resent only once a later message has overtaken it, so no queue multiplies it. */
    private boolean isDue(SendHistory history, @Nullable String primaryNode, boolean isFresh) {
        if (history.sendCount == 0) {
            return true;
        }
        long elapsedMillis = loop.getMonotonicMillis() - history.lastSendMillis;
        long delayMillis = isFresh ? RESEND_MILLIS : Math.min(MAX_RESEND_MILLIS, history.sendCount * RESEND_MILLIS);
        // The check starts early, so that its round trip does not delay the resend.
        boolean mayBeLost = elapsedMillis >= delayMillis / 2
                && (primaryNode == null
                        || (isFresh && history.sendCount < UNCONDITIONAL_FRESH_SEND_COUNT)
                        || paths.confirmRoundTrip(primaryNode, history.lastSendMillis));
        return elapsedMillis >= (mayBeLost ? delayMillis : REFRESH_MILLIS);
    }

    /** The known primary gets the first copy and every third. The others go to random nodes, which forward them. */
    private @Nullable String chooseDestination(SendHistory history, @Nullable String primaryNode) {
        if (primaryNode != null && history.sendCount % UNCONDITIONAL_FRESH_SEND_COUNT == 0) {
            return primaryNode;
        }
        List<String> otherNodes = link.listNodes().stream()
                .filter(nodeName -> !nodeName.equals(primaryNode) && link.isReachable(nodeName))
                .toList();
        return otherNodes.isEmpty()
                ? primaryNode
                : otherNodes.get(loop.getRandom().nextInt(otherNodes.size()));
    }

    /** Random, so that an answer to an earlier primary or boot never matches. */
    private long generateQueryId() {
        return loop.getRandom().nextLong() | 1;
    }
}
