package dev.custody.replication;

import dev.custody.model.LogPosition;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.ExtentReply;
import dev.custody.replication.ReplicationMessage.ExtentRequest;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.HoleCheck;
import dev.custody.storage.Layers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs the copy's {@link HoleCheck} against every other in-sync member, and marks the copy as damaged if it fails. */
final class HoleVerifier {
    private final ReplicationContext context;
    private final Replica replica;
    private final Runnable scheduleReconciliation;

    /** The answers to {@link #query} by node name. Each waits until the local replica has applied as much as its sender had. */
    private final Map<String, ExtentReply> replies = new HashMap<>();

    /** The nodes whose requests are being answered. A request is repeated at every tick until then. */
    private final Set<NodeId> requesters = new HashSet<>();

    private HoleCheck.@Nullable Query query;
    private long nextRequestTick;

    HoleVerifier(ReplicationContext context, Replica replica, Runnable scheduleReconciliation) {
        this.context = context;
        this.replica = replica;
        this.scheduleReconciliation = scheduleReconciliation;
    }

    /** Stays true for a copy that has failed the check. */
    boolean isPending() {
        return getCheck().isPending();
    }

    void reconcileState() {
        if (!isPending() || replica.getCopy().isDamaged()) {
            return;
        }
        updateQuery();
        removeAbandonedReplies();
        List<String> memberNames = Placements.listNames(replica.getPlacement().inSync()).stream()
                .filter(name -> !name.equals(context.localNode().name()))
                .toList();
        List<Layers.ExtentSlice> answers = memberNames.stream()
                .map(replies::get)
                .filter(Objects::nonNull)
                .filter(reply -> reply.appliedIndex() <= replica.getCopy().getAppliedIndex())
                .map(reply -> new Layers.ExtentSlice(reply.extents(), reply.endAddress()))
                .toList();
        if (answers.isEmpty() || answers.size() < memberNames.size()) {
            sendRequests(memberNames);
            return;
        }
        try {
            getCheck().compareExtents(answers);
            updateQuery();
            sendRequests(memberNames);
        } catch (CorruptDataException damage) {
            replica.getCopy().markDamaged(damage);
        }
    }

    /**
     * A replica that has yet to apply its log does not answer, and is asked again. One whose log lacks the requester's applied
     * entry answers without extents, because it may need an image, which waits for the check.
     */
    void answerRequest(NodeId sender, ExtentRequest request) {
        LocalCopy copy = replica.getCopy();
        HoleCheck.Query remoteQuery = request.query();
        LogPosition lastPosition = copy.getLastPosition();
        if (lastPosition.term() < request.appliedTerm() || lastPosition.index() < request.appliedIndex()) {
            sendReply(
                    sender,
                    remoteQuery,
                    remoteQuery.createEmptyAnswer(),
                    request.appliedTerm(),
                    request.appliedIndex());
        } else if (copy.getAppliedIndex() >= remoteQuery.minAppliedIndex()
                && copy.getStore().containsLayer(remoteQuery.layerId())) {
            startAnswer(sender, remoteQuery);
        } else if (copy.isDamaged()) {
            // It may be unable to read the entries that it has not applied.
            sendReply(
                    sender,
                    remoteQuery,
                    remoteQuery.createEmptyAnswer(),
                    request.appliedTerm(),
                    request.appliedIndex());
        }
    }

    void receiveReply(NodeId sender, ExtentReply reply) {
        if (isPending() && reply.query().equals(query)) {
            replies.putIfAbsent(sender.name(), reply);
            replica.reconcileState();
        }
    }

    private void startAnswer(NodeId requester, HoleCheck.Query remoteQuery) {
        if (!requesters.add(requester)) {
            return;
        }
        getCheck().answerQuery(remoteQuery, answer -> {
            requesters.remove(requester);
            if (answer != null) {
                LogPosition applied = replica.getCopy().getAppliedPosition();
                sendReply(requester, remoteQuery, answer, applied.term(), applied.index());
            }
        });
    }

    private void sendReply(
            NodeId requester, HoleCheck.Query remoteQuery, Layers.ExtentSlice answer, long term, long index) {
        context.outbox()
                .send(
                        requester,
                        new ExtentReply(
                                replica.getGroupId(), remoteQuery, answer.extents(), answer.endAddress(), index, term));
    }

    private void sendRequests(List<String> memberNames) {
        if (query == null || context.getTickCount() < nextRequestTick) {
            return;
        }
        nextRequestTick = context.getTickCount() + 1;
        LogPosition applied = replica.getCopy().getAppliedPosition();
        var request = new ExtentRequest(replica.getGroupId(), query, applied.index(), applied.term());
        memberNames.stream()
                .filter(name -> !replies.containsKey(name))
                .map(context.detector()::findLiveBoot)
                .filter(Objects::nonNull)
                .forEach(member -> context.outbox().send(member, request));
    }

    private void updateQuery() {
        HoleCheck.Query nextQuery = getCheck().prepareQuery(scheduleReconciliation);
        if (!Objects.equals(nextQuery, query)) {
            query = nextQuery;
            nextRequestTick = 0;
            replies.clear();
        }
    }

    private void removeAbandonedReplies() {
        replies.values()
                .removeIf(reply -> reply.appliedIndex() <= replica.getCopy().getAppliedIndex()
                        && !replica.getRepairer().hasAppliedEntry(reply.appliedIndex(), reply.appliedTerm()));
    }

    private HoleCheck getCheck() {
        return replica.getCopy().getStore().getHoleCheck();
    }
}
