package dev.custody.group.peer;

import dev.custody.group.delta.DeltaSender;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.BackupReply;
import dev.custody.mirror.MirrorMessage.CustodyAnswer;
import dev.custody.mirror.MirrorMessage.CustodyQuery;
import dev.custody.mirror.MirrorMessage.QueryReceipt;
import dev.custody.mirror.PeerReport;
import dev.custody.transport.Network;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Answers the peer's custody queries with a report of committed state. */
final class QueryResponder {
    /** A group that cannot commit answers nothing. The peer resends a query that is dropped above this limit. */
    static final int MAX_UNANSWERED_QUERY_COUNT = 16;

    private final PrimaryContext context;
    private final Network link;
    private final DeltaSender sender;
    private final LocalReport localReport;
    private final PeerClients peerClients;
    private final Set<Long> unansweredQueryIds = new HashSet<>();
    private long lastFreshQueryId;
    private boolean isInterimAnswerPending;

    QueryResponder(
            PrimaryContext context,
            Network link,
            DeltaSender sender,
            LocalReport localReport,
            PeerClients peerClients) {
        this.peerClients = peerClients;
        this.context = context;
        this.link = link;
        this.sender = sender;
        this.localReport = localReport;
    }

    void answerQuery(String peerNode, CustodyQuery query, Function<BackupQuestion<?>, BackupReply> answerQuestion) {
        if (query.confirmTerm()) {
            if (query.queryId() == lastFreshQueryId && query.mayBelongToTakeover()) {
                link.send(peerNode, new QueryReceipt(query.groupId()));
            }
            lastFreshQueryId = query.queryId();
        } else if (unansweredQueryIds.contains(query.queryId())
                || unansweredQueryIds.size() == MAX_UNANSWERED_QUERY_COUNT) {
            sendInterimAnswer(peerNode);
        }
        if (unansweredQueryIds.size() == MAX_UNANSWERED_QUERY_COUNT || !unansweredQueryIds.add(query.queryId())) {
            return;
        }
        if (query.question() instanceof BackupQuestion.ListConnectedHosts) {
            peerClients.findConnectedHosts(hosts ->
                    sendAnswer(peerNode, query, new BackupReply.ConnectedHosts(hosts), UnaryOperator.identity()));
            return;
        }
        BackupReply reply = query.question() == null ? null : answerQuestion.apply(query.question());
        sender.countData(query.countedForkId(), applyCount -> sendAnswer(peerNode, query, reply, applyCount));
    }

    /** A slow disk delays commits, but the lease shows that this side still has its quorum, so the peer sees no cut. */
    private void sendInterimAnswer(String peerNode) {
        if (!isInterimAnswerPending) {
            isInterimAnswerPending = true;
            context.getLog().runUnderLease(() -> {
                isInterimAnswerPending = false;
                link.send(peerNode, new CustodyAnswer(context.getGroupId(), 0, localReport.buildReport()));
            });
        }
    }

    private void sendAnswer(
            String peerNode, CustodyQuery query, @Nullable BackupReply reply, UnaryOperator<PeerReport> applyCount) {
        Runnable answer = () -> {
            unansweredQueryIds.remove(query.queryId());
            var message = new CustodyAnswer(
                    query.groupId(),
                    query.queryId(),
                    applyCount.apply(localReport.buildReport(query.confirmTerm())),
                    reply);
            link.send(peerNode, message);
        };
        if (query.confirmTerm()) {
            context.getLog().runAfterCommit(() -> context.getLog().confirmTerm(answer));
        } else {
            context.publish(answer);
        }
    }
}
