package dev.custody.control.jobs;

import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import dev.custody.model.Reprotection;
import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Asks the groups that a job has stood down whether they are protected again, so that the job's log can record it. */
final class ReprotectionPoller {
    /** The API asks the awaited groups itself, so this interval delays no client. */
    private static final long POLL_INTERVAL_MILLIS = 3_000;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    private final GroupClient groupClient;
    private final EventLoop loop;
    private final Map<Integer, Reprotection> finalAnswers = new HashMap<>();
    private long lastPollMillis;

    ReprotectionPoller(GroupClient groupClient, EventLoop loop) {
        this.groupClient = groupClient;
        this.loop = loop;
        lastPollMillis = loop.getMonotonicMillis();
    }

    void pollIfDue(Job job) {
        if (loop.getMonotonicMillis() - lastPollMillis < POLL_INTERVAL_MILLIS) {
            return;
        }
        lastPollMillis = loop.getMonotonicMillis();
        var request = new GroupRequest.GetResyncProgress(job.getGroupRequestId());
        for (int groupIndex : job.listAwaitedGroups()) {
            groupClient
                    .call(Names.deriveGroupId(job.getGroupName(groupIndex)), request, CALL_TIMEOUT)
                    .thenAcceptAsync(reply -> recordAnswer(groupIndex, reply.reprotection()), loop);
        }
    }

    /** Returns the final answers that the log of {@code job} lacks, or null if there is none. */
    JobEvent.@Nullable EndReprotection collectAnswers(Job job) {
        finalAnswers.keySet().retainAll(new HashSet<>(job.listAwaitedGroups()));
        return finalAnswers.isEmpty()
                ? null
                : new JobEvent.EndReprotection(
                        listIndexes(Reprotection.PROTECTED), listIndexes(Reprotection.SUPERSEDED));
    }

    private void recordAnswer(int groupIndex, Reprotection answer) {
        if (answer.isFinal()) {
            finalAnswers.putIfAbsent(groupIndex, answer);
        }
    }

    private List<Integer> listIndexes(Reprotection answer) {
        return finalAnswers.keySet().stream()
                .filter(groupIndex -> finalAnswers.get(groupIndex) == answer)
                .sorted()
                .toList();
    }
}
