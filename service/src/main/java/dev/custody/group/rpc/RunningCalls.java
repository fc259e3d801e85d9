package dev.custody.group.rpc;

import dev.custody.group.rpc.GroupMessage.Call;
import dev.custody.model.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** A primary's unanswered calls. A resent copy joins the original, so a stall does not queue its payload again. */
public final class RunningCalls {
    /**
     * A call stays queued after its caller has given up, so polling a stalled group would fill the heap. The limit is per
     * request type, so that polls never exclude a takeover.
     */
    private static final int MAX_CALL_COUNT_PER_TYPE = 32;

    private record CallKey(NodeId caller, long callId) {}

    private final Map<Class<?>, Set<CallKey>> callsByType = new HashMap<>();
    private int callCount;

    /** Returns false if the call is already running. */
    public boolean addCall(NodeId caller, Call call) {
        boolean isNew = getCalls(call.request()).add(new CallKey(caller, call.callId()));
        callCount += isNew ? 1 : 0;
        return isNew;
    }

    public boolean isEmpty() {
        return callCount == 0;
    }

    public void removeCall(NodeId caller, Call call) {
        if (getCalls(call.request()).remove(new CallKey(caller, call.callId()))) {
            callCount--;
        }
    }

    /** Reads and writes never time out, so their clients' queue depths already limit them. */
    public boolean exceedsLimit(GroupRequest<?> request) {
        return !(request instanceof GroupRequest.Write || request instanceof GroupRequest.Read)
                && getCalls(request).size() > MAX_CALL_COUNT_PER_TYPE;
    }

    private Set<CallKey> getCalls(GroupRequest<?> request) {
        return callsByType.computeIfAbsent(request.getClass(), _ -> new HashSet<>());
    }
}
