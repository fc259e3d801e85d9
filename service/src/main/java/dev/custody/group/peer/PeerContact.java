package dev.custody.group.peer;

import dev.custody.custody.PeerRecord;
import dev.custody.group.peer.PathMessage.Observation;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.mirror.PeerChannel;
import org.jspecify.annotations.Nullable;

/** Classifies a primary's contact with the peer's primary, and polls the group's replicas while there is none. */
public final class PeerContact {
    /** Contact is lost for a few seconds in any failover, in either region. */
    public static final long MAX_FAILOVER_MILLIS = 15_000;

    enum State {
        ANSWERING,
        /** The peer has reported new custody, and the entry that records it has not committed. */
        RECORD_UNCOMMITTED,
        /** The first query of this term is under way. */
        CONNECTING,
        /** A change of the peer's primary explains the silence. */
        FAILING_OVER,
        SILENT,
        NO_LINK
    }

    private final PrimaryContext context;
    private final PeerChannel channel;
    private final OutageMonitor outages;
    private final long termStartMillis;

    /** Null while the peer answers, and until the first advance. */
    private @Nullable OutagePoll poll;

    /** The start of this term or, if later, the link's return. Null while the link is down. */
    private @Nullable Long linkStartMillis;

    private boolean hadContactOnLink;

    PeerContact(PrimaryContext context, PeerChannel channel, OutageMonitor outages) {
        this.context = context;
        this.channel = channel;
        this.outages = outages;
        this.termStartMillis = context.getLoop().getMonotonicMillis();
        this.linkStartMillis = termStartMillis;
    }

    void advance(long nowMillis) {
        if (channel.findReachablePeer() != null) {
            hadContactOnLink = true;
            endPoll();
            return;
        }
        if (poll == null) {
            poll = new OutagePoll(context);
            outages.startPoll(poll);
        }
        if (!context.isLinkUp()) {
            hadContactOnLink = false;
            linkStartMillis = null;
        } else if (linkStartMillis == null) {
            linkStartMillis = nowMillis;
        }
    }

    void endPoll() {
        if (poll != null) {
            outages.endPoll(poll);
            poll = null;
        }
    }

    State classifyContact() {
        if (isRecordUncommitted()) {
            return State.RECORD_UNCOMMITTED;
        }
        if (channel.findReachablePeer() != null) {
            return State.ANSWERING;
        }
        if (!context.isLinkUp()) {
            return State.NO_LINK;
        }
        long nowMillis = context.getLoop().getMonotonicMillis();
        if (hadContactOnLink) {
            return measureSilenceMillis(nowMillis) < MAX_FAILOVER_MILLIS ? State.FAILING_OVER : State.SILENT;
        }
        return nowMillis - termStartMillis < GroupMirror.PEER_CHECK_TIMEOUT.toMillis()
                ? State.CONNECTING
                : State.SILENT;
    }

    /** Returns for how long this primary has had a link. */
    long measureLinkMillis(long nowMillis) {
        return linkStartMillis == null ? 0 : nowMillis - linkStartMillis;
    }

    /** Returns for how long this primary has had no contact. */
    long measureSilenceMillis(long nowMillis) {
        return poll == null ? 0 : nowMillis - poll.getStartMillis();
    }

    /** Returns whether every in-sync replica finds the regions cut off from each other. */
    boolean isCutConfirmed() {
        OutagePoll current = findPoll();
        return current != null && current.isUnanimous(Observation::isCut);
    }

    /** Returns whether no in-sync replica has reached the peer's primary in the last {@code durationMillis}. */
    boolean isSilenceConfirmed(long durationMillis) {
        OutagePoll current = findPoll();
        return current != null && current.isUnanimous(observation -> observation.silentMillis() >= durationMillis);
    }

    /** Returns whether this primary has no contact, although the peer has answered a replica's probes for {@code durationMillis}. */
    boolean hasProbeRepliesFor(long durationMillis) {
        OutagePoll current = findPoll();
        return current != null
                && current.listReplicaNodes().stream()
                        .anyMatch(name -> current.isObservedBy(
                                name, observation -> observation.reachableMillis() >= durationMillis));
    }

    /** Returns null while the peer answers. */
    @Nullable
    OutagePoll findPoll() {
        return channel.findReachablePeer() == null ? poll : null;
    }

    private boolean isRecordUncommitted() {
        PeerRecord proposed = context.getProposed().getCustody().peer();
        PeerRecord committed = context.getCommitted().getCustody().peer();
        return proposed != null
                && !proposed.custody().isStandby()
                && (committed == null || !committed.custody().equals(proposed.custody()));
    }
}
