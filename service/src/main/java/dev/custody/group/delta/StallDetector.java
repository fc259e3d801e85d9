package dev.custody.group.delta;

import dev.custody.custody.PeerRecord;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupState;
import dev.custody.model.Stall;
import org.jspecify.annotations.Nullable;

/** Detects that a primary's commits or its transfer have stopped. It samples their progress, so writes cost nothing. */
public final class StallDetector {
    /** Above the duration of a failover in either region. */
    private static final long MIN_STALL_MILLIS = 10_000;

    private final PrimaryContext context;
    private final DeltaSender sender;

    private long sampleMillis;
    private long commitProgress = -1;
    private long transferProgress = -1;
    private boolean wasCommitPending;
    private boolean wasTransferPending;
    private long commitStallMillis;
    private long transferStallMillis;

    public StallDetector(PrimaryContext context, DeltaSender sender) {
        this.context = context;
        this.sender = sender;
    }

    public void sampleProgress(long nowMillis) {
        long elapsedMillis = Math.max(0, nowMillis - sampleMillis);
        sampleMillis = nowMillis;
        sampleCommits(elapsedMillis);
        sampleTransfer(elapsedMillis);
    }

    public @Nullable Stall findStall() {
        sampleProgress(context.getLoop().getMonotonicMillis());
        if (commitStallMillis >= MIN_STALL_MILLIS) {
            return new Stall(Stall.Kind.COMMIT, commitStallMillis / 1000.0);
        }
        return transferStallMillis >= MIN_STALL_MILLIS
                ? new Stall(Stall.Kind.TRANSFER, transferStallMillis / 1000.0)
                : null;
    }

    private void sampleCommits(long elapsedMillis) {
        long committedIndex = context.getCommitted().getLogIndex();
        commitStallMillis =
                wasCommitPending && committedIndex == commitProgress ? commitStallMillis + elapsedMillis : 0;
        commitProgress = committedIndex;
        wasCommitPending = context.getProposed().getLogIndex() > committedIndex;
    }

    /** A wait for link credit suspends the count without resetting it, because a restarted transfer waits too. */
    private void sampleTransfer(long elapsedMillis) {
        // A delta without data confirms no bytes, but advances the oldest retained layer.
        long progress = sender.getConfirmedBytes()
                + context.getCommitted().getChain().getOldest().layerId();
        boolean isDeltaOutstanding = isDeltaOutstanding();
        if (!isDeltaOutstanding || progress != transferProgress) {
            transferStallMillis = 0;
        } else if (wasTransferPending) {
            transferStallMillis += elapsedMillis;
        }
        transferProgress = progress;
        wasTransferPending = isDeltaOutstanding && !sender.isWaitingForLinkCredit();
    }

    private boolean isDeltaOutstanding() {
        GroupState state = context.getCommitted();
        PeerRecord peer = state.getCustody().peer();
        return peer != null
                && peer.custody().isStandby()
                && !state.getCustody().current().isStandby()
                && !state.isMirrorSuspended()
                && (peer.atFork() || state.getChain().hasUnacknowledgedSnapshot());
    }
}
