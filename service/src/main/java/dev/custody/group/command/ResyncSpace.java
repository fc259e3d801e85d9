package dev.custody.group.command;

import static dev.custody.group.primary.SpaceOverhead.addOverhead;
import static dev.custody.group.primary.SpaceOverhead.removeOverhead;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.SpaceReservations;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.PeerBranch;
import java.util.function.LongConsumer;

/** Finds the space for the survivor's delta of a group's resync, and keeps the part that is not staged yet reserved. */
final class ResyncSpace {
    private static final long RENEWAL_INTERVAL_MILLIS = 1_000;

    private final PrimaryContext context;
    private final SpaceReservations reservations;
    private boolean hasReservation;
    private long nextRenewalMillis;

    ResyncSpace(PrimaryContext context) {
        this.context = context;
        this.reservations = context.getSpace().getResyncReservations();
    }

    /** Returns the space that the delta can use, as far as this node knows the other resyncs. */
    long estimateUsableBytes(ResyncSize size) {
        return computeUsableBytes(
                size, context.getLog().getAvailableBytes() - reservations.countCompetingBytes(context.getGroupId()));
    }

    /** Reserves the space on every member, and passes on what their answers leave of {@link #estimateUsableBytes}. */
    void requestSpace(ResyncSize size, LongConsumer callback) {
        long estimatedBytes = estimateUsableBytes(size);
        long requiredBytes = size.requiredBytes();
        hasReservation = true;
        nextRenewalMillis = context.getLoop().getMonotonicMillis() + RENEWAL_INTERVAL_MILLIS;
        reservations.requestSpace(
                context.getGroupId(),
                context.listInSyncMembers(),
                addOverhead(requiredBytes),
                addOverhead(requiredBytes) - countDiscardableBytes(size),
                unreservedBytes -> {
                    callback.accept(
                            unreservedBytes == Long.MAX_VALUE
                                    ? estimatedBytes
                                    : Math.min(estimatedBytes, computeUsableBytes(size, unreservedBytes)));
                    advance();
                });
    }

    /** Follows the logged state, so a new primary renews the reservation of an earlier one. */
    void advance() {
        GroupState state = context.getProposed();
        long nowMillis = context.getLoop().getMonotonicMillis();
        if (state.getCustody().demotion() != null || state.getCustody().atFork()) {
            if (!hasReservation || nowMillis >= nextRenewalMillis) {
                hasReservation = true;
                nextRenewalMillis = nowMillis + RENEWAL_INTERVAL_MILLIS;
                reservations.reserveSpace(
                        context.getGroupId(), context.listInSyncMembers(), addOverhead(countRemainingBytes(state)));
            }
        } else if (hasReservation && !reservations.hasPendingQuery(context.getGroupId())) {
            hasReservation = false;
            reservations.reserveSpace(context.getGroupId(), context.listInSyncMembers(), 0);
        }
    }

    private static long countRemainingBytes(GroupState state) {
        PeerBranch branch = state.getBranch();
        long stagedBytes = branch.awaitsAdoption()
                ? branch.getStagedBytes()
                : state.getResync().getReceivedBytes();
        return Math.max(0, state.getResync().getExpectedBytes() - stagedBytes);
    }

    private long computeUsableBytes(ResyncSize size, long unreservedBytes) {
        return removeOverhead(Math.max(0, unreservedBytes + countDiscardableBytes(size)));
    }

    /** Branches count as free, except the one that the resync adopts, because its chunks displace them. */
    private long countDiscardableBytes(ResyncSize size) {
        return Math.max(0, context.getSpace().countDiscardableBytes() - size.adoptedBytes());
    }
}
