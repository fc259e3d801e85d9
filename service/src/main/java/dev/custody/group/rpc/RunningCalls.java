package dev.custody.group.rpc;

import dev.custody.group.rpc.GroupMessage.Call;
import dev.custody.model.JobAction;
import dev.custody.model.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A primary's unanswered calls. A resent copy joins the original, so a stall does not queue its payload again. */
public final class RunningCalls {
    /** A call stays queued after its caller has given up, so polling a stalled group would fill the heap. */
    private static final int MAX_CALL_COUNT_PER_CATEGORY = 32;

    private record CallKey(NodeId caller, long callId) {}

    /** Calls that share a limit. No call may have to wait for, or be ended by, another of its own category. */
    private record Category(
            Class<?> requestType,
            @Nullable JobAction action,
            @Nullable String backupId) {}

    private final Map<Category, Set<CallKey>> callsByCategory = new HashMap<>();

    /** Returns false if the call is already running. */
    public boolean addCall(NodeId caller, Call call) {
        return callsByCategory
                .computeIfAbsent(getCategory(call.request()), _ -> new HashSet<>())
                .add(new CallKey(caller, call.callId()));
    }

    public boolean containsWrite(NodeId caller, long callId) {
        return callsByCategory
                .getOrDefault(new Category(GroupRequest.Write.class, null, null), Set.of())
                .contains(new CallKey(caller, callId));
    }

    public boolean isEmpty() {
        return callsByCategory.isEmpty();
    }

    public void removeCall(NodeId caller, Call call) {
        callsByCategory.computeIfPresent(getCategory(call.request()), (_, calls) -> {
            calls.remove(new CallKey(caller, call.callId()));
            return calls.isEmpty() ? null : calls;
        });
    }

    /** Reads and writes never time out, so their clients' queue depths already limit them. A read's admission waits for no write. */
    public boolean exceedsLimit(GroupRequest<?> request) {
        return !(request instanceof GroupRequest.Write || request instanceof GroupRequest.Read)
                && !(request instanceof GroupRequest.AwaitAdmission admission && !admission.isWrite())
                && callsByCategory.getOrDefault(getCategory(request), Set.of()).size() > MAX_CALL_COUNT_PER_CATEGORY;
    }

    /** A copy's call lasts as long as the copy, and a clone's block status waits for that of its origin's backup. */
    private static Category getCategory(GroupRequest<?> request) {
        Class<?> type = request.getClass();
        return switch (request) {
            case GroupRequest.Change change ->
                new Category(type, change.action(), change.target().backupId());
            case GroupRequest.AbortAttempt abort ->
                new Category(type, abort.action(), abort.target().backupId());
            case GroupRequest.ListAllocation list ->
                new Category(type, null, list.attachment().backupId());
            default -> new Category(type, null, null);
        };
    }
}
