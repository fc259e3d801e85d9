package dev.custody.servers;

import static dev.custody.model.ServerCondition.State.CRASHED;
import static dev.custody.model.ServerCondition.State.FAILED;
import static dev.custody.model.ServerCondition.State.PAUSED;
import static dev.custody.model.ServerCondition.State.PENDING;
import static dev.custody.model.ServerCondition.State.STOPPED;
import static dev.custody.model.ServerCondition.State.WAITING;

import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerSpec;
import dev.custody.runtime.EventLoop;
import dev.custody.servers.ServerDriver.State;
import dev.custody.servers.ServerMessage.Assignment;
import dev.custody.servers.ServerMessage.MigrationOrder;
import dev.custody.servers.ServerMessage.MigrationReport;
import dev.custody.servers.ServerMessage.ServerDirective;
import dev.custody.servers.ServerMessage.StartRequest;
import dev.custody.servers.ServerMessage.StopOrder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves one server toward its target, with at most one driver call in progress and at most one instance. */
final class HostedServer {
    private static final Logger LOG = LoggerFactory.getLogger(HostedServer.class);
    private static final long RUNNING_POLL_MILLIS = 1000;
    private static final long STOPPING_POLL_MILLIS = 50;

    /** Defers the call to the next tick or directive, because the guest may be paused until then. */
    private static final long MIGRATION_POLL_MILLIS = 1;

    private static final long MIN_BACKOFF_MILLIS = 500;
    private static final long MAX_BACKOFF_MILLIS = 60_000;

    /** A program that rejects its arguments exits soon after its process exists, so a start counts only after this time. */
    private static final long START_CONFIRMATION_MILLIS = 2000;

    /** QEMU's monitor does not answer until its disks are attached, which can take this long. */
    private static final long FIRST_INSPECTION_TIMEOUT_MILLIS = 60_000;

    /** A source waits for its target's start, and for its own thaw. */
    private static final long MIGRATION_START_TIMEOUT_MILLIS = 2 * FIRST_INSPECTION_TIMEOUT_MILLIS;

    /** A source's monitor does not answer while its last disk requests are pending, as during a change of the primary. */
    private static final long SOURCE_SILENCE_TIMEOUT_MILLIS = 60_000;

    /** A server whose inspections have failed for this long no longer counts as running. */
    private static final long INSPECTION_TIMEOUT_MILLIS = 10_000;

    /** The time allowed, beyond the stop grace, for a kill or a start to take effect. */
    static final long DRIVER_TIMEOUT_MILLIS = 3000;

    /** The state that the newest directive asks for. */
    sealed interface Target {
        record Run(ServerSpec server, long epoch, DirectiveVersion version) implements Target {}

        record Observe() implements Target {}

        record Stop() implements Target {}
    }

    private interface DriverCall<T> {
        T callDriver() throws IOException;
    }

    /** {@code value} is null exactly if the call failed. */
    private record CallResult<T>(@Nullable T value, String error, boolean isTimeout) {}

    private record Condition(ServerCondition.State state, String message) {}

    private static final Condition CRASH = new Condition(CRASHED, "it exited; see its log on the host");

    private final EventLoop loop;
    private final ServerDriver driver;
    private final HostCommands commands;
    private final String groupName;
    private final String serverName;
    private final Runnable changeListener;
    private final List<CompletableFuture<?>> thawSignals = new ArrayList<>();

    private Target target = new Target.Observe();
    private long targetSinceMillis;

    private @Nullable ServerSpec definition;
    private Map<String, UUID> diskOwners = Map.of();
    private @Nullable UUID grantedInstanceId;

    /** The ID of the next instance, while that waits for its grant. */
    private @Nullable UUID nextInstanceId;

    /** Why the last instance ended or did not start. It stays until a later start is confirmed. */
    private @Nullable Condition failure;

    /** Set from before the start call until the driver reports the exit. */
    private @Nullable ServerInstance instance;

    /** The instance has lost a disk or was told to stop, so its exit is no crash. */
    private boolean isSuperseded;

    private boolean isStartConfirmed;

    /** An adopted instance counts as running at once, unless its first inspection fails. */
    private boolean isAdoptionUnverified;

    private State state = State.EXITED;
    private boolean callInProgress;
    private long startMillis;

    /** Set once the instance has been asked to stop, which cannot be undone. */
    private @Nullable Long killMillis;

    private boolean isStopSignalled;

    /** A driver call that returned after the end of the stop grace has not found the instance exited. */
    private boolean isOverdue;

    private boolean isKillOrdered;
    private long nextCallMillis;
    private long backoffMillis = MIN_BACKOFF_MILLIS;
    private String lastError = "";
    private boolean hasLastCallTimedOut;

    /** While it is set, the instance is neither stopped nor replaced. */
    private @Nullable HostedMigration migration;

    private long migrationStartMillis;

    /** Since when every driver call has failed; null if the last one succeeded. */
    private @Nullable Long firstFailureMillis;

    /** The end of the {@code ready_timeout} of the first start that has not become ready. The restarts after it share it. */
    private @Nullable Long readinessDeadlineMillis;

    private @Nullable ServerDirective directive;

    /** Null without an instance, or if its driver has no {@code ready_command}. */
    private @Nullable ReadinessProbe probe;

    HostedServer(
            EventLoop loop,
            ServerDriver driver,
            HostCommands commands,
            String groupName,
            String serverName,
            Runnable changeListener) {
        this.loop = loop;
        this.driver = driver;
        this.commands = commands;
        this.groupName = groupName;
        this.serverName = serverName;
        this.changeListener = changeListener;
        startMillis = loop.getMonotonicMillis();
        nextCallMillis = startMillis;
    }

    void adoptInstance(ServerInstance adoptedInstance) {
        instance = adoptedInstance;
        probe = createProbe(adoptedInstance);
        isStartConfirmed = true;
        isAdoptionUnverified = true;
        state = State.RUNNING;
        Long migrationIndex = driver.findAdoptedMigration(adoptedInstance);
        if (migrationIndex != null) {
            migration = HostedMigration.createPending(migrationIndex).withError("the node has restarted");
        }
        if (driver.wasStopRequested(adoptedInstance)) {
            // Release 0.3.0 recorded a stop only on its host.
            isSuperseded = true;
            targetSinceMillis = loop.getMonotonicMillis();
        }
        LOG.info("group={} server={}: adopted at epoch={}", groupName, serverName, adoptedInstance.epoch());
    }

    /** After a restart of this node, a stop resumes with a full stop grace, because the server could not flush meanwhile. */
    void applyStopOrders(Map<UUID, StopOrder> orders) {
        if (nextInstanceId != null && orders.containsKey(nextInstanceId)) {
            nextInstanceId = null;
        }
        StopOrder order = instance == null ? null : orders.get(instance.instanceId());
        if (instance == null || order == null) {
            return;
        }
        long nowMillis = loop.getMonotonicMillis();
        if (!isSuperseded) {
            isSuperseded = true;
            targetSinceMillis = nowMillis;
        }
        if (order.kills() && !isKillOrdered) {
            isKillOrdered = true;
            killMillis = nowMillis;
            nextCallMillis = nowMillis;
            // The wait for the order does not count toward the driver's timeout.
            targetSinceMillis =
                    nowMillis - driver.getStopGrace(instance.driverName()).toMillis();
        }
    }

    void updateMigration(ServerDirective nextDirective) {
        directive = nextDirective;
    }

    @Nullable
    MigrationReport findMigrationReport() {
        return migration == null ? null : migration.createReport();
    }

    void setTarget(Target nextTarget) {
        if (!nextTarget.equals(target)) {
            target = nextTarget;
            targetSinceMillis = loop.getMonotonicMillis();
        }
    }

    /** A changed definition ends the backoff, and an instance that has lost a disk must stop. */
    void updateAssignment(Assignment assignment) {
        diskOwners = assignment.diskOwners();
        grantedInstanceId = assignment.grantedInstanceId();
        if (!assignment.server().equals(definition)) {
            definition = assignment.server();
            failure = null;
            backoffMillis = MIN_BACKOFF_MILLIS;
            nextCallMillis = loop.getMonotonicMillis();
        }
        if (instance == null || isSuperseded) {
            return;
        }

        List<String> diskNames = instance.diskNames();
        if (!assignment.server().listDiskNames().containsAll(diskNames) || !isOwner(instance.instanceId(), diskNames)) {
            isSuperseded = true;
            targetSinceMillis = loop.getMonotonicMillis();
        }
    }

    @Nullable
    StartRequest findStartRequest() {
        return nextInstanceId == null ? null : new StartRequest(serverName, nextInstanceId);
    }

    /** Returns null if the server is confirmed as running. */
    @Nullable
    ServerCondition findCondition(String host) {
        if (migration != null && migration.step() == HostedMigration.Step.TRANSFERRED) {
            return new ServerCondition(serverName, host, PENDING, "paused until its migration ends");
        }
        Condition condition = instance == null ? describeAbsence() : findInstanceCondition(instance);
        return condition == null ? null : new ServerCondition(serverName, host, condition.state(), condition.message());
    }

    /** A stop would end a freeze early, and a migration would leave its thaw on the wrong host. */
    @Nullable
    ServerInstance findFreezableInstance() {
        return instance == null || migration != null || mustStop(instance) ? null : instance;
    }

    void recordFreeze(CompletableFuture<?> thawSignal) {
        thawSignals.removeIf(CompletableFuture::isDone);
        thawSignals.add(thawSignal);
    }

    private boolean isFrozen() {
        return !thawSignals.stream().allMatch(CompletableFuture::isDone);
    }

    /** Returns how the instance differs from the server's next start, or null. */
    @Nullable
    String findRestartReason() {
        return instance == null || definition == null
                ? null
                : instance.findDifference(definition, driver.findDriverDigest(instance.driverName()));
    }

    @Nullable
    Integer findBootOrder() {
        return instance == null || definition == null ? null : definition.bootOrder();
    }

    boolean hasInstance() {
        return instance != null;
    }

    /** Returns null unless the instance waits for the order to kill it. */
    @Nullable
    UUID findOverdueInstanceId() {
        return instance != null && isOverdue && !isKillOrdered ? instance.instanceId() : null;
    }

    boolean isStoppedOnRequest() {
        return instance == null && migration == null && target instanceof Target.Stop;
    }

    /** Returns whether the next boot-order stage may begin. A server in backoff holds it up only within its {@code ready_timeout}. */
    boolean isIdle() {
        if (instance == null) {
            return nextInstanceId == null
                    && !(target instanceof Target.Run
                            && CRASH.equals(failure)
                            && readinessDeadlineMillis != null
                            && loop.getMonotonicMillis() < readinessDeadlineMillis);
        }
        return target instanceof Target.Observe
                || ((state != State.EXITED && !mustStop(instance)) ? !awaitsProbe() : hasTimedOut(instance));
    }

    boolean isStopping() {
        return instance != null && isObsolete(instance) && !hasTimedOut(instance);
    }

    void reconcileState() {
        advanceProbe();
        if (callInProgress) {
            return;
        }
        boolean callDue = loop.getMonotonicMillis() >= nextCallMillis;
        if (migration == null && directive != null && joinMigration(directive)) {
            return;
        }
        if (migration != null) {
            if (directive != null) {
                advanceMigration(migration, directive, callDue);
            }
        } else if (instance == null) {
            if (callDue && target instanceof Target.Run run) {
                startIfOwner(run);
            } else {
                nextInstanceId = null;
            }
        } else if (killMillis == null && mustStop(instance)) {
            // The primary knows of a stop that it has ordered, and relies on the freeze during any other.
            if (isObsolete(instance) || !isFrozen()) {
                requestStop(instance);
            }
        } else if (callDue) {
            pollInstance(instance);
        }
    }

    private @Nullable ReadinessProbe createProbe(ServerInstance newInstance) {
        Duration timeout = commands.findReadyTimeout(newInstance.driverName());
        if (timeout != null && readinessDeadlineMillis == null) {
            readinessDeadlineMillis = loop.getMonotonicMillis() + timeout.toMillis();
        }
        return timeout == null
                ? null
                : new ReadinessProbe(loop, commands, newInstance, timeout, () -> {
                    isStartConfirmed = true;
                    failure = null;
                    readinessDeadlineMillis = null;
                    changeListener.run();
                });
    }

    private boolean awaitsProbe() {
        return probe != null && probe.isWaiting() && migration == null;
    }

    private void advanceProbe() {
        if (probe == null || instance == null || directive == null) {
            return;
        }
        if (state != State.RUNNING || migration != null || mustStop(instance)) {
            probe.cancelRun();
            return;
        }
        for (Assignment assignment : directive.assignments()) {
            if (assignment.server().name().equals(serverName)) {
                probe.runIfDue(instance.applyParameters(assignment.server()));
            }
        }
    }

    /** Returns whether this host is the source or the target of a pending migration. */
    private boolean joinMigration(ServerDirective current) {
        MigrationOrder order = current.migrations().get(serverName);
        if (order == null || order.phase() != Phase.PENDING) {
            return false;
        }
        ServerSpec incomingServer = order.incomingServer();
        if (instance != null && instance.instanceId().equals(order.sourceInstanceId())) {
            var pending = HostedMigration.createPending(order.logIndex());
            String obstacle = mustStop(instance) ? "the server is stopping" : findRestartReason();
            migration = obstacle == null ? pending : pending.withError(obstacle);
        } else if (instance == null && incomingServer != null) {
            migration = HostedMigration.createPending(order.logIndex());
            startInstance(order.targetInstanceId(), new Target.Run(incomingServer, current.epoch(), current.version()));
        } else {
            return false;
        }
        migrationStartMillis = loop.getMonotonicMillis();
        nextCallMillis = migrationStartMillis;
        return true;
    }

    private void advanceMigration(HostedMigration progress, ServerDirective latest, boolean isCallDue) {
        MigrationOrder order = latest.migrations().get(serverName);
        ServerInstance current = instance;
        if (progress.hasEnded(order, latest.ownersLogIndex())) {
            if (current == null) {
                migration = null;
            } else if (isCallDue) {
                finishMigration(progress, current, latest);
            }
        } else if (current == null) {
            migration = progress.withError(lastError);
        } else if (progress.endpoint() == null
                && order != null
                && order.incomingServer() != null
                && progress.step() == HostedMigration.Step.TRANSFERRING
                && loop.getMonotonicMillis() - startMillis >= FIRST_INSPECTION_TIMEOUT_MILLIS) {
            migration = progress.withError("the new machine's monitor does not answer");
        } else if (progress.endpoint() == null
                && progress.step() == HostedMigration.Step.TRANSFERRING
                && loop.getMonotonicMillis() - migrationStartMillis >= MIGRATION_START_TIMEOUT_MILLIS) {
            migration = progress.withError("the server's freeze has not ended; see its freeze-log");
        } else if (isCallDue && order != null && progress.step() != HostedMigration.Step.FAILED && !isFrozen()) {
            // A target that exits after the transfer must end the migration while the source can still resume.
            runDriverCall(() -> progress.advanceTransfer(driver, current, order), result -> {
                migration = result.orElseGet(
                        () -> mayBeDrainingDisks(progress, current, order) ? progress : progress.withError(lastError));
                nextCallMillis = loop.getMonotonicMillis() + MIGRATION_POLL_MILLIS;
            });
        }
    }

    private boolean mayBeDrainingDisks(HostedMigration progress, ServerInstance current, MigrationOrder order) {
        return hasLastCallTimedOut
                && progress.endpoint() != null
                && current.instanceId().equals(order.sourceInstanceId())
                && firstFailureMillis != null
                && loop.getMonotonicMillis() - firstFailureMillis < SOURCE_SILENCE_TIMEOUT_MILLIS;
    }

    /**
     * A rename, a removal or a restart of the server can replace the order. The machine that owns the disks then resumes, so that it
     * can flush. A new epoch leaves no owner.
     */
    private void finishMigration(HostedMigration progress, ServerInstance current, ServerDirective latest) {
        MigrationOrder order = latest.migrations().get(serverName);
        boolean isOwner = latest.ownerInstanceIds().contains(current.instanceId())
                || (order != null && order.getOwnerInstanceId().equals(current.instanceId()));
        runDriverCall(() -> progress.applyOutcome(driver, current, isOwner), result -> {
            nextCallMillis = loop.getMonotonicMillis() + MIGRATION_POLL_MILLIS;
            HostedMigration.Step step = result.orElse(progress).step();
            if (step == HostedMigration.Step.RESUMED) {
                migration = null;
                recordResumption(current);
            } else if (step == HostedMigration.Step.EXITED) {
                migration = null;
                isSuperseded |= !isOwner;
                recordState(current, State.EXITED);
            }
        });
    }

    /** A target may have exited since its last report, so only the next inspection confirms it. No probe ran during the migration. */
    private void recordResumption(ServerInstance current) {
        nextCallMillis = loop.getMonotonicMillis();
        startMillis = Math.min(startMillis, nextCallMillis - START_CONFIRMATION_MILLIS);
        if (probe == null || !probe.isReady()) {
            readinessDeadlineMillis = null;
            probe = createProbe(current);
        }
    }

    private Condition describeAbsence() {
        if (failure != null) {
            return failure;
        }
        return target instanceof Target.Run
                ? new Condition(PENDING, "waiting until earlier instances have stopped or are fenced")
                : new Condition(STOPPED, "not started while the peer region holds newer custody");
    }

    private @Nullable Condition findInstanceCondition(ServerInstance current) {
        if (state == State.EXITING && !isObsolete(current)) {
            return CRASH;
        }
        if (state == State.EXITED || mustStop(current)) {
            String step = state == State.EXITED ? "starting" : "stopping the previous instance";
            return hasTimedOut(current)
                    ? new Condition(FAILED, "timed out " + step)
                    : Objects.requireNonNullElse(failure, new Condition(PENDING, step));
        }
        if (isStartConfirmed
                && firstFailureMillis != null
                && loop.getMonotonicMillis() - firstFailureMillis >= INSPECTION_TIMEOUT_MILLIS) {
            return new Condition(PAUSED, "it cannot be inspected: " + lastError);
        }
        return switch (state) {
            case PAUSED -> new Condition(PAUSED, "suspended on its host, and not by Custody");
            case OUT_OF_SPACE -> new Condition(PAUSED, "a write found no space; it resumes when space returns");
            default -> findStartCondition();
        };
    }

    private @Nullable Condition findStartCondition() {
        String probeFailure = probe == null ? null : probe.findFailure();
        if (probeFailure != null) {
            return new Condition(FAILED, probeFailure);
        }
        if (awaitsProbe()) {
            return Objects.requireNonNullElse(
                    failure, new Condition(WAITING, "its ready_command has not succeeded yet"));
        }
        return isStartConfirmed ? null : Objects.requireNonNullElse(failure, new Condition(PENDING, "starting"));
    }

    private boolean hasTimedOut(ServerInstance current) {
        long timeoutMillis = driver.getStopGrace(current.driverName()).toMillis() + DRIVER_TIMEOUT_MILLIS;
        return findOverdueInstanceId() == null && loop.getMonotonicMillis() - targetSinceMillis >= timeoutMillis;
    }

    private boolean isOwner(UUID instanceId, List<String> diskNames) {
        return diskNames.stream().allMatch(diskName -> Objects.equals(diskOwners.get(diskName), instanceId));
    }

    private boolean mustStop(ServerInstance current) {
        return killMillis != null || state == State.EXITING || isObsolete(current);
    }

    private boolean isObsolete(ServerInstance current) {
        return isSuperseded
                || target instanceof Target.Stop
                || (target instanceof Target.Run run && current.epoch() < run.epoch());
    }

    private void startIfOwner(Target.Run run) {
        if (nextInstanceId == null) {
            nextInstanceId =
                    new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong());
        }
        if (nextInstanceId.equals(grantedInstanceId)
                && isOwner(nextInstanceId, run.server().listDiskNames())) {
            startInstance(nextInstanceId, run);
            nextInstanceId = null;
        }
    }

    private void startInstance(UUID instanceId, Target.Run run) {
        String driverName = Objects.requireNonNull(run.server().driver(), "a managed server has a driver");
        var newInstance = new ServerInstance(
                instanceId,
                groupName,
                serverName,
                driverName,
                run.epoch(),
                run.version(),
                run.server().listDiskNames(),
                new ServerInstance.Definition(run.server().parameters(), driver.findDriverDigest(driverName)));
        instance = newInstance;
        probe = migration == null ? createProbe(newInstance) : null;
        isSuperseded = false;
        isStartConfirmed = false;
        startMillis = loop.getMonotonicMillis();
        targetSinceMillis = startMillis;
        HostedMigration incoming = migration;
        runDriverCall(
                () -> {
                    if (incoming == null) {
                        driver.startInstance(newInstance, run.server());
                    } else {
                        driver.startIncomingInstance(newInstance, run.server(), incoming.logIndex());
                    }
                    return State.RUNNING;
                },
                result -> {
                    result.ifPresent(_ ->
                            LOG.info("group={} server={}: started at epoch={}", groupName, serverName, run.epoch()));
                    recordState(newInstance, result.orElse(State.EXITED));
                });
    }

    private void requestStop(ServerInstance current) {
        // A frozen server cannot flush.
        thawSignals.forEach(signal -> signal.complete(null));
        isSuperseded = isObsolete(current);
        killMillis = loop.getMonotonicMillis()
                + driver.getStopGrace(current.driverName()).toMillis();
        isStopSignalled = false;
        sendStopSignal(current);
    }

    private void sendStopSignal(ServerInstance current) {
        long callStartMillis = loop.getMonotonicMillis();
        runDriverCall(
                () -> {
                    driver.requestStop(current);
                    return State.EXITING;
                },
                result -> {
                    isStopSignalled = result.isPresent();
                    if (isStopSignalled && killMillis != null) {
                        // A slow driver call must not shorten the stop grace.
                        long callDurationMillis = loop.getMonotonicMillis() - callStartMillis;
                        killMillis += callDurationMillis;
                        targetSinceMillis += callDurationMillis;
                    }
                    isOverdue = hasGraceEnded();
                    nextCallMillis = loop.getMonotonicMillis() + (isStopSignalled ? 0 : STOPPING_POLL_MILLIS);
                });
    }

    private boolean hasGraceEnded() {
        return killMillis != null && loop.getMonotonicMillis() >= killMillis;
    }

    private void pollInstance(ServerInstance current) {
        if (killMillis != null && !hasGraceEnded() && !isStopSignalled) {
            sendStopSignal(current);
            return;
        }
        boolean kills = isKillOrdered;
        runDriverCall(
                () -> {
                    if (kills) {
                        driver.killInstance(current);
                    }
                    return driver.inspectInstance(current);
                },
                result -> {
                    isOverdue = hasGraceEnded();
                    updateStartConfirmation(result.orElse(null));
                    recordState(current, result.orElse(state));
                });
    }

    /** {@code inspectedState} is null if the inspection failed. */
    private void updateStartConfirmation(@Nullable State inspectedState) {
        if (isAdoptionUnverified && inspectedState == null) {
            isStartConfirmed = false;
        }
        isAdoptionUnverified = false;
        long runMillis = loop.getMonotonicMillis() - startMillis;
        if (inspectedState == State.RUNNING && runMillis >= START_CONFIRMATION_MILLIS) {
            isStartConfirmed = true;
            failure = null;
        } else if (inspectedState == null && !isStartConfirmed && runMillis >= FIRST_INSPECTION_TIMEOUT_MILLIS) {
            failure = new Condition(FAILED, lastError);
        }
    }

    private void recordState(ServerInstance current, State observedState) {
        long nowMillis = loop.getMonotonicMillis();
        boolean wasStarted = state != State.EXITED;
        state = observedState;
        if (observedState != State.EXITED) {
            nextCallMillis = nowMillis + (killMillis == null ? RUNNING_POLL_MILLIS : STOPPING_POLL_MILLIS);
            return;
        }
        if (probe != null) {
            probe.cancelRun();
            probe = null;
        }
        instance = null;
        killMillis = null;
        isOverdue = false;
        isKillOrdered = false;
        if (isObsolete(current) || nowMillis - startMillis >= MAX_BACKOFF_MILLIS) {
            backoffMillis = MIN_BACKOFF_MILLIS;
        }
        if (isObsolete(current)) {
            LOG.info("group={} server={}: stopped", groupName, serverName);
            readinessDeadlineMillis = null;
            nextCallMillis = nowMillis;
            return;
        }
        failure = wasStarted ? CRASH : new Condition(FAILED, lastError);
        if (wasStarted && backoffMillis < MAX_BACKOFF_MILLIS) {
            LOG.warn("group={} server={}: exited; backoffMillis={}", groupName, serverName, backoffMillis);
        }
        nextCallMillis = nowMillis + backoffMillis;
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    }

    /** Runs {@code call} off the loop. {@code callback} receives an empty result if it failed. */
    private <T> void runDriverCall(DriverCall<T> call, Consumer<Optional<T>> callback) {
        callInProgress = true;
        loop.runInBackground(() -> captureResult(call), result -> {
            callInProgress = false;
            hasLastCallTimedOut = result.isTimeout();
            firstFailureMillis = result.value() != null
                    ? null
                    : Objects.requireNonNullElse(firstFailureMillis, loop.getMonotonicMillis());
            if (result.value() == null && !result.error().equals(lastError)) {
                lastError = result.error();
                LOG.warn("group={} server={}: {}", groupName, serverName, lastError);
            }
            callback.accept(Optional.ofNullable(result.value()));
            changeListener.run();
        });
    }

    private static <T> CallResult<T> captureResult(DriverCall<T> call) {
        try {
            return new CallResult<>(call.callDriver(), "", false);
        } catch (IOException | RuntimeException exception) {
            // A server's definition or driver must never halt the node that stores other groups' data.
            return new CallResult<>(
                    null,
                    exception instanceof IllegalArgumentException
                            ? String.valueOf(exception.getMessage())
                            : exception.toString(),
                    exception instanceof MonitorTimeoutException);
        }
    }
}
