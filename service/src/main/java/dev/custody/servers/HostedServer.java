package dev.custody.servers;

import dev.custody.model.ServerSpec;
import dev.custody.runtime.EventLoop;
import dev.custody.servers.ServerDriver.State;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves one server toward its target, with at most one driver call in progress and at most one instance. */
final class HostedServer {
    private static final Logger LOG = LoggerFactory.getLogger(HostedServer.class);
    private static final long RUNNING_POLL_MILLIS = 1000;
    private static final long STOPPING_POLL_MILLIS = 50;
    private static final long MIN_BACKOFF_MILLIS = 500;
    private static final long MAX_BACKOFF_MILLIS = 60_000;

    /** The time allowed, beyond the stop grace, for a kill or a start to take effect. */
    static final long DRIVER_TIMEOUT_MILLIS = 3000;

    /** The state that the newest directive asks for. */
    sealed interface Target {
        record Run(ServerSpec server, long epoch, DirectiveVersion version) implements Target {}

        record Observe() implements Target {}

        record Stop() implements Target {}
    }

    private interface DriverCall {
        State callDriver() throws IOException;
    }

    /** {@code state} is null exactly if the call failed. */
    private record CallResult(@Nullable State state, String error) {}

    private final EventLoop loop;
    private final ServerDriver driver;
    private final String groupName;
    private final String serverName;
    private final Runnable changeListener;
    private Target target = new Target.Observe();
    private long targetSinceMillis;

    /** Set from before the start call until the driver reports the exit. */
    private @Nullable ServerInstance instance;

    private State state = State.EXITED;
    private boolean callInProgress;
    private long startMillis;

    /** Set once the instance has been asked to stop, which cannot be undone. */
    private @Nullable Long killMillis;

    private long nextCallMillis;
    private long backoffMillis = MIN_BACKOFF_MILLIS;
    private String lastError = "";

    HostedServer(EventLoop loop, ServerDriver driver, String groupName, String serverName, Runnable changeListener) {
        this.loop = loop;
        this.driver = driver;
        this.groupName = groupName;
        this.serverName = serverName;
        this.changeListener = changeListener;
        startMillis = loop.getMonotonicMillis();
        nextCallMillis = startMillis;
    }

    void adoptInstance(ServerInstance adoptedInstance) {
        instance = adoptedInstance;
        state = State.RUNNING;
        LOG.info("group={} server={}: adopted at epoch={}", groupName, serverName, adoptedInstance.epoch());
    }

    void setTarget(Target nextTarget) {
        if (!nextTarget.equals(target)) {
            target = nextTarget;
            targetSinceMillis = loop.getMonotonicMillis();
        }
    }

    boolean hasInstance() {
        return instance != null;
    }

    boolean isStoppedOnRequest() {
        return instance == null && target instanceof Target.Stop;
    }

    /** Returns whether the next boot-order stage may begin. A server in backoff does not hold it up. */
    boolean isSettled() {
        if (instance == null || target instanceof Target.Observe) {
            return true;
        }
        long timeoutMillis = driver.getStopGrace(instance.driverName()).toMillis() + DRIVER_TIMEOUT_MILLIS;
        return (state == State.RUNNING && !mustStop(instance))
                || loop.getMonotonicMillis() - targetSinceMillis >= timeoutMillis;
    }

    void reconcileState() {
        if (callInProgress) {
            return;
        }
        boolean callDue = loop.getMonotonicMillis() >= nextCallMillis;
        if (instance == null) {
            if (callDue && target instanceof Target.Run run) {
                startInstance(run);
            }
        } else if (killMillis == null && mustStop(instance)) {
            requestStop(instance);
        } else if (callDue) {
            pollInstance(instance);
        }
    }

    private boolean mustStop(ServerInstance current) {
        return killMillis != null || state == State.EXITING || isObsolete(current);
    }

    private boolean isObsolete(ServerInstance current) {
        return target instanceof Target.Stop || (target instanceof Target.Run run && current.epoch() < run.epoch());
    }

    private void startInstance(Target.Run run) {
        var newInstance = new ServerInstance(
                new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong()),
                groupName,
                serverName,
                Objects.requireNonNull(run.server().driver(), "a managed server has a driver"),
                run.epoch(),
                run.version());
        instance = newInstance;
        startMillis = loop.getMonotonicMillis();
        runDriverCall(
                () -> {
                    driver.startInstance(newInstance, run.server());
                    return State.RUNNING;
                },
                result -> {
                    result.ifPresent(_ ->
                            LOG.info("group={} server={}: started at epoch={}", groupName, serverName, run.epoch()));
                    recordState(newInstance, result.orElse(State.EXITED));
                });
    }

    private void requestStop(ServerInstance current) {
        killMillis = loop.getMonotonicMillis()
                + driver.getStopGrace(current.driverName()).toMillis();
        runDriverCall(
                () -> {
                    driver.requestStop(current);
                    return driver.inspectInstance(current);
                },
                result -> recordState(current, result.orElse(state)));
    }

    private void pollInstance(ServerInstance current) {
        boolean graceEnded = killMillis != null && loop.getMonotonicMillis() >= killMillis;
        runDriverCall(
                () -> {
                    if (graceEnded) {
                        driver.killInstance(current);
                    }
                    return driver.inspectInstance(current);
                },
                result -> recordState(current, result.orElse(state)));
    }

    private void recordState(ServerInstance current, State observedState) {
        long nowMillis = loop.getMonotonicMillis();
        boolean wasStarted = state != State.EXITED;
        state = observedState;
        if (observedState != State.EXITED) {
            nextCallMillis = nowMillis + (killMillis == null ? RUNNING_POLL_MILLIS : STOPPING_POLL_MILLIS);
            return;
        }
        instance = null;
        killMillis = null;
        if (isObsolete(current) || nowMillis - startMillis >= MAX_BACKOFF_MILLIS) {
            backoffMillis = MIN_BACKOFF_MILLIS;
        }
        if (isObsolete(current)) {
            LOG.info("group={} server={}: stopped", groupName, serverName);
            nextCallMillis = nowMillis;
            return;
        }
        if (wasStarted && backoffMillis < MAX_BACKOFF_MILLIS) {
            LOG.warn("group={} server={}: exited; backoffMillis={}", groupName, serverName, backoffMillis);
        }
        nextCallMillis = nowMillis + backoffMillis;
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    }

    /** Runs {@code call} off the loop. {@code callback} receives an empty result if it failed. */
    private void runDriverCall(DriverCall call, Consumer<Optional<State>> callback) {
        callInProgress = true;
        loop.runInBackground(() -> captureResult(call), result -> {
            callInProgress = false;
            if (result.state() == null && !result.error().equals(lastError)) {
                lastError = result.error();
                LOG.warn("group={} server={}: {}", groupName, serverName, lastError);
            }
            callback.accept(Optional.ofNullable(result.state()));
            changeListener.run();
        });
    }

    private static CallResult captureResult(DriverCall call) {
        try {
            return new CallResult(call.callDriver(), "");
        } catch (IOException | RuntimeException exception) {
            // A server's definition or driver must never halt the node that stores other groups' data.
            return new CallResult(null, exception.toString());
        }
    }
}
