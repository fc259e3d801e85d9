package dev.custody.servers;

import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Probes and hooks that end at once, with the results that a test has set. By default there are none. */
public final class FakeCommands implements HostCommands {
    public static final Duration HOOK_TIMEOUT = Duration.ofMinutes(1);

    public record HookRun(String hookName, Event event) {}

    public Duration readyTimeout;
    public Predicate<ServerInstance> isReady = _ -> true;
    public List<String> hookNames = List.of();
    public Supplier<CompletableFuture<Optional<String>>> hookResult =
            () -> CompletableFuture.completedFuture(Optional.empty());
    public BiFunction<ServerInstance, CompletableFuture<?>, CompletableFuture<Optional<String>>> freezeResult =
            (_, _) -> CompletableFuture.completedFuture(Optional.empty());
    public String freezeObstacle;
    public boolean hangsProbes;

    /** Those of the last probe or freeze. */
    public Map<String, String> lastParameters;

    public Supplier<CompletableFuture<Boolean>> confirmLastHookStart;

    public final List<HookRun> hookRuns = new ArrayList<>();

    @Override
    public Duration findReadyTimeout(String driverName) {
        return readyTimeout;
    }

    @Override
    public CompletableFuture<Optional<String>> runProbe(ServerInstance instance, ServerSpec server) {
        lastParameters = server.parameters();
        return hangsProbes
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(
                        isReady.test(instance) ? Optional.empty() : Optional.of("exit code 1"));
    }

    @Override
    public String findFreezeObstacle(ServerInstance instance) {
        return freezeObstacle;
    }

    @Override
    public CompletableFuture<Optional<String>> freezeServer(
            ServerInstance instance, ServerSpec server, CompletableFuture<?> thawSignal) {
        lastParameters = server.parameters();
        return freezeResult.apply(instance, thawSignal);
    }

    @Override
    public List<String> listHookNames() {
        return hookNames;
    }

    @Override
    public Duration getHookTimeout(String hookName) {
        return HOOK_TIMEOUT;
    }

    @Override
    public CompletableFuture<Optional<String>> runHook(
            String hookName, Event event, Supplier<CompletableFuture<Boolean>> confirmStart) {
        confirmLastHookStart = confirmStart;
        hookRuns.add(new HookRun(hookName, event));
        return hookResult.get();
    }
}
