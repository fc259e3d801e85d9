package dev.custody.group.command;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ReadinessQueries;
import dev.custody.group.rpc.GroupReply.Readiness;
import dev.custody.group.rpc.GroupReply.Readiness.State;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupState;
import dev.custody.model.AbortedFailover;
import dev.custody.model.Names;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.Units;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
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

    /** How often the peer region is asked whether the job has given up moving a dependency. */
    private static final Duration PEER_QUERY_INTERVAL = Duration.ofSeconds(2);

    private final PrimaryContext context;
    private final ReadinessQueries queries;
    private final List<String> dependencies;

    /** Null in a wait that belongs to no job. */
    private final @Nullable RecoveryTimeline timeline;

    private final Runnable changeListener;
    private final Set<String> remainingNames;
    private final Set<String> queriedNames = new HashSet<>();

    /** The last answer of each remaining dependency, as {@code WAITING} or {@code FAILED}. */
    private final Map<String, Readiness> answers = new TreeMap<>();

    private final Map<String, String> notesByDependency = new TreeMap<>();

    /** The dependencies that were ready while another was not. They are asked again before the wait ends. */
    private final Set<String> outdatedNames = new TreeSet<>();

    /** For each dependency of the job that is ready in the peer region, when that was last queried. */
    private final Map<String, Long> peerQueryMillis = new HashMap<>();

    /** The start of the timeouts: when the wait began, or when a dependency was last in a wait with its own timeout. */
    private long progressMillis;

    /** When a dependency was last in the peer region. Its start here cannot have begun earlier. */
    private long lastPeerAnswerMillis = Long.MIN_VALUE;

    private boolean isStopped;

    DependencyWait(
            PrimaryContext context,
            ReadinessQueries queries,
            List<String> dependencies,
            @Nullable RecoveryTimeline timeline,
            Runnable changeListener) {
        this.context = context;
        this.queries = queries;
        this.dependencies = dependencies;
        this.timeline = timeline;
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
        return List.copyOf(notesByDependency.values());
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
            boolean acceptsPeer = timeline == null
                    || !timeline.jobDependencies().contains(groupName)
                    || hasElapsed(progressMillis, PEER_TIMEOUT);
            Long lastQueryMillis = peerQueryMillis.get(groupName);
            boolean queriesPeer =
                    acceptsPeer || (lastQueryMillis != null && hasElapsed(lastQueryMillis, PEER_QUERY_INTERVAL));
            queries.queryGroup(groupName, new GroupRequest.GetReadiness(queriesPeer), answer -> {
                queriedNames.remove(groupName);
                if (!isStopped && !context.isStopped()) {
                    if (queriesPeer || answer.state() != State.READY_IN_PEER) {
                        peerQueryMillis.remove(groupName);
                    }
                    if (answer.state() == State.READY_IN_PEER) {
                        peerQueryMillis.putIfAbsent(groupName, context.getLoop().getMonotonicMillis());
                    }
                    recordAnswer(
                            groupName,
                            answer,
                            acceptsPeer || (queriesPeer && endsJobAttempt(answer.abortedFailover())));
                }
            });
        }
    }

    /** A job moves a dependency after its dependants, so an abort from before this activation belongs to an earlier attempt. */
    private boolean endsJobAttempt(@Nullable AbortedFailover failover) {
        return failover != null
                && timeline != null
                && timeline.activeMillis() != null
                && failover.requestId().equals(timeline.requestId())
                && failover.ageMillis() <= context.getLoop().getWallClockMillis() - timeline.activeMillis();
    }

    /** Only the first remaining dependency and the failed ones are polled, so the load does not grow with the edges. */
    private void recordAnswer(String groupName, Readiness reply, boolean acceptsPeer) {
        Readiness previous = describeWait();
        notesByDependency.remove(groupName);
        Readiness answer = evaluateReply(groupName, reply, acceptsPeer);
        if (answer == null) {
            remainingNames.remove(groupName);
            answers.remove(groupName);
            if (remainingNames.isEmpty()) {
                remainingNames.addAll(outdatedNames);
                outdatedNames.clear();
            }
            remainingNames.forEach(this::queryGroup);
        } else {
            answers.put(groupName, answer);
            dependencies.stream().filter(name -> !remainingNames.contains(name)).forEach(outdatedNames::add);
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
        if (reply.state() == State.PENDING_IN_PEER || reply.state() == State.READY_IN_PEER) {
            lastPeerAnswerMillis = context.getLoop().getMonotonicMillis();
        }
        return switch (reply.state()) {
            case READY -> null;
            case FAILED -> reply;
            case WAITING -> {
                progressMillis = context.getLoop().getMonotonicMillis();
                yield reply;
            }
            case PENDING ->
                applyTimeout(reply, Math.max(progressMillis, lastPeerAnswerMillis), ServerStartWaiter.START_TIMEOUT);
            case PENDING_IN_PEER -> applyTimeout(reply, progressMillis, PEER_TIMEOUT);
            // A drill that has been stopped looks like one that its job has yet to create.
            case DELETED ->
                Names.isDrillName(groupName)
                        ? applyTimeout(reply, progressMillis, ServerStartWaiter.START_TIMEOUT)
                        : mayBeCreatedAgain()
                                ? new Readiness(State.WAITING, reply.groupNames(), reply.cause())
                                : skipDependency(groupName, reply);
            case READY_IN_PEER ->
                acceptsPeer
                        ? skipDependency(groupName, reply)
                        : new Readiness(State.WAITING, reply.groupNames(), reply.cause());
        };
    }

    /** An apply refuses a deleted dependency unless its file creates that again, which may take longer than this group's creation. */
    private boolean mayBeCreatedAgain() {
        GroupState state = context.getProposed();
        return timeline != null
                && state.getCustody().current().requestId().isEmpty()
                && state.getOrigin() == null
                && !hasElapsed(progressMillis, ServerStartWaiter.START_TIMEOUT);
    }

    private @Nullable Readiness skipDependency(String groupName, Readiness reply) {
        notesByDependency.put(groupName, "started without %s: %s".formatted(groupName, reply.cause()));
        return null;
    }

    private Readiness applyTimeout(Readiness reply, long startMillis, Duration timeout) {
        return hasElapsed(startMillis, timeout)
                ? new Readiness(
                        State.FAILED,
                        reply.groupNames(),
                        "%s, after %s".formatted(reply.cause(), Units.formatExactDuration(timeout.toMillis())))
                : new Readiness(State.WAITING, reply.groupNames(), reply.cause());
    }

    private boolean hasElapsed(long startMillis, Duration timeout) {
        return context.getLoop().getMonotonicMillis() - startMillis >= timeout.toMillis();
    }
}
