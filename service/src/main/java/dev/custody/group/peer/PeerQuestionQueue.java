package dev.custody.group.peer;

import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.BackupReply;
import dev.custody.mirror.PeerChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a bulk job's questions below the number that the peer's {@link QueryResponder} accepts. A timeout starts when its question is sent. */
final class PeerQuestionQueue {
    /** The other half is left to custody queries. */
    private static final int MAX_SENT_COUNT = QueryResponder.MAX_UNANSWERED_QUERY_COUNT / 2;

    private record WaitingQuestion<R extends BackupReply>(BackupQuestion<R> question, Consumer<@Nullable R> callback) {}

    private final PeerChannel channel;
    private final Queue<WaitingQuestion<?>> waitingQuestions = new ArrayDeque<>();
    private int sentCount;

    PeerQuestionQueue(PeerChannel channel) {
        this.channel = channel;
    }

    /** {@code callback} receives null if this question or one that it waits for times out. */
    <R extends BackupReply> void askPeer(BackupQuestion<R> question, Consumer<@Nullable R> callback) {
        waitingQuestions.add(new WaitingQuestion<>(question, callback));
        sendWaitingQuestions();
    }

    private void sendWaitingQuestions() {
        while (sentCount < MAX_SENT_COUNT && !waitingQuestions.isEmpty()) {
            sendQuestion(waitingQuestions.remove());
        }
    }

    private <R extends BackupReply> void sendQuestion(WaitingQuestion<R> waiting) {
        sentCount++;
        channel.askPeer(GroupMirror.PEER_CHECK_TIMEOUT, waiting.question(), reply -> {
            sentCount--;
            List<WaitingQuestion<?>> failedQuestions = List.of();
            if (reply == null) {
                failedQuestions = List.copyOf(waitingQuestions);
                waitingQuestions.clear();
            }
            waiting.callback().accept(reply);
            failedQuestions.forEach(failed -> failed.callback().accept(null));
            sendWaitingQuestions();
        });
    }
}
