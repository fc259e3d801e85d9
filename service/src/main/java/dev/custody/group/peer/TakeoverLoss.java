package dev.custody.group.peer;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;
import dev.custody.mirror.PeerChannel;
import dev.custody.witness.Leases;
import org.jspecify.annotations.Nullable;

/**
 * Limits what an automatic takeover may lose to the RPO and the takeover's period. A witness lets the peer go on writing
 * through a cut of any length, so the loss runs from the standby's {@link StandbyCompleteness} to the witness's last
 * contact with the peer.
 */
public final class TakeoverLoss {
    /** The evidence of an idle group is renewed and logged this often within the limit, so that it qualifies on any replica. */
    private static final int RENEWALS_PER_LIMIT = 4;

    /** With a lower limit, the interval at which an idle group is advanced would use up too much of it. */
    private static final long MIN_IDLE_LIMIT_MILLIS = 20_000;

    private final PrimaryContext context;
    private final PeerChannel channel;
    private final StandbyCompleteness completeness;

    TakeoverLoss(PrimaryContext context, PeerChannel channel, StandbyCompleteness completeness) {
        this.context = context;
        this.channel = channel;
        this.completeness = completeness;
    }

    void advance() {
        Long limitMillis = findLimitMillis();
        if (limitMillis != null && channel.findReachablePeer() != null) {
            long intervalMillis = limitMillis / RENEWALS_PER_LIMIT;
            if (!completeness.hasAnswerWithin(intervalMillis)) {
                channel.verifyContact();
            }
            completeness.logIfAdvancedBy(intervalMillis);
        }
    }

    boolean needsFrequentAdvance() {
        Long limitMillis = findLimitMillis();
        return limitMillis != null && limitMillis < MIN_IDLE_LIMIT_MILLIS;
    }

    /**
     * Returns whether a takeover on a revocation that exists now stays within the limit. Without the witness's figure, the
     * revocation itself shows that the peer has been silent for one lease.
     */
    public boolean isWithinLimit(long nowMillis) {
        Long limitMillis = findLimitMillis();
        if (limitMillis == null) {
            return true;
        }
        Long contactMillis = context.getWitness().findPeerContactMillis(nowMillis);
        long silenceMillis = contactMillis == null ? Leases.HOLDER_MILLIS : nowMillis - contactMillis;
        return completeness.measureConfirmedAgeMillis() - silenceMillis <= limitMillis;
    }

    /** Returns the span that a takeover may lose, if the witness no longer hears the peer and the span exceeds the limit. */
    @Nullable
    Double findExcessiveLossSeconds() {
        Long limitMillis = findLimitMillis();
        if (limitMillis == null || channel.findReachablePeer() != null) {
            return null;
        }
        long nowMillis = context.getLoop().getMonotonicMillis();
        Long contactMillis = context.getWitness().findPeerContactMillis(nowMillis);
        if (contactMillis == null || nowMillis - contactMillis < Leases.GRANTOR_MILLIS) {
            return null;
        }
        long lossMillis = completeness.measureConfirmedAgeMillis() - (nowMillis - contactMillis);
        return lossMillis > limitMillis ? lossMillis / 1000.0 : null;
    }

    /** Returns null unless the pair has a witness, and this standby may take over automatically. */
    private @Nullable Long findLimitMillis() {
        GroupState state = context.getProposed();
        Layout layout = state.getChain().getLayout();
        Long periodMillis = layout == null ? null : layout.spec().autoTakeoverMillis();
        return periodMillis == null
                        || !state.isTakeoverArmed()
                        || context.getWitness().getSettings().address() == null
                ? null
                : state.getRpoMillis() + periodMillis;
    }
}
