package dev.custody.group.primary;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The commands in the node's configuration that run once a group's servers are ready. */
public interface Hooks {
    /** {@code hosts} are the managed servers' nodes, by server name. */
    record Event(String groupName, long epoch, String requestId, Map<String, String> hosts) {}

    List<String> listHookNames();

    /** Returns zero if the hook is not defined. */
    Duration getHookTimeout(String hookName);

    /**
     * Completes on any thread: with the cause of a failure, or empty. A cancellation prevents or kills the run.
     *
     * @param confirmStart is called on any thread when the run leaves the node's queue; false cancels the run
     */
    CompletableFuture<Optional<String>> runHook(
            String hookName, Event event, Supplier<CompletableFuture<Boolean>> confirmStart);
}
