package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.PeerRecord;
import dev.custody.custody.Refusal;
import dev.custody.custody.RegionCustody;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.peer.PeerContact;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RequestTable;
import dev.custody.mirror.PeerReport;
import dev.custody.model.AuditEvent;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Logs the result of a release, a deletion or a failover, which has acted in this region and is still running. The first two are done once the
 * peer holds the final snapshot, and fail if the mirror cannot deliver that. The mirror keeps trying after a failure.
 */
final class ReleaseCompletion {
    /** Stops the servers and takes the final snapshot. */
    record ReleaseAction(ReleaseCompletion completion, ServerControl servers) implements GroupAction {
        @Override
        public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
            return rules.checkOwnership(expectedEpoch);
        }

        @Override
        public void execute(AttemptRun run) {
            if (!run.attempt().dryRun()) {
                release(run);
                return;
            }
            // A release needs no peer, and learns only afterwards whether the final snapshot arrives.
            // The prediction reads the committed state, so it waits for the entry that records the report.
            completion.mirror.readFreshReport(
                    GroupMirror.PEER_CHECK_TIMEOUT, report -> run.context().publish(() -> finishDryRun(run, report)));
        }

        private void finishDryRun(AttemptRun run, @Nullable PeerReport report) {
            CommandResult failure = completion.predictFailure(report);
            if (failure != null) {
                run.closeAttempt(failure);
            } else if (run.isAllowed()) {
                release(run);
            }
        }

        private void release(AttemptRun run) {
            servers.runAfterStop(run, stop -> {
                String message =
                        "released at epoch " + run.getEpoch() + CommandResults.describeUnstopped(stop.result());
                run.finish(
                        CommandResults.createRunning(message, run.getEpoch()),
                        entry -> new GroupCommand.Release(entry, run.context().generateId()));
            });
        }
    }

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final RegionCustody initialCustody;
    private List<RequestTable.Entry> runningEntries = List.of();
    private long listedRecordCount = -1;
    private long blockedSinceMillis;
    private boolean hasSurvivedAsDeletion;

    ReleaseCompletion(PrimaryContext context, GroupMirror mirror) {
        this.context = context;
        this.mirror = mirror;
        this.initialCustody = context.getCommitted().getCustody();
    }

    void advance() {
        releaseKeptDeletion();
        RequestTable requests = context.getProposed().getRequests();
        if (requests.getRecordCount() != listedRecordCount) {
            listedRecordCount = requests.getRecordCount();
            runningEntries = requests.listRunningReleases();
            blockedSinceMillis = context.getLoop().getMonotonicMillis();
        }
        for (RequestTable.Entry entry : runningEntries) {
            CommandResult result = entry.action() == JobAction.FAILOVER ? findFailoverResult(entry) : findResult(entry);
            if (result != null) {
                context.propose(new GroupCommand.CloseAttempt(
                        entry.withResult(result, context.getLoop().getWallClockMillis())));
            }
        }
    }

    /**
     * A deletion that survives a split is active, by the takeover that the resync needs. The peer can use the name only after a
     * release, which no command could order, because the group is hidden once its flag has cleared. A new primary also releases one whose
     * resync had already ended, as an earlier release left it.
     */
    private void releaseKeptDeletion() {
        GroupState state = context.getProposed();
        RegionCustody custody = state.getCustody();
        // After a further takeover, the flag clears only with the first delta, which takes the peer off the fork.
        hasSurvivedAsDeletion = state.isDeleted()
                && custody.current().isActive()
                && (hasSurvivedAsDeletion
                        || (custody.peer() != null && custody.peer().atFork()));
        if (state.isDeleted()
                && custody.peer() != null
                && (hasSurvivedAsDeletion || custody.equals(initialCustody))
                && custody.current().isActive()
                && !custody.splitBrainRisk()
                && custody.demotion() == null) {
            long epoch = custody.current().epoch();
            String message = "released at epoch %d, because the group is deleted".formatted(epoch);
            var entry = context.createEntry(
                    "automatic/" + context.generateId(),
                    JobAction.RELEASE,
                    1,
                    AuditEvent.AUTOMATIC_ACTOR,
                    CommandResults.createDone(message, epoch));
            context.propose(new GroupCommand.Release(entry, context.generateId()));
        }
    }

    /** Returns null until custody has settled. The running entry holds the time that the servers took to stop, and names those that did not. */
    private @Nullable CommandResult findFailoverResult(RequestTable.Entry running) {
        RegionCustody custody = context.getProposed().getCustody();
        long epoch = custody.current().epoch();
        if (custody.current().isReleased() && !custody.splitBrainRisk()) {
            return null;
        }
        if (custody.current().isStandby() && !custody.atFork()) {
            long handoverMillis = Math.max(0, context.getLoop().getWallClockMillis() - running.timeMillis());
            String message = "active in %s at epoch %d with every write"
                    .formatted(context.getRegions().peerRegion(), epoch);
            return CommandResults.createDone(message + running.result().message(), epoch)
                    .withDowntime(requireNonNull(running.result().downtimeMillis()) + handoverMillis);
        }
        String template = (custody.current().isActive()
                        ? "{local} took custody back"
                        : "{peer} took over without the final snapshot")
                + " before the failover had finished; no data was discarded. Next: custody group show {group}";
        return CommandResult.createFailed(
                null,
                context.getRules().formatMessage(template) + running.result().message(),
                epoch);
    }

    /** Returns null while the final snapshot may still arrive. */
    private @Nullable CommandResult findResult(RequestTable.Entry entry) {
        GroupState state = context.getProposed();
        RegionCustody custody = state.getCustody();
        PeerRecord peer = custody.peer();
        boolean isCurrentRelease =
                custody.current().isReleased() && custody.current().requestId().equals(entry.requestId());
        boolean isDelivered = isCurrentRelease
                ? peer != null
                        && peer.snapshotIds()
                                .contains(
                                        state.getChain().getNewest().snapshot().id())
                : custody.current().isStandby() && !custody.atFork();
        if (isDelivered) {
            return entry.result().withOutcome(Outcome.DONE, null, entry.result().message());
        }
        if (!isCurrentRelease || custody.demotion() != null) {
            return createFailure(
                    entry,
                    "{peer} had not confirmed the final snapshot when custody changed again in {local}. Next: custody group show {group}");
        }
        return isDeliveryBlocked() ? describeBlockedDelivery(entry) : null;
    }

    /** Returns the failure with which a release would end, or null. {@code report} is the peer's fresh answer, or null. */
    private @Nullable CommandResult predictFailure(@Nullable PeerReport report) {
        Protection cause = report == null
                ? Protection.PEER_UNREACHABLE
                : report.record().custody().isActive() ? Protection.SPLIT : mirror.computeDeliveryState();
        boolean isBlocked = switch (cause) {
            case PEER_UNREACHABLE, SPLIT, NO_COMMON_SNAPSHOT, SOURCE_DAMAGED -> true;
            case STANDBY_FULL -> mirror.measureAgeMillis() > 0;
            default -> false;
        };
        if (!isBlocked) {
            return null;
        }
        long epoch = context.getProposedEpoch();
        String template = "{local} would be released at epoch %d, but {peer} would lack the final snapshot (%s)"
                .formatted(epoch, cause.name().toLowerCase(Locale.ROOT));
        return CommandResult.createFailed(
                RefusalReason.FINAL_SNAPSHOT_MISSING, context.getRules().formatMessage(template), epoch);
    }

    /** A new primary in either region has no contact yet, which says nothing about the peer until a timeout has passed. */
    private boolean isDeliveryBlocked() {
        long nowMillis = context.getLoop().getMonotonicMillis();
        blockedSinceMillis = mirror.canSendDeltas() && !mirror.getSender().isBlockedByDamage()
                ? nowMillis
                : Math.max(blockedSinceMillis, mirror.computeResumeMillis(nowMillis));
        long timeoutMillis = !mirror.isPeerReachable() && mirror.isLinkUp()
                ? PeerContact.MAX_FAILOVER_MILLIS
                : GroupMirror.PEER_CHECK_TIMEOUT.toMillis();
        return nowMillis - blockedSinceMillis >= timeoutMillis;
    }

    private CommandResult describeBlockedDelivery(RequestTable.Entry entry) {
        Protection cause = mirror.computeDeliveryState();
        boolean needsResync = cause == Protection.SPLIT || cause == Protection.NO_COMMON_SNAPSHOT;
        String causeName = cause.name().toLowerCase(Locale.ROOT);
        String template = entry.action() == JobAction.DELETE_GROUP
                ? "{peer} has not received the deletion (%s), and still holds the disks. ".formatted(causeName)
                : "{peer} lacks the final snapshot (%s), and %s. ".formatted(causeName, describeMissingWrites());
        if (needsResync) {
            return createFailure(entry, template + "Next: custody group show {group}, then resync it");
        }
        return createFailure(
                entry,
                template
                        + (entry.action() == JobAction.DELETE_GROUP
                                ? "It erases them once the mirror works again"
                                : "Next, before a takeover in {peer}: custody group wait {group} --for mirrored"));
    }

    private String describeMissingWrites() {
        Double ageSeconds = mirror.computeAgeSeconds();
        if (ageSeconds == null) {
            return "may lack any write";
        }
        return ageSeconds == 0 ? "no write" : String.format(Locale.ROOT, "the writes of the last %.1f s", ageSeconds);
    }

    private CommandResult createFailure(RequestTable.Entry entry, String template) {
        String message = entry.result().message() + "; " + context.getRules().formatMessage(template);
        return entry.result().withOutcome(Outcome.FAILED, RefusalReason.FINAL_SNAPSHOT_MISSING, message);
    }
}
