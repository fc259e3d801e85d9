package dev.custody.group.peer;

import dev.custody.group.delta.DeltaSender;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.mirror.MirrorMessage.CustodyAnswer;
import dev.custody.mirror.MirrorMessage.CustodyQuery;
import dev.custody.mirror.PeerReport;
import dev.custody.transport.Network;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Answers the peer's custody queries with a report of committed state. */
final class QueryResponder {
    /** A group that cannot commit answers nothing. The peer resends a query that is dropped above this limit. */
    private static final int MAX_UNANSWERED_QUERY_COUNT = 16;

    private final PrimaryContext context;
    private final Network link;
    private final DeltaSender sender;
    private final Supplier<PeerReport> buildReport;
    private int unansweredQueryCount;

    QueryResponder(PrimaryContext context, Network link, DeltaSender sender, Supplier<PeerReport> buildReport) {
        this.context = context;
        this.link = link;
        this.sender = sender;
        this.buildReport = buildReport;
    }

    void answerQuery(String peerNode, CustodyQuery query) {
        if (unansweredQueryCount == MAX_UNANSWERED_QUERY_COUNT) {
            return;
        }
        unansweredQueryCount++;
        sender.countData(query.countedForkId(), applyCount -> sendAnswer(peerNode, query, applyCount));
    }

    private void sendAnswer(String peerNode, CustodyQuery query, UnaryOperator<PeerReport> applyCount) {
        Runnable answer = () -> {
            unansweredQueryCount--;
            link.send(
                    peerNode, new CustodyAnswer(query.groupId(), query.queryId(), applyCount.apply(buildReport.get())));
        };
        if (query.confirmTerm()) {
            context.getLog().runAfterCommit(() -> context.getLog().confirmTerm(answer));
        } else {
            context.publish(answer);
        }
    }
}
