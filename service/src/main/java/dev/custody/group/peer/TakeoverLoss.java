package dev.custody.group.peer;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;
import dev.custody.mirror.PeerChannel;
import dev.custody.witness.Leases;
import org.jspecify.annotations.Nullable;

/**
 * Limits what an automatic takeover may lose to the RPO and the takeover's period. A witness lets the peer go on writing
 * through a cut of any length, so the loss runs from the standby's {@link StandbyCompleteness} to the witness's last
 * contact with the peer. An isolated peer writes after that contact too, so a delayed takeover's delay also counts.
 */
public final class TakeoverLoss {
    /** The evidence of an idle group is renewed and logged this often within the limit, so that it qualifies on any replica. */
    private static final int RENEWALS_PER_LIMIT = 4;

    /** With a lower limit, the interval at which an idle group is advanced would use up too much of it. */
    private static final long MIN_IDLE_LIMIT_MILLIS = 20_000;

    /** One node's failure restarts the period twice: when the primary's role leaves that node, and when it returns. */
    private static final int MAX_PERIOD_COUNT = 3;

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
        return !exceedsLimit(silenceMillis, limitMillis);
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
        long silenceMillis = nowMillis - contactMillis;
        if (!exceedsLimit(silenceMillis, limitMillis)) {
            return null;
        }
        // Beyond that wait the peer is assumed to be isolated, so the span includes all of the silence.
        long ageMillis = completeness.measureConfirmedAgeMillis();
        return (silenceMillis > computeMaxWaitMillis() ? ageMillis : ageMillis - silenceMillis) / 1000.0;
    }

    /** Of the witness's {@code silenceMillis}, only the time that a takeover needs counts as free of writes. */
    private boolean exceedsLimit(long silenceMillis, long limitMillis) {
        return completeness.measureConfirmedAgeMillis() - Math.min(silenceMillis, computeMaxWaitMillis()) > limitMillis;
    }

    private long computeMaxWaitMillis() {
        GroupState state = context.getProposed();
        long periodMillis = requireNonNull(
                requireNonNull(state.getChain().getLayout()).spec().autoTakeoverMillis());
        return MAX_PERIOD_COUNT * state.getTakeoverDamping().extendPeriod(periodMillis) + Leases.GRANTOR_MILLIS;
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
