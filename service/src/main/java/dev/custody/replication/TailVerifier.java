package dev.custody.replication;

import dev.custody.model.Extent;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.ExtentReply;
import dev.custody.replication.ReplicationMessage.ExtentRequest;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.TailCheck;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the copy's {@link TailCheck} against any other replica, and marks the copy as damaged if it fails. */
final class TailVerifier {
    private static final int MAX_REPLY_EXTENT_COUNT = 4096;

    private final ReplicationContext context;
    private final Replica replica;

    /** The answers to {@link #query}. Each waits until the local replica has applied as much as its sender had. */
    private final Map<NodeId, ExtentReply> replies = new LinkedHashMap<>();

    private TailCheck.@Nullable Query query;
    private long nextRequestTick;

    TailVerifier(ReplicationContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
    }

    /** Stays true for a copy that has failed the check. */
    boolean isPending() {
        return getCheck().isPending();
    }

    void reconcileState() {
        if (!isPending() || replica.getCopy().isDamaged()) {
            return;
        }
        try {
            updateQuery();
            Layers.ExtentSlice answer = findAnswer();
            if (answer != null) {
                getCheck().compareExtents(answer);
                updateQuery();
            }
        } catch (CorruptDataException damage) {
            replica.getCopy().markDamaged(damage);
            return;
        }
        if (query != null && context.getTickCount() >= nextRequestTick) {
            nextRequestTick = context.getTickCount() + 1;
            var request = new ExtentRequest(replica.getGroupId(), query);
            replica.getRepairer()
                    .listLivePeers()
                    .forEach(peer -> context.outbox().send(peer, request));
        }
    }

    /** A replica that trails does not answer, and is asked again. */
    void answerRequest(NodeId sender, TailCheck.Query remoteQuery) {
        LocalCopy copy = replica.getCopy();
        if (copy.getAppliedIndex() < remoteQuery.minAppliedIndex()
                || !copy.getStore().containsLayer(remoteQuery.layerId())) {
            return;
        }
        Extent range = remoteQuery.range();
        var slice = new Layers.ExtentSlice(List.of(), range.endAddress());
        boolean isDamaged = copy.isDamaged();
        try {
            slice = copy.getStore()
                    .getLayers()
                    .listChanges(
                            Layers.EMPTY,
                            remoteQuery.layerId(),
                            range.startAddress(),
                            range.endAddress(),
                            MAX_REPLY_EXTENT_COUNT);
        } catch (CorruptDataException _) {
            // The store reports the damage to its listener.
            isDamaged = true;
        }
        var reply = new ExtentReply(
                replica.getGroupId(),
                remoteQuery,
                slice.extents(),
                slice.endAddress(),
                copy.getAppliedIndex(),
                copy.getAppliedPosition().term(),
                isDamaged);
        context.outbox().send(sender, reply);
    }

    void receiveReply(NodeId sender, ExtentReply reply) {
        if (isPending() && reply.query().equals(query)) {
            replies.putIfAbsent(sender, reply);
            replica.reconcileState();
        }
    }

    private void updateQuery() {
        TailCheck.Query nextQuery = getCheck().findQuery();
        if (!Objects.equals(nextQuery, query)) {
            query = nextQuery;
            nextRequestTick = 0;
            replies.clear();
        }
    }

    /** A damaged replica may omit extents, so its answer counts only if every current peer is damaged. */
    private Layers.@Nullable ExtentSlice findAnswer() {
        BlockRepairer repairer = replica.getRepairer();
        long appliedIndex = replica.getCopy().getAppliedIndex();
        replies.values()
                .removeIf(reply -> reply.appliedIndex() <= appliedIndex
                        && !repairer.hasAppliedEntry(reply.appliedIndex(), reply.appliedTerm()));
        boolean acceptsDamaged = repairer.listCurrentPeers().stream()
                .map(replies::get)
                .allMatch(reply -> reply != null && reply.damaged());
        return replies.values().stream()
                .filter(reply -> reply.appliedIndex() <= appliedIndex && (acceptsDamaged || !reply.damaged()))
                .findFirst()
                .map(reply -> new Layers.ExtentSlice(reply.extents(), reply.endAddress()))
                .orElse(null);
    }

    private TailCheck getCheck() {
        return replica.getCopy().getStore().getTailCheck();
    }
}
