package dev.custody.group.primary;

import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import java.time.Duration;
import java.util.function.Consumer;

/** A primary's calls to other groups of its region. Callbacks run on the primary's loop, unless it has stopped. */
public record CrossGroupClient(PrimaryContext context, GroupClient client) {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

    public <R extends GroupReply> void callUntilAnswered(
            String groupName, GroupRequest<R> request, Consumer<R> onReply) {
        callGroup(groupName, request, ATTEMPT_TIMEOUT, onReply, () -> callUntilAnswered(groupName, request, onReply));
    }

    public <R extends GroupReply> void callGroup(
            String groupName, GroupRequest<R> request, Duration timeout, Consumer<R> onReply, Runnable onTimeout) {
        // The callback is a task of its own, because a future would swallow its exceptions.
        client.call(Names.deriveGroupId(groupName), request, timeout)
                .whenComplete((reply, failure) -> context.getLoop().execute(() -> {
                    if (context.isStopped()) {
                        return;
                    }
                    if (failure == null) {
                        onReply.accept(reply);
                    } else {
                        onTimeout.run();
                    }
                }));
    }
}
