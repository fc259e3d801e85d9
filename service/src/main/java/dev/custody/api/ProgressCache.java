package dev.custody.api;

import dev.custody.group.rpc.GroupReply.ResyncProgress;
import dev.custody.group.rpc.GroupRequest.GetResyncProgress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** The groups' last answers about the recently queried resyncs, which stand in for a group that is slow or failing over. */
final class ProgressCache {
    private static final int MAX_JOB_COUNT = 8;

    private record Answer(long timeMillis, ResyncProgress progress) {}

    private final SequencedMap<String, Map<String, Answer>> answersByRequestId = new LinkedHashMap<>();

    /** Returns {@code replies}, by group name, with the other groups' answers that are younger than the rate's interval. */
    synchronized Map<String, ResyncProgress> completeReplies(
            String requestId, Map<String, ResyncProgress> replies, long monotonicMillis) {
        Map<String, Answer> answers = answersByRequestId.getOrDefault(requestId, new HashMap<>());
        answersByRequestId.putLast(requestId, answers);
        if (answersByRequestId.size() > MAX_JOB_COUNT) {
            answersByRequestId.pollFirstEntry();
        }
        replies.forEach((groupName, reply) -> answers.put(groupName, new Answer(monotonicMillis, reply)));
        answers.values()
                .removeIf(answer -> monotonicMillis - answer.timeMillis() > GetResyncProgress.MAX_INTERVAL_MILLIS);
        Map<String, ResyncProgress> completed = new HashMap<>();
        answers.forEach((groupName, answer) -> completed.put(
                groupName, answer.progress().addSilence(Math.max(0, monotonicMillis - answer.timeMillis()))));
        return completed;
    }
}
