package dev.custody.group.io;

import static java.util.Objects.requireNonNull;

import dev.custody.group.peer.LagControl;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupMessage.WriteOffer;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Blocks;
import dev.custody.model.WriteRestriction;
import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.CreditPool;
import dev.custody.runtime.flow.WaitMeter;
import dev.custody.runtime.flow.WaitReason;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Grants one primary's share of the shard's memory to the writes that gateways offer, in their order. A grant lasts until
 * its write is committed or refused, and at most until the term ends.
 */
public final class WriteCredits {
    /** Above what one node's clients can have in memory, so that a slow node does not hold all of it. */
    private static final long SHARD_BYTES = 224 << 20;

    private static final long SHARD_RESERVE_BYTES = 32 << 20;
    private static final long MAX_GROUP_BYTES = Blocks.MAX_REQUEST_BYTES;

    /** The other writes of a paced, held or limited group wait at their gateways. */
    private static final long MAX_RESTRICTED_GROUP_BYTES = 2 << 20;

    private static final Duration GRANT_REPEAT_INTERVAL = Duration.ofSeconds(1);

    private final PrimaryContext context;
    private final LagControl lag;
    private final RateLimiter rateLimiter;
    private final Network network;
    private final CreditPool pool;
    private final WaitMeter meter;
    private final CoalescedTask grantTask;

    /** The grants whose writes have not arrived, including those that wait. */
    private final Map<GroupRequest.Write.Id, Grant> offeredGrants = new LinkedHashMap<>();

    private final SequencedSet<Grant> waitingGrants = new LinkedHashSet<>();
    private final Set<Grant> issuedGrants = new LinkedHashSet<>();
    private long groupBytes;
    private boolean isRepeatScheduled;

    public WriteCredits(
            PrimaryContext context, LagControl lag, RateLimiter rateLimiter, Network network, CreditPool pool) {
        this.context = context;
        this.lag = lag;
        this.rateLimiter = rateLimiter;
        this.network = network;
        this.pool = pool;
        meter = context.createWriteMeter();
        grantTask = new CoalescedTask(context.getLoop(), this::issueGrants);
    }

    /** Returns the pool that a shard's primaries share. */
    public static CreditPool createPool(EventLoop loop) {
        return new CreditPool(loop, SHARD_BYTES, SHARD_RESERVE_BYTES);
    }

    /** Handles the offer of a write that this primary does not have. */
    public void handleOffer(String callerName, WriteOffer offer) {
        Grant grant = offeredGrants.get(offer.writeId());
        if (grant == null) {
            grant = new Grant(callerName, offer);
            offeredGrants.put(offer.writeId(), grant);
            waitingGrants.add(grant);
            issueGrants();
        } else if (offer.callId() == grant.offer.callId() && offer.round() >= grant.offer.round()) {
            grant.offer = offer;
            if (issuedGrants.contains(grant)) {
                sendGrant(grant);
            }
        }
    }

    public void handleReturn(WriteOffer offer) {
        Grant grant = offeredGrants.get(offer.writeId());
        if (grant != null && grant.offer.equals(offer)) {
            grant.endGrant();
        }
    }

    /** Returns the grant of a write that has arrived, or null if it has none. The caller must end it. */
    @Nullable
    Grant takeGrant(GroupRequest.Write write) {
        Grant grant = offeredGrants.isEmpty() ? null : offeredGrants.remove(write.getId());
        if (grant != null && !issuedGrants.contains(grant)) {
            grant.endGrant();
            return null;
        }
        return grant;
    }

    public void endAllGrants() {
        List.copyOf(waitingGrants).forEach(Grant::endGrant);
        List.copyOf(issuedGrants).forEach(Grant::endGrant);
    }

    private void issueGrants() {
        WaitReason restriction = waitingGrants.isEmpty() ? null : findRestriction();
        while (!waitingGrants.isEmpty()
                && acquireCredit(
                        waitingGrants.getFirst(), restriction != null ? MAX_RESTRICTED_GROUP_BYTES : MAX_GROUP_BYTES)) {
            Grant grant = waitingGrants.removeFirst();
            issuedGrants.add(grant);
            groupBytes += grant.byteCount;
            sendGrant(grant);
        }
        meter.recordState(restriction != null ? restriction : WaitReason.UNCOMMITTED_BYTES, waitingGrants.size());
    }

    private @Nullable WaitReason findRestriction() {
        if (lag.computeRestriction() != WriteRestriction.NONE) {
            return WaitReason.RPO_PACING;
        }
        return rateLimiter.isExhausted() ? WaitReason.GROUP_LIMITS : null;
    }

    private boolean acquireCredit(Grant grant, long maxGroupBytes) {
        if (grant.credit == null && (groupBytes == 0 || groupBytes + grant.byteCount <= maxGroupBytes)) {
            grant.credit =
                    pool.requestCredit(grant.offer.getFlow(), grant.byteCount, groupBytes == 0, this::issueGrants);
        }
        return grant.credit != null && grant.credit.isGranted();
    }

    private void sendGrant(Grant grant) {
        network.send(grant.callerName, new GroupMessage.WriteGrant(grant.offer));
        if (!isRepeatScheduled) {
            isRepeatScheduled = true;
            context.getLoop().schedule(GRANT_REPEAT_INTERVAL, this::repeatGrants);
        }
    }

    /** A caller that has restarted or cancelled the write answers by returning the grant. */
    private void repeatGrants() {
        isRepeatScheduled = false;
        for (Grant grant : List.copyOf(offeredGrants.values())) {
            if (!network.hasRoute(grant.callerName)) {
                grant.endGrant();
            } else if (issuedGrants.contains(grant)) {
                sendGrant(grant);
            }
        }
    }

    /** The credit of one write. */
    final class Grant {
        private final String callerName;
        private final int byteCount;
        private WriteOffer offer;
        private CreditPool.@Nullable Credit credit;

        private Grant(String callerName, WriteOffer offer) {
            this.callerName = callerName;
            this.offer = offer;
            byteCount = Math.clamp(offer.byteCount(), 0, Blocks.MAX_REQUEST_BYTES);
        }

        /** Runs {@code task} if the write stalls while others need its memory. */
        void setReclaimer(Runnable task) {
            requireNonNull(credit).setReclaimer(CreditPool.STALL_TIMEOUT_MILLIS, task);
        }

        /** The write still counts toward its group's limit, so a stalled group gets no further grants. */
        void releaseMemory() {
            if (credit != null) {
                credit.releaseCredit();
            }
        }

        /** It is idempotent. */
        void endGrant() {
            releaseMemory();
            offeredGrants.remove(offer.writeId(), this);
            waitingGrants.remove(this);
            groupBytes -= issuedGrants.remove(this) ? byteCount : 0;
            grantTask.scheduleRun();
        }
    }
}
