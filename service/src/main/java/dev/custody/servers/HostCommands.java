package dev.custody.servers;

import dev.custody.group.primary.Hooks;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The readiness probes, hooks and freezes of this node's configuration. They are independent of a driver's type. */
public interface HostCommands extends Hooks {
    /** Returns null if the driver has no probe. */
    @Nullable
    Duration findReadyTimeout(String driverName);

    /** Completes as {@link #runHook} does. */
    CompletableFuture<Optional<String>> runProbe(ServerInstance instance, ServerSpec server);

    /** Returns why {@link #freezeServer} would fail without running a command, or null. */
    @Nullable
    String findFreezeObstacle(ServerInstance instance);

    /** Completes as {@link #runHook} does. The server stays frozen until {@code thawSignal} completes, or until a timeout. */
    CompletableFuture<Optional<String>> freezeServer(
            ServerInstance instance, ServerSpec server, CompletableFuture<?> thawSignal);
}
