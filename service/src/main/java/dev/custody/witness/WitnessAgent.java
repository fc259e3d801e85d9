package dev.custody.witness;

import dev.custody.model.RegionPair;
import dev.custody.model.WitnessStatus;
import dev.custody.model.WitnessStatus.State;
import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Renews one node's lease at the witness, asks for revocations, and stores the witness's record in the region. All shards
 * share it, so the public methods are thread-safe, and the traffic does not depend on the number of groups.
 */
public final class WitnessAgent {
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);
    private static final long NO_DEMAND = -1;

    /** With fewer, no group can commit, and a lease would only keep the peer from taking over. */
    private static final int MIN_WORKING_NODE_COUNT = 2;

    /** Nodes lose and regain the witness at different times, which must cause no handover. */
    private static final long MIN_STABLE_MILLIS = 5_000;

    /** A witness of 0.4.0 fails each request that asks for the peer's silence, so only a few renewals may ask it. */
    private static final long SILENCE_QUERY_BACKOFF_MILLIS = 10_000;

    /**
     * The last reply that granted a lease.
     *
     * @param peerRevocation 0 unless the reply allows a takeover
     * @param observationStartMillis since this time, the witness has served this region without a gap, and not heard the peer; null if
     *     it did not say
     */
    private record Lease(
            long settingsVersion,
            long revocation,
            long peerRevocation,
            long endMillis,
            @Nullable Long observationStartMillis) {}

    private final EventLoop loop;
    private final WitnessStore store;
    private final WitnessChannel channel;
    private final Supplier<@Nullable RegionPair> regionPair;

    /** The highest waived revocation of the standbys that have asked since the last request. */
    private final AtomicLong demand = new AtomicLong(NO_DEMAND);

    private volatile long silenceQueryEndMillis = Long.MIN_VALUE;
    private long nextSilenceQueryMillis = Long.MIN_VALUE;

    private volatile @Nullable Lease lease;

    /** Since then, renewals have followed each other within {@link #MIN_STABLE_MILLIS}. */
    private volatile long seriesStartMillis;

    private volatile WitnessStatus status = WitnessStatus.NONE;
    private BooleanSupplier reachesPeer = () -> false;

    /** {@code loop} must have the same monotonic clock as the shards. */
    public WitnessAgent(
            EventLoop loop, WitnessStore store, WitnessChannel channel, Supplier<@Nullable RegionPair> regionPair) {
        this.loop = loop;
        this.store = store;
        this.channel = channel;
        this.regionPair = regionPair;
    }

    /** Call it on the loop, where {@code linkCheck} then tells whether any node of the peer is reachable. */
    public void start(BooleanSupplier linkCheck) {
        reachesPeer = linkCheck;
        renewLease();
    }

    public RegionWitness getSettings() {
        return store.getEntry();
    }

    /** Returns the time that remains of a lease which follows no later revocation than {@code waivedRevocation}, or 0. */
    public long measureLeaseMillis(long settingsVersion, long waivedRevocation, long nowMillis) {
        Lease current = lease;
        return current != null
                        && current.settingsVersion() == settingsVersion
                        && current.revocation() <= waivedRevocation
                ? Math.max(0, current.endMillis() - nowMillis)
                : 0;
    }

    /** Returns whether this node has a lease, whatever revocation it follows. */
    public boolean hasLease(long nowMillis) {
        return measureLeaseMillis(getSettings().getSettingsVersion(), Long.MAX_VALUE, nowMillis) > 0;
    }

    /** Returns whether this node has renewed its lease for some seconds, and still does. */
    public boolean hasStableLease(long nowMillis) {
        return isRenewedRecently(nowMillis) && nowMillis - seriesStartMillis >= MIN_STABLE_MILLIS;
    }

    private boolean isRenewedRecently(long nowMillis) {
        return hasLease(nowMillis + Leases.HOLDER_MILLIS - MIN_STABLE_MILLIS);
    }

    /** Returns whether the peer is under a later revocation than {@code waivedRevocation}, and asks for one if it is not. */
    public boolean confirmRevocation(long settingsVersion, long waivedRevocation, long nowMillis) {
        Lease current = lease;
        if (current != null
                && current.settingsVersion() == settingsVersion
                && current.peerRevocation() > waivedRevocation
                && nowMillis < current.endMillis()) {
            return true;
        }
        demand.accumulateAndGet(waivedRevocation, Math::max);
        return false;
    }

    /**
     * Returns the monotonic time since which the witness has served this region and not heard the peer, or null. The next renewals ask
     * for it. Before that time the peer may have written, even with {@code on_isolation: hold}, which an operator can suspend.
     */
    public @Nullable Long findPeerContactMillis(long nowMillis) {
        silenceQueryEndMillis = nowMillis + Leases.HOLDER_MILLIS;
        Lease current = lease;
        if (current == null || nowMillis >= current.endMillis()) {
            return null;
        }
        return current.observationStartMillis();
    }

    public WitnessStatus getStatus() {
        RegionWitness entry = store.getEntry();
        WitnessStatus current = status;
        if (entry.address() == null) {
            return describeContact(entry, State.NONE, null);
        }
        return current.settingsVersion() == entry.getSettingsVersion()
                ? current
                : describeContact(entry, State.UNREACHABLE, "the first request is under way");
    }

    private void renewLease() {
        RegionWitness entry = store.getEntry();
        RegionPair pair = regionPair.get();
        String address = entry.address();
        long waivedRevocation = demand.getAndSet(NO_DEMAND);
        if (address == null || pair == null || !store.hasQuorum()) {
            status = describeContact(entry, State.NO_QUORUM, null);
            scheduleRenewal();
            return;
        }
        if (store.countWorkingNodes() < MIN_WORKING_NODE_COUNT) {
            status = describeContact(
                    entry, State.NO_QUORUM, "fewer than two storage nodes run and have a disk that answers");
            scheduleRenewal();
            return;
        }
        long requestMillis = loop.getMonotonicMillis();
        boolean asksPeerSilence = requestMillis >= nextSilenceQueryMillis && requestMillis < silenceQueryEndMillis;
        var request = new WitnessRequest(
                pair.localRegion(),
                pair.peerRegion(),
                entry,
                reachesPeer.getAsBoolean(),
                waivedRevocation == NO_DEMAND ? null : waivedRevocation,
                asksPeerSilence ? true : null);
        channel.sendRequest(address, request)
                .whenComplete((reply, failure) -> loop.execute(() -> {
                    if (failure == null) {
                        handleReply(request, requestMillis, reply);
                    } else {
                        if (asksPeerSilence) {
                            nextSilenceQueryMillis = loop.getMonotonicMillis() + SILENCE_QUERY_BACKOFF_MILLIS;
                        }
                        status = describeContact(entry, State.UNREACHABLE, failure.getMessage());
                        scheduleRenewal();
                    }
                }));
    }

    private void handleReply(WitnessRequest request, long requestMillis, WitnessReply reply) {
        RegionWitness entry = request.stored();
        if (reply.refusal() != null) {
            status = describeContact(entry, State.REFUSED, reply.refusal());
            scheduleRenewal();
            return;
        }
        WitnessRecord record = reply.record();
        if (reply.grantsLease()) {
            if (!isRenewedRecently(requestMillis)) {
                seriesStartMillis = requestMillis;
            }
            lease = new Lease(
                    record.settingsVersion(),
                    record.getRevocation(request.region()),
                    reply.isPeerRevoked() ? record.getRevocation(request.peerRegion()) : 0,
                    requestMillis + Leases.HOLDER_MILLIS,
                    toStartMillis(reply.observedSilenceMillis()));
        }
        RegionWitness merged = entry.mergeReply(reply);
        status = describeContact(merged, reply.grantsLease() ? State.LEASED : State.AWAITING_PEER, null);
        if (merged.equals(entry)) {
            scheduleRenewal();
            return;
        }
        // The witness waits to see the stored copy, so the next request follows at once.
        loop.runInBackground(() -> store.tryUpdateEntry(current -> current.mergeReply(reply)), isStored -> {
            if (isStored) {
                renewLease();
            } else {
                scheduleRenewal();
            }
        });
    }

    private @Nullable Long toStartMillis(@Nullable Long durationMillis) {
        return durationMillis == null ? null : loop.getMonotonicMillis() - durationMillis;
    }

    private void scheduleRenewal() {
        loop.schedule(RENEWAL_INTERVAL, this::renewLease);
    }

    private static WitnessStatus describeContact(RegionWitness entry, State state, @Nullable String problem) {
        return new WitnessStatus(
                entry.address(),
                entry.getSettingsVersion(),
                state,
                entry.record().revokedRegion(),
                problem);
    }
}
