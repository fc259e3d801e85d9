package dev.custody.control.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.link.Arrivals;
import dev.custody.mirror.link.RateHistory;
import dev.custody.model.ClientEntries;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.model.Reprotection;
import dev.custody.model.RequestRates;
import dev.custody.model.WriteRestriction;
import dev.custody.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * The primaries' side of the job protocol, behind a network that delays, reorders and loses messages. It checks that
 * every command was recorded before it was sent, and that no attempt is sent twice.
 */
final class ModelPrimaries implements GroupClient {
    static final long INITIAL_EPOCH = 3;

    /** The state of one group's primary. */
    static final class Primary {
        final int groupIndex;
        final List<GroupRequest.StandDown> commands = new ArrayList<>();
        long term = 1;
        boolean available = true;
        boolean peerReachable = true;
        UUID peerTakeoverId = new UUID(0, 1);
        int abortedAttempt;
        boolean stoodDown;

        Primary(int groupIndex) {
            this.groupIndex = groupIndex;
        }
    }

    private final Scheduler scheduler;
    private final Supplier<Job> storedJob;
    private final Map<UUID, Primary> primaries = new LinkedHashMap<>();
    private final Set<String> sentAttempts = new HashSet<>();
    Duration maxDelay = Duration.ofMillis(5);
    Duration commandDelay = Duration.ZERO;
    double lossProbability;

    ModelPrimaries(Scheduler scheduler, List<String> groupNames, Supplier<Job> storedJob) {
        this.scheduler = scheduler;
        this.storedJob = storedJob;
        groupNames.forEach(name -> primaries.put(Names.deriveGroupId(name), new Primary(primaries.size())));
    }

    List<Primary> listPrimaries() {
        return List.copyOf(primaries.values());
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R extends GroupReply> CompletableFuture<R> call(UUID groupId, GroupRequest<R> request, Duration timeout) {
        Primary primary = primaries.get(groupId);
        CompletableFuture<R> future = new CompletableFuture<>();
        Runnable delivery = () -> {
            R reply = (R) answerRequest(primary, request);
            sendMessage(primary, Duration.ZERO, () -> future.complete(reply));
        };
        if (request instanceof GroupRequest.StandDown command) {
            checkDispatch(primary, command.attempt());
            sendMessage(primary, commandDelay, delivery);
        } else {
            sendMessage(primary, Duration.ZERO, delivery);
        }
        scheduler.schedule(timeout, () -> future.completeExceptionally(new TimeoutException()));
        return future;
    }

    private void checkDispatch(Primary primary, GroupRequest.Attempt attempt) {
        GroupProgress recorded = storedJob.get().groups().get(primary.groupIndex);
        assertThat(recorded.attempt() > attempt.number()
                        || (recorded.attempt() == attempt.number() && recorded.term() == attempt.term()))
                .as("%s is recorded in %s", attempt, recorded)
                .isTrue();
        assertThat(sentAttempts.add(primary.groupIndex + "/" + attempt.number()))
                .as("%s is sent once", attempt)
                .isTrue();
        assertThat(attempt.expectedEpoch()).isEqualTo(INITIAL_EPOCH);
    }

    private void sendMessage(Primary primary, Duration extraDelay, Runnable delivery) {
        if (primary.available && scheduler.getRandom().nextDouble() >= lossProbability) {
            scheduler.schedule(scheduler.drawDuration(Duration.ZERO, maxDelay).plus(extraDelay), delivery);
        }
    }

    private static GroupReply answerRequest(Primary primary, GroupRequest<?> request) {
        return switch (request) {
            case GroupRequest.GetQuickStatus _ ->
                new GroupReply.Status(
                        "",
                        List.of(),
                        primary.term,
                        null,
                        Map.of(),
                        null,
                        CustodyState.ACTIVE,
                        INITIAL_EPOCH,
                        true,
                        Protection.SPLIT,
                        null,
                        null,
                        null,
                        WriteRestriction.NONE,
                        null,
                        0,
                        0,
                        null,
                        null,
                        0,
                        List.of(),
                        List.of(),
                        ClientEntries.NONE,
                        0,
                        0,
                        false,
                        null,
                        null,
                        1,
                        null,
                        0,
                        0,
                        null,
                        RequestRates.NONE,
                        List.of());
            case GroupRequest.GetResyncProgress _ ->
                new GroupReply.ResyncProgress(
                        true, true, 0, 0, RateHistory.EMPTY, Arrivals.NONE, 1, Reprotection.PROTECTED);
            case GroupRequest.StandDown command -> standDown(primary, command);
            case GroupRequest.AbortAttempt abort -> {
                primary.abortedAttempt = Math.max(primary.abortedAttempt, abort.attemptNumber());
                yield createReply(primary.stoodDown ? Outcome.DONE : Outcome.INTERRUPTED, null, null);
            }
            default -> throw new AssertionError("unexpected " + request);
        };
    }

    private static GroupReply standDown(Primary primary, GroupRequest.StandDown command) {
        primary.commands.add(command);
        if (primary.stoodDown) {
            return createReply(Outcome.DONE, null, primary.peerTakeoverId);
        }
        if (command.attempt().number() <= primary.abortedAttempt
                || command.attempt().term() != primary.term) {
            return createReply(Outcome.INTERRUPTED, null, primary.peerTakeoverId);
        }
        if (!primary.peerReachable) {
            return createReply(Outcome.REFUSED, RefusalReason.PEER_UNREACHABLE, null);
        }
        if (command.expectedPeerTakeoverId() != null
                && !command.expectedPeerTakeoverId().equals(primary.peerTakeoverId)) {
            return createReply(Outcome.REFUSED, RefusalReason.EPOCH_CHANGED, primary.peerTakeoverId);
        }
        primary.stoodDown = true;
        return createReply(Outcome.DONE, null, primary.peerTakeoverId);
    }

    private static GroupReply createReply(Outcome outcome, RefusalReason reason, UUID peerTakeoverId) {
        return new GroupReply.Command(new CommandResult(outcome, reason, "", INITIAL_EPOCH, peerTakeoverId, null));
    }
}
