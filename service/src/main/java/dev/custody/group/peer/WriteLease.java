package dev.custody.group.peer;

import dev.custody.custody.PeerRecord;
import dev.custody.custody.WitnessTerms;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.mirror.MirrorMessage.LeaseGrant;
import dev.custody.mirror.MirrorMessage.LeaseRequest;
import dev.custody.mirror.PeerChannel;
import dev.custody.transport.Network;
import dev.custody.witness.Leases;
import org.jspecify.annotations.Nullable;

/**
 * The right of a group with {@code on_isolation: hold} to acknowledge writes. It comes from the node's lease at the
 * witness. Only while that is ending, and only while there are writes, does the group ask its {@link StandbyLease}.
 */
final class WriteLease {
    private static final long RENEWAL_THRESHOLD_MILLIS = Leases.HOLDER_MILLIS * 2 / 3;
    private static final long RESEND_MILLIS = 500;

    /** After this time without a grant, the standby may have another primary. */
    private static final long GRANT_TIMEOUT_MILLIS = 1_500;

    private final PrimaryContext context;
    private final PeerChannel channel;
    private final Network link;

    /** Tells this primary's requests from those of earlier ones, whose clocks are unrelated. 0 until the first request. */
    private long holderId;

    private @Nullable Long grantedRequestMillis;
    private @Nullable Long firstUnansweredMillis;
    private long lastRequestMillis;
    private boolean isRequired;

    WriteLease(PrimaryContext context, PeerChannel channel, Network link) {
        this.context = context;
        this.channel = channel;
        this.link = link;
        handleStateChange();
    }

    /** Call it after each committed entry other than a write. */
    void handleStateChange() {
        isRequired = context.getCommitted().needsWriteLease();
    }

    /** Returns whether the region has lost custody. Its layouts are then the peer's, and say nothing about the writes that wait. */
    boolean isLost() {
        return context.getCommitted().getCustody().current().isStandby();
    }

    /** Returns whether a write may be acknowledged now, and renews a lease that is about to end. */
    boolean confirmLease() {
        if (!isRequired) {
            return true;
        }
        long nowMillis = context.getLoop().getMonotonicMillis();
        long remainingMillis = measureRemainingMillis(nowMillis);
        if (remainingMillis < RENEWAL_THRESHOLD_MILLIS) {
            requestLease(nowMillis);
        }
        return remainingMillis > 0;
    }

    /** Returns whether writes are held, or would be. An idle group has no lease from its standby, but can get one. */
    boolean isIsolated() {
        return isIsolatedWithin(0);
    }

    /** Returns whether writes will be held after {@code leadMillis}, unless the lease is renewed. */
    boolean isIsolatedWithin(long leadMillis) {
        if (!isRequired) {
            return false;
        }
        long nowMillis = context.getLoop().getMonotonicMillis();
        PeerRecord peer = context.getCommitted().getCustody().peer();
        boolean isGrantExpected = peer != null
                && (peer.custody().isStandby() || mayGrantWhileActive(peer))
                && channel.findReachablePeer() != null
                && !(isGrantOverdue(nowMillis) && nowMillis - lastRequestMillis < GRANT_TIMEOUT_MILLIS);
        return !isGrantExpected && measureRemainingMillis(nowMillis) <= leadMillis;
    }

    void handleGrant(LeaseGrant grant) {
        LeaseRequest request = grant.request();
        if (request.holderId() == holderId
                && (grantedRequestMillis == null || request.sentMillis() > grantedRequestMillis)) {
            grantedRequestMillis = request.sentMillis();
            firstUnansweredMillis = null;
        }
    }

    private boolean mayGrantWhileActive(PeerRecord peer) {
        return peer.custody().isActive()
                && !peer.custody().isAutomaticTakeover()
                && context.getWitness()
                                .getSettings()
                                .record()
                                .getRevocation(context.getRegions().localRegion())
                        <= peer.witnessTerms().waivedRevocation();
    }

    private long measureRemainingMillis(long nowMillis) {
        PeerRecord peer = context.getCommitted().getCustody().peer();
        WitnessTerms terms = peer == null ? WitnessTerms.NONE : peer.witnessTerms();
        long witnessMillis =
                context.getWitness().measureLeaseMillis(terms.settingsVersion(), terms.waivedRevocation(), nowMillis);
        return grantedRequestMillis == null
                ? witnessMillis
                : Math.max(witnessMillis, grantedRequestMillis + Leases.HOLDER_MILLIS - nowMillis);
    }

    private void requestLease(long nowMillis) {
        String peerNode = channel.findReachablePeer();
        if (peerNode == null || (firstUnansweredMillis != null && nowMillis - lastRequestMillis < RESEND_MILLIS)) {
            return;
        }
        if (holderId == 0) {
            holderId = context.getLoop().getRandom().nextLong() | 1;
        }
        if (firstUnansweredMillis == null) {
            firstUnansweredMillis = nowMillis;
        } else if (isGrantOverdue(nowMillis)) {
            channel.verifyContact();
        }
        lastRequestMillis = nowMillis;
        link.send(peerNode, new LeaseRequest(context.getGroupId(), holderId, nowMillis));
    }

    private boolean isGrantOverdue(long nowMillis) {
        return firstUnansweredMillis != null && nowMillis - firstUnansweredMillis >= GRANT_TIMEOUT_MILLIS;
    }
}
