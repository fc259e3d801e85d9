package dev.custody.group.peer;

import dev.custody.group.delta.DeltaSender;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.mirror.MirrorMessage.CustodyAnswer;
import dev.custody.mirror.MirrorMessage.CustodyQuery;
import dev.custody.mirror.MirrorMessage.QueryReceipt;
import dev.custody.mirror.PeerReport;
import dev.custody.transport.Network;
import java.util.function.UnaryOperator;

/** Answers the peer's custody queries with a report of committed state. */
final class QueryResponder {
    /** A group that cannot commit answers nothing. The peer resends a query that is dropped above this limit. */
    private static final int MAX_UNANSWERED_QUERY_COUNT = 16;

    /** An earlier copy of a query accompanies another query, and does not show that the answer is late. */
    private static final long MIN_RECEIPT_DELAY_MILLIS = 400;

    private final PrimaryContext context;
    private final Network link;
    private final DeltaSender sender;
    private final LocalReport localReport;
    private int unansweredQueryCount;
    private long lastRoutineQueryId;
    private long lastFreshQueryId;
    private long lastFreshQueryMillis;
    private boolean isInterimAnswerPending;

    QueryResponder(PrimaryContext context, Network link, DeltaSender sender, LocalReport localReport) {
        this.context = context;
        this.link = link;
        this.sender = sender;
        this.localReport = localReport;
    }

    void answerQuery(String peerNode, CustodyQuery query) {
        boolean isRepeated = query.queryId() == lastRoutineQueryId;
        if (!query.confirmTerm()) {
            lastRoutineQueryId = query.queryId();
        } else if (query.queryId() != lastFreshQueryId) {
            lastFreshQueryId = query.queryId();
            lastFreshQueryMillis = context.getLoop().getMonotonicMillis();
        } else if (query.mayBelongToTakeover()
                && context.getLoop().getMonotonicMillis() - lastFreshQueryMillis >= MIN_RECEIPT_DELAY_MILLIS) {
            link.send(peerNode, new QueryReceipt(query.groupId()));
        }
        if (isRepeated && unansweredQueryCount > 0) {
            sendInterimAnswer(peerNode);
        }
        if (unansweredQueryCount == MAX_UNANSWERED_QUERY_COUNT) {
            return;
        }
        unansweredQueryCount++;
        sender.countData(query.countedForkId(), applyCount -> sendAnswer(peerNode, query, applyCount));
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

    private void sendAnswer(String peerNode, CustodyQuery query, UnaryOperator<PeerReport> applyCount) {
        Runnable answer = () -> {
            unansweredQueryCount--;
            var message = new CustodyAnswer(
                    query.groupId(), query.queryId(), applyCount.apply(localReport.buildReport(query.confirmTerm())));
            link.send(peerNode, message);
        };
        if (query.confirmTerm()) {
            context.getLog().runAfterCommit(() -> context.getLog().confirmTerm(answer));
        } else {
            context.publish(answer);
        }
    }
}
