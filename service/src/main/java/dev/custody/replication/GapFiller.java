package dev.custody.replication;

import dev.custody.model.FeatureLevels;
import dev.custody.model.LogPosition;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.Continuation;
import dev.custody.replication.ReplicationMessage.ContinuationRequest;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Extends a log that ends at an unreadable sector with the other members' entries, while the group waits for its recovery. One
 * term has only one log, so the next entry of the same term is right whichever replica supplies it.
 */
final class GapFiller {
    private static final int RETRY_TICKS = 4;

    private final ReplicationContext context;
    private final Replica replica;
    private final Set<NodeId> requesters = new HashSet<>();
    private long nextRequestTick;

    GapFiller(ReplicationContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
    }

    /** {@code members} include this node, whose own entries beyond the gap may follow those of another. */
    void requestEntries(Collection<NodeId> members) {
        LocalCopy copy = replica.getCopy();
        if (!copy.getLog().mayLackEntries()
                || context.getTickCount() < nextRequestTick
                || context.catalog().getFeatureLevel() < FeatureLevels.SECOND) {
            return;
        }
        nextRequestTick = context.getTickCount() + RETRY_TICKS;
        var request = new ContinuationRequest(replica.getGroupId(), copy.getLastPosition());
        for (NodeId member : members) {
            if (member.equals(context.localNode())) {
                answerRequest(member, request);
            } else {
                context.outbox().send(member, request);
            }
        }
    }

    void answerRequest(NodeId sender, ContinuationRequest request) {
        if (!requesters.add(sender)) {
            return;
        }
        replica.getCopy().getLog().readContinuation(request.last(), entries -> {
            requesters.remove(sender);
            var reply = new Continuation(request.groupId(), request.last(), entries);
            if (!entries.isEmpty() && sender.equals(context.localNode())) {
                appendEntries(reply);
            } else if (!entries.isEmpty()) {
                context.outbox().send(sender, reply);
            }
        });
    }

    /** No replica wins a comparison that is stalled, so no term starts from the log as it was reported. */
    void appendEntries(Continuation reply) {
        LocalCopy copy = replica.getCopy();
        LogPosition last = copy.getLastPosition();
        if (!replica.isClosed()
                && replica.isComparisonStalled()
                && copy.getLog().mayLackEntries()
                && last.equals(reply.last())) {
            reply.entries().forEach(copy.getLog()::append);
            context.store().sync(replica.getGroupId(), () -> {
                nextRequestTick = 0;
                if (!replica.isClosed()) {
                    replica.reconcileState();
                }
            });
        }
    }
}
