package dev.custody.group.primary;

import static java.util.Objects.requireNonNull;

import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Asks dependencies whether they are ready. One query serves all of a shard's groups, because thousands may depend on one. */
public final class ReadinessQueries {
    private static final Duration BATCH_DELAY = Duration.ofMillis(200);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(6);

    private final EventLoop loop;
    private final GroupClient client;
    private final Map<Query, List<Consumer<GroupReply.Readiness>>> callbacksByQuery = new HashMap<>();

    private record Query(String groupName, GroupRequest.GetReadiness request) {}

    public ReadinessQueries(EventLoop loop, GroupClient client) {
        this.loop = loop;
        this.client = client;
    }

    /** The answer comes from a query that is sent after this call. Its delay also paces a caller's loop. */
    public void queryGroup(
            String groupName, GroupRequest.GetReadiness request, Consumer<GroupReply.Readiness> callback) {
        callbacksByQuery
                .computeIfAbsent(new Query(groupName, request), query -> {
                    loop.schedule(BATCH_DELAY, () -> sendQuery(query));
                    return new ArrayList<>();
                })
                .add(callback);
    }

    private void sendQuery(Query query) {
        List<Consumer<GroupReply.Readiness>> callbacks = requireNonNull(callbacksByQuery.remove(query));
        client.call(Names.deriveGroupId(query.groupName()), query.request(), QUERY_TIMEOUT)
                .exceptionally(_ -> new GroupReply.Readiness(
                        GroupReply.Readiness.State.PENDING,
                        List.of(query.groupName()),
                        "it has no primary in this region"))
                .thenAccept(reply -> loop.execute(() -> callbacks.forEach(callback -> callback.accept(reply))));
    }
}
