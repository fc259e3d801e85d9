package dev.custody.group.command;

import dev.custody.custody.PeerRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.peer.PeerContact;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.PrimaryContext;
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
 * Logs the result of a release or a deletion, which has acted in this region and is still running. It is done once the
 * peer holds the final snapshot, and fails if the mirror cannot deliver that. The mirror keeps trying after a failure.
 */
final class ReleaseCompletion {
    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final RegionCustody initialCustody;
    private List<RequestTable.Entry> runningEntries = List.of();
    private long listedRecordCount = -1;
    private long blockedSinceMillis;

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
            CommandResult result = findResult(entry);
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
        if (state.isDeleted()
                && custody.peer() != null
                && (custody.peer().atFork() || custody.equals(initialCustody))
                && custody.current().isActive()
                && !custody.splitBrainRisk()
                && custody.demotion() == null) {
            long epoch = custody.current().epoch();
            var entry = new RequestTable.Entry(
                    "automatic/" + context.generateId(),
                    JobAction.RELEASE,
                    1,
                    AuditEvent.AUTOMATIC_ACTOR,
                    context.getLoop().getWallClockMillis(),
                    CommandResults.createDone(
                            "released at epoch %d, because the group is deleted".formatted(epoch), epoch));
            context.propose(new GroupCommand.Release(entry, context.generateId()));
        }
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
            return createResult(entry.result(), Outcome.DONE, null, "");
        }
        if (!isCurrentRelease || custody.demotion() != null) {
            return createFailure(
                    entry,
                    "{peer} had not confirmed the final snapshot when custody changed again in {local}. Next: custody group show {group}");
        }
        return isDeliveryBlocked() ? describeBlockedDelivery(entry) : null;
    }

    /** Returns the failure with which a release would end, or null. {@code report} is the peer's fresh answer, or null. */
    @Nullable
    CommandResult predictFailure(@Nullable PeerReport report) {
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
        long epoch = context.getProposed().getCustody().current().epoch();
        String template = "{local} would be released at epoch %d, but {peer} would lack the final snapshot (%s)"
                .formatted(epoch, cause.name().toLowerCase(Locale.ROOT));
        return new CommandResult(
                Outcome.FAILED,
                RefusalReason.FINAL_SNAPSHOT_MISSING,
                context.getRules().formatMessage(template),
                epoch,
                null,
                null);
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
        return createResult(
                entry.result(),
                Outcome.FAILED,
                RefusalReason.FINAL_SNAPSHOT_MISSING,
                "; " + context.getRules().formatMessage(template));
    }

    private static CommandResult createResult(
            CommandResult running, Outcome outcome, @Nullable RefusalReason reason, String messageSuffix) {
        return new CommandResult(
                outcome, reason, running.message() + messageSuffix, running.epoch(), null, running.backupId());
    }
}
