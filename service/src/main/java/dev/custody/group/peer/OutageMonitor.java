package dev.custody.group.peer;

import dev.custody.group.delta.TransferScheduler;
import dev.custody.group.peer.PathMessage.ConfirmedOutage;
import dev.custody.group.peer.PathMessage.Observation;
import dev.custody.group.peer.PathMessage.OutageAnswer;
import dev.custody.group.peer.PathMessage.OutageQuery;
import dev.custody.group.peer.PathMessage.PrimaryList;
import dev.custody.group.peer.PathMessage.PrimaryProbe;
import dev.custody.group.primary.PrimaryTicker;
import dev.custody.group.primary.ShardContext;
import dev.custody.model.NodeId;
import dev.custody.replication.Catalog;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Probes the peer region, over this node's own paths, for the groups whose primary here has no contact. Every in-sync
 * replica does so at its primary's request, so the evidence of a cut comes from several nodes and survives a failover.
 */
public final class OutageMonitor {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
    private static final long MAX_REPLY_GAP_MILLIS = 3 * PROBE_INTERVAL.toMillis();

    /** A node that has just started or resumed has not heard the peer's heartbeats yet. */
    private static final long START_GRACE_MILLIS = 3_000;

    /** A new primary is silent until its first commit, which a slow disk delays by two syncs of up to 20 s each. */
    private static final long MAX_SLOW_FAILOVER_MILLIS = 50_000;

    /** The peer announces a group to each node in turn, at least every 2 s. */
    private static final long MAX_ANNOUNCEMENT_AGE_MILLIS = 30_000;

    private static final class Outage {
        final long creationMillis;
        long silenceStartMillis;
        long lastUseMillis;

        /** The first of the latest unbroken series of replies, which ended at {@link #silenceStartMillis}. */
        @Nullable
        Long firstReplyMillis;

        Outage(long nowMillis, long confirmedSilentMillis) {
            creationMillis = nowMillis;
            silenceStartMillis = nowMillis - confirmedSilentMillis;
        }

        void recordReply(long nowMillis) {
            if (!isReplying(nowMillis)) {
                firstReplyMillis = nowMillis;
            }
            silenceStartMillis = nowMillis;
        }

        boolean isReplying(long nowMillis) {
            return firstReplyMillis != null && nowMillis - silenceStartMillis <= MAX_REPLY_GAP_MILLIS;
        }

        long measureReachableMillis(long nowMillis) {
            return firstReplyMillis != null && isReplying(nowMillis) ? silenceStartMillis - firstReplyMillis : 0;
        }

        /** The record of a silence must outlast a change of the primary that asks for it. */
        boolean isExpired(long nowMillis) {
            return nowMillis - lastUseMillis
                    > (isReplying(nowMillis) ? MAX_REPLY_GAP_MILLIS : MAX_SLOW_FAILOVER_MILLIS);
        }
    }

    private final EventLoop loop;
    private final Network regionNetwork;
    private final Network link;
    private final Catalog catalog;
    private final PrimaryTicker ticker;
    private final TransferScheduler transfers;
    private final Predicate<UUID> leadsGroup;
    private final Map<UUID, Outage> outages = new LinkedHashMap<>();
    private final Map<UUID, OutagePoll> polls = new LinkedHashMap<>();

    /** The groups without a placement here that the peer, which holds their custody, has announced, with the last such time. */
    private final Map<UUID, Long> announcementMillisByGroupId = new LinkedHashMap<>();

    private boolean isRoundScheduled;

    /** {@code leadsGroup} tells whether this node is a group's primary and holds its lease. */
    public OutageMonitor(
            ShardContext shard, PrimaryTicker ticker, TransferScheduler transfers, Predicate<UUID> leadsGroup) {
        this.loop = shard.loop();
        this.regionNetwork = shard.regionNetwork();
        this.link = shard.linkNetwork();
        this.catalog = shard.catalog();
        this.ticker = ticker;
        this.transfers = transfers;
        this.leadsGroup = leadsGroup;
    }

    public void handleMessage(NodeId sender, PathMessage.OutageMessage message) {
        switch (message) {
            case PrimaryProbe probe -> answerProbe(sender.name(), probe);
            case PrimaryList list -> recordReplies(list);
            case OutageQuery query -> {
                List<Observation> observations =
                        query.outages().stream().map(this::observeOutage).toList();
                regionNetwork.send(sender.name(), new OutageAnswer(query.sentMillis(), observations));
            }
            case OutageAnswer answer -> recordObservations(sender.name(), answer);
        }
    }

    /** A region that has a quorum and cannot place a group is like a full standby, and must not look cut off. */
    public void recordUnplacedGroup(UUID groupId) {
        announcementMillisByGroupId.put(groupId, loop.getMonotonicMillis());
    }

    void startPoll(OutagePoll poll) {
        polls.put(poll.getGroupId(), poll);
        scheduleRound();
    }

    void endPoll(OutagePoll poll) {
        polls.remove(poll.getGroupId());
    }

    private void answerProbe(String peerNode, PrimaryProbe probe) {
        long minMillis = loop.getMonotonicMillis() - MAX_ANNOUNCEMENT_AGE_MILLIS;
        announcementMillisByGroupId.values().removeIf(timeMillis -> timeMillis < minMillis);
        List<UUID> groupIds = probe.groupIds().stream()
                .filter(leadsGroup.or(this::awaitsPlacement))
                .toList();
        if (!groupIds.isEmpty()) {
            link.send(peerNode, new PrimaryList(groupIds));
        }
    }

    private boolean awaitsPlacement(UUID groupId) {
        return announcementMillisByGroupId.containsKey(groupId)
                && catalog.isConnected()
                && catalog.findPlacement(groupId) == null;
    }

    private void recordReplies(PrimaryList list) {
        for (UUID groupId : list.groupIds()) {
            Outage outage = outages.get(groupId);
            if (outage != null) {
                outage.recordReply(loop.getMonotonicMillis());
            }
        }
    }

    private void recordObservations(String nodeName, OutageAnswer answer) {
        for (Observation observation : answer.observations()) {
            OutagePoll poll = polls.get(observation.groupId());
            if (poll != null) {
                poll.recordObservation(nodeName, answer.sentMillis(), observation);
            }
        }
    }

    /** A node that has just joined or resumed continues from the silence that the other replicas have confirmed. */
    private Observation observeOutage(ConfirmedOutage confirmed) {
        long nowMillis = loop.getMonotonicMillis();
        long resumeMillis = ticker.computeResumeMillis(nowMillis);
        Outage outage = outages.get(confirmed.groupId());
        if (outage == null || outage.creationMillis < resumeMillis) {
            outage = new Outage(nowMillis, confirmed.silentMillis());
            outages.put(confirmed.groupId(), outage);
            scheduleRound();
        }
        outage.lastUseMillis = nowMillis;
        long silentMillis = nowMillis - outage.silenceStartMillis;
        boolean isCut = nowMillis - resumeMillis >= START_GRACE_MILLIS && silentMillis >= computeCutTimeoutMillis();
        return new Observation(confirmed.groupId(), silentMillis, outage.measureReachableMillis(nowMillis), isCut);
    }

    /** The timeout is shorter only if so many of the peer's nodes are silent that one failed node is not the cause. */
    private long computeCutTimeoutMillis() {
        List<String> peerNodes = link.listNodes();
        long reachableCount = peerNodes.stream().filter(link::isReachable).count();
        if (reachableCount == 0) {
            return 0;
        }
        return 2 * reachableCount > peerNodes.size() ? MAX_SLOW_FAILOVER_MILLIS : PeerContact.MAX_FAILOVER_MILLIS;
    }

    private void scheduleRound() {
        if (!isRoundScheduled) {
            isRoundScheduled = true;
            loop.schedule(PROBE_INTERVAL, this::runRound);
        }
    }

    private void runRound() {
        isRoundScheduled = false;
        long nowMillis = loop.getMonotonicMillis();
        outages.values().removeIf(outage -> outage.isExpired(nowMillis));
        queryReplicas(nowMillis);
        if (!polls.isEmpty()) {
            transfers.refreshLinkStatus();
        }
        if (!outages.isEmpty()) {
            var probe = new PrimaryProbe(List.copyOf(outages.keySet()));
            link.listNodes().stream().filter(link::isReachable).forEach(peerNode -> link.send(peerNode, probe));
        }
        if (!outages.isEmpty() || !polls.isEmpty()) {
            scheduleRound();
        }
    }

    /** The primary's own node is one of the replicas, and gets its query like the others. */
    private void queryReplicas(long nowMillis) {
        Map<String, List<ConfirmedOutage>> outagesByNode = new TreeMap<>();
        for (OutagePoll poll : polls.values()) {
            var confirmed = new ConfirmedOutage(poll.getGroupId(), poll.getConfirmedSilentMillis());
            poll.listReplicaNodes()
                    .forEach(nodeName -> outagesByNode
                            .computeIfAbsent(nodeName, _ -> new ArrayList<>())
                            .add(confirmed));
        }
        outagesByNode.forEach((nodeName, list) -> regionNetwork.send(nodeName, new OutageQuery(nowMillis, list)));
    }
}
