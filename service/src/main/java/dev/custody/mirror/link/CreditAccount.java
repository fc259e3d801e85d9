package dev.custody.mirror.link;

import dev.custody.mirror.link.LinkMessage.CreditRequest;
import dev.custody.mirror.link.LinkMessage.Demand;
import org.jspecify.annotations.Nullable;

/** The coordinator's record of what one shard has requested and been granted in one traffic class. */
final class CreditAccount {
    private Demand demand;
    private long limitBytes;

    /** The part of the first request that the unspent credit does not cover. */
    private @Nullable CreditRequest nextRequest;

    CreditAccount(Demand demand) {
        this.demand = demand;
        this.limitBytes = demand.sentBytes();
    }

    long getLimitBytes() {
        return limitBytes;
    }

    long getUnspentBytes() {
        return limitBytes - demand.sentBytes();
    }

    long getUnsentBytes() {
        return demand.unsentBytes();
    }

    double getWeight() {
        return demand.weight();
    }

    @Nullable
    CreditRequest findNextRequest() {
        return nextRequest;
    }

    /**
     * Covers an overdraft, or takes back credit that the shard no longer requests. Returns the change of the limit, so
     * that the link is charged for exactly what is sent.
     */
    long updateDemand(Demand newDemand) {
        demand = newDemand;
        long requestedBytes = 0;
        for (CreditRequest request : demand.requests()) {
            requestedBytes += request.byteCount();
        }
        long changeBytes = Math.max(0, Math.min(getUnspentBytes(), requestedBytes)) - getUnspentBytes();
        addCredit(changeBytes);
        return changeBytes;
    }

    void addCredit(long byteCount) {
        limitBytes += byteCount;
        nextRequest = null;
        long uncoveredBytes = -getUnspentBytes();
        for (CreditRequest request : demand.requests()) {
            uncoveredBytes += request.byteCount();
            if (uncoveredBytes > 0) {
                nextRequest = new CreditRequest(request.rank(), request.sortKey(), uncoveredBytes);
                return;
            }
        }
    }
}
