package dev.custody.group.command;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ReadinessQueries;
import dev.custody.group.rpc.GroupReply.Readiness;
import dev.custody.group.rpc.GroupReply.Readiness.State;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import dev.custody.model.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One primary's wait for the groups in {@code start_after}, during one activation. A failure or a timeout only marks it as
 * blocked: it goes on until the dependencies are ready, or until {@link #stop}.
 */
final class DependencyWait {
    /** A failover moves a dependency only after all its dependants, and each may take its full stop grace. */
    private static final Duration PEER_TIMEOUT = Duration.ofMinutes(5);

    private final PrimaryContext context;
    private final ReadinessQueries queries;
    private final List<String> dependencies;
    private final List<String> jobDependencies;
    private final Runnable changeListener;
    private final Set<String> remainingNames;
    private final Set<String> queriedNames = new HashSet<>();

    /** The last answer of each remaining dependency, as {@code WAITING} or {@code FAILED}. */
    private final Map<String, Readiness> answers = new TreeMap<>();

    private final List<String> notes = new ArrayList<>();

    /** The start of the timeouts: when the wait began, or when a dependency was last in a wait with its own timeout. */
    private long progressMillis;

    private boolean isStopped;

    DependencyWait(
            PrimaryContext context,
            ReadinessQueries queries,
            List<String> dependencies,
            List<String> jobDependencies,
            Runnable changeListener) {
        this.context = context;
        this.queries = queries;
        this.dependencies = dependencies;
        this.jobDependencies = jobDependencies;
        this.changeListener = changeListener;
        remainingNames = new TreeSet<>(dependencies);
        progressMillis = context.getLoop().getMonotonicMillis();
        remainingNames.forEach(this::queryGroup);
    }

    List<String> listDependencies() {
        return dependencies;
    }

    boolean isComplete() {
        return remainingNames.isEmpty();
    }

    /** Lists the dependencies that count as ready although they do not run in this region. */
    List<String> listNotes() {
        return notes;
    }

    /** Returns {@code WAITING} or {@code FAILED}, with the chain from this group to the cause. */
    Readiness describeWait() {
        Readiness answer = answers.values().stream()
                .min(Comparator.comparing(candidate -> candidate.state() != State.FAILED))
                .orElse(new Readiness(State.WAITING, List.of(), "waiting for the groups in start_after"));
        return new Readiness(
                answer.state(),
                Stream.concat(Stream.of(context.getGroupName()), answer.groupNames().stream())
                        .toList(),
                answer.cause());
    }

    void stop() {
        isStopped = true;
    }

    private void queryGroup(String groupName) {
        if (queriedNames.add(groupName)) {
            // A report from just before the loss of the peer must not end the wait.
            boolean acceptsPeer = !jobDependencies.contains(groupName) || hasElapsed(PEER_TIMEOUT);
            queries.queryGroup(groupName, new GroupRequest.GetReadiness(acceptsPeer), answer -> {
                queriedNames.remove(groupName);
                if (!isStopped && !context.isStopped()) {
                    recordAnswer(groupName, answer, acceptsPeer);
                }
            });
        }
    }

    /** Only the first remaining dependency and the failed ones are polled, so the load does not grow with the edges. */
    private void recordAnswer(String groupName, Readiness reply, boolean acceptsPeer) {
        Readiness previous = describeWait();
        Readiness answer = evaluateReply(groupName, reply, acceptsPeer);
        if (answer == null) {
            remainingNames.remove(groupName);
            answers.remove(groupName);
            remainingNames.forEach(this::queryGroup);
        } else {
            answers.put(groupName, answer);
            if (answer.state() == State.FAILED
                    || groupName.equals(remainingNames.iterator().next())) {
                queryGroup(groupName);
            }
        }
        if (isComplete() || !previous.equals(describeWait())) {
            changeListener.run();
        }
    }

    /** Returns null if the dependency no longer delays the start. */
    private @Nullable Readiness evaluateReply(String groupName, Readiness reply, boolean acceptsPeer) {
        int cycleIndex = reply.groupNames().indexOf(context.getGroupName());
        if (cycleIndex >= 0) {
            // Concurrent applies, or a restore of an old spec, escape the apply's check.
            return new Readiness(State.FAILED, reply.groupNames().subList(0, cycleIndex), "start_after forms a cycle");
        }
        return switch (reply.state()) {
            case READY -> null;
            case FAILED -> reply;
            case WAITING -> {
                progressMillis = context.getLoop().getMonotonicMillis();
                yield reply;
            }
            case PENDING -> applyTimeout(reply, ServerStartWaiter.START_TIMEOUT);
            case PENDING_IN_PEER -> applyTimeout(reply, PEER_TIMEOUT);
            // A drill that has been stopped looks like one that its job has yet to create.
            case DELETED ->
                Names.isDrillName(groupName)
                        ? applyTimeout(reply, ServerStartWaiter.START_TIMEOUT)
                        : skipDependency(groupName, reply);
            case READY_IN_PEER ->
                acceptsPeer
                        ? skipDependency(groupName, reply)
                        : new Readiness(State.WAITING, reply.groupNames(), reply.cause());
        };
    }

    private @Nullable Readiness skipDependency(String groupName, Readiness reply) {
        notes.add("started without %s: %s".formatted(groupName, reply.cause()));
        return null;
    }

    private Readiness applyTimeout(Readiness reply, Duration timeout) {
        return hasElapsed(timeout)
                ? new Readiness(
                        State.FAILED,
                        reply.groupNames(),
                        "%s, after %s".formatted(reply.cause(), Units.formatExactDuration(timeout.toMillis())))
                : new Readiness(State.WAITING, reply.groupNames(), reply.cause());
    }

    private boolean hasElapsed(Duration timeout) {
        return context.getLoop().getMonotonicMillis() - progressMillis >= timeout.toMillis();
    }
}
