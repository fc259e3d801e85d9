package dev.custody.group.command;

import dev.custody.group.primary.Hooks;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.state.AuditedChange;
import dev.custody.group.state.GroupCommand;
import dev.custody.model.AuditEvent;
import dev.custody.model.RecoveryTimeline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an activation's pending hooks, each until its success is logged. A new primary repeats those that are still pending. */
final class HookRunner {
    private static final Logger LOG = LoggerFactory.getLogger(HookRunner.class);
    private static final long MIN_BACKOFF_MILLIS = 1_000;
    private static final long MAX_BACKOFF_MILLIS = 300_000;

    private final PrimaryContext context;
    private final Hooks hooks;
    private final ServerControl servers;
    private final Map<String, CompletableFuture<Optional<String>>> runs = new TreeMap<>();
    private final Map<String, Backoff> backoffs = new HashMap<>();

    /** The hooks that were pending when this primary began. A paused earlier primary's run may last for another timeout. */
    private final List<String> inheritedHookNames;

    private final long startMillis;

    /** {@code durationMillis} is 0 for the wait that follows a success. */
    private record Backoff(long durationMillis, long endMillis) {}

    HookRunner(PrimaryContext context, Hooks hooks, ServerControl servers) {
        this.context = context;
        this.hooks = hooks;
        this.servers = servers;
        RecoveryTimeline timeline = context.getCommitted().findActiveTimeline();
        inheritedHookNames = timeline == null ? List.of() : timeline.startup().pendingHooks();
        startMillis = context.getLoop().getMonotonicMillis();
    }

    /** {@code timeline} is the proposed one. A hook runs only once the readiness has committed. */
    void advance(RecoveryTimeline timeline) {
        RecoveryTimeline committed = context.getCommitted().findActiveTimeline();
        if (committed == null
                || !committed.requestId().equals(timeline.requestId())
                || committed.startup().readyMillis() == null
                || !context.getLog().holdsLease()) {
            return;
        }
        runs.values().removeIf(CompletableFuture::isCancelled);
        for (String hookName : timeline.startup().pendingHooks()) {
            Backoff backoff = backoffs.get(hookName);
            if (!runs.containsKey(hookName)
                    && committed.startup().pendingHooks().contains(hookName)
                    && (backoff == null || context.getLoop().getMonotonicMillis() >= backoff.endMillis())) {
                startHook(hookName, timeline);
            }
        }
    }

    /** A hook that runs late would direct clients to a region that has given the group up. */
    void cancelRuns() {
        runs.values().forEach(run -> run.cancel(false));
        runs.clear();
        backoffs.clear();
    }

    private void startHook(String hookName, RecoveryTimeline timeline) {
        long epoch = context.getProposedEpoch();
        long overlapEndMillis = startMillis + hooks.getHookTimeout(hookName).toMillis();
        boolean mayBeOverwritten =
                inheritedHookNames.contains(hookName) && context.getLoop().getMonotonicMillis() < overlapEndMillis;
        var run = hooks.runHook(
                hookName,
                new Hooks.Event(context.getGroupName(), epoch, timeline.requestId(), servers.mapHosts()),
                this::confirmLease);
        runs.put(hookName, run);
        run.thenAccept(failure -> context.getLoop().execute(() -> {
            RecoveryTimeline current = context.getProposed().findActiveTimeline();
            if (runs.remove(hookName, run) && current != null && context.getProposedEpoch() == epoch) {
                if (failure.isPresent()) {
                    recordFailure(current, hookName, failure.get());
                } else if (mayBeOverwritten) {
                    backoffs.put(hookName, new Backoff(0, overlapEndMillis));
                } else {
                    logResult(
                            current.withStartup(current.startup().withoutHook(hookName)),
                            "hook " + hookName + " succeeded",
                            AuditEvent.DONE);
                }
            }
        }));
    }

    /** A run can wait in its node's queue until another primary has published newer hosts. Call it on any thread. */
    private CompletableFuture<Boolean> confirmLease() {
        var confirmation = new CompletableFuture<Boolean>();
        context.getLoop().execute(() -> confirmation.complete(context.getLog().holdsLease()));
        return confirmation;
    }

    /** Only a primary's first failure is logged in the group. */
    private void recordFailure(RecoveryTimeline timeline, String hookName, String cause) {
        long previousMillis = backoffs.getOrDefault(hookName, new Backoff(0, 0)).durationMillis();
        long durationMillis = Math.clamp(2 * previousMillis, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
        backoffs.put(hookName, new Backoff(durationMillis, context.getLoop().getMonotonicMillis() + durationMillis));
        LOG.warn("group={} hook={}: {}; backoffMillis={}", context.getGroupName(), hookName, cause, durationMillis);
        if (previousMillis == 0) {
            String note = "hook %s failed: %s".formatted(hookName, cause);
            logResult(timeline.withStartup(timeline.startup().withNote(note)), note, "failed");
        }
    }

    private void logResult(RecoveryTimeline timeline, String detail, String outcome) {
        context.propose(new GroupCommand.RecordTimeline(
                timeline,
                new AuditedChange(
                        "run_hook",
                        context.getLoop().getWallClockMillis(),
                        AuditEvent.AUTOMATIC_ACTOR,
                        timeline.requestId(),
                        detail,
                        outcome)));
    }
}
