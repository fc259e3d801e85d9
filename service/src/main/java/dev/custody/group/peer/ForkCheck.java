package dev.custody.group.peer;

import dev.custody.custody.PeerRecord;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.mirror.PeerChannel;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A logged peer record that shows no fork may be outdated, or come from a peer that was restored from old media. A fresh
 * answer tells them apart.
 */
final class ForkCheck {
    private final PrimaryContext context;
    private final PeerChannel channel;
    private boolean isQueryPending;

    ForkCheck(PrimaryContext context, PeerChannel channel) {
        this.context = context;
        this.channel = channel;
    }

    void advance() {
        if (isQueryPending || channel.findReachablePeer() == null) {
            return;
        }
        UUID assumedForkId = findAssumedForkId();
        if (assumedForkId != null) {
            isQueryPending = true;
            channel.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, answer -> {
                isQueryPending = false;
                if (answer != null && assumedForkId.equals(findAssumedForkId())) {
                    handleCurrentRecord(answer.record());
                }
            });
        }
    }

    /** The peer made {@code record} after this region had received its oldest snapshot. */
    void handleCurrentRecord(PeerRecord record) {
        UUID assumedForkId = findAssumedForkId();
        if (assumedForkId != null
                && record.findFork(context.getProposed().getChain().listSnapshotIds()) == null) {
            context.propose(new GroupCommand.RuleOutFork(assumedForkId));
        }
    }

    private @Nullable UUID findAssumedForkId() {
        return context.getProposed().findAssumedForkId();
    }
}
