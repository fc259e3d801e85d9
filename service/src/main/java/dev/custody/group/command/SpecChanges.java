package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Refusal;
import dev.custody.custody.RegionCustody;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.AuditedChange;
import dev.custody.group.state.CloneOrigin;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RequestTable;
import dev.custody.mirror.Layout;
import dev.custody.model.CommandResult;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.RefusalReason;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Creates a group, or changes the spec of an active one. No change may remove or shrink a disk. */
public final class SpecChanges {
    private final PrimaryContext context;
    private final GroupMirror mirror;

    public SpecChanges(PrimaryContext context, GroupMirror mirror) {
        this.context = context;
        this.mirror = mirror;
    }

    public void applySpec(GroupRequest.ApplySpec request, Consumer<GroupReply> respond) {
        runWithCurrentPeerRecord(() -> {
            GroupReply reply = new GroupReply.Command(decideSpec(request));
            context.publish(() -> respond.accept(reply));
        });
    }

    public void createClone(GroupRequest.CreateClone request, Consumer<GroupReply> respond) {
        runWithCurrentPeerRecord(() -> logClone(request, respond));
    }

    /** The record that blocks a creation may be that of a peer which has just been lost or replaced. */
    private void runWithCurrentPeerRecord(Runnable task) {
        if (new ChangeRules(context).isCreationBlockedByOlderPeer()) {
            mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, _ -> task.run());
        } else {
            task.run();
        }
    }

    /** A refusal is logged too, so that a delayed copy of the request cannot act later. */
    private void logClone(GroupRequest.CreateClone request, Consumer<GroupReply> respond) {
        GroupState state = context.getProposed();
        JobAction action =
                Names.isDrillName(context.getGroupName()) ? JobAction.START_DRILL : JobAction.RESTORE_AS_GROUP;
        String entryId = chooseEntryId(request, action);
        RequestTable.Entry known = state.getRequests().findEntry(entryId);
        boolean isDecided = known != null && known.answersAttempt(request.attemptNumber());
        CommandResult result = isDecided
                ? requireNonNull(known).result()
                : decideClone(request.layout().spec(), request.force());
        if (!isDecided && !request.dryRun()) {
            var entry = new RequestTable.Entry(
                    entryId,
                    action,
                    request.attemptNumber(),
                    request.operator(),
                    context.getLoop().getWallClockMillis(),
                    result);
            var origin = new CloneOrigin(
                    request.originGroup(),
                    request.backupId(),
                    request.requestId(),
                    request.layout(),
                    state.getChain().getNewest().layerId(),
                    0,
                    request.dataBytes());
            if (entry.hasActed()) {
                UnmanagedClientCheck.clearUnguardedWriters(context);
            }
            context.propose(
                    entry.hasActed()
                            ? new GroupCommand.CreateClone(entry, origin, context.generateId(), true)
                            : new GroupCommand.CloseAttempt(entry));
        }
        context.publish(() -> respond.accept(new GroupReply.Command(result)));
    }

    /**
     * The request's own ID is taken if a deleted group is restored from its own backup, and may be taken by a failover
     * from the peer region, whose IDs are independent. No job's ID has a slash.
     */
    private String chooseEntryId(GroupRequest.CreateClone request, JobAction action) {
        RequestTable.Entry entry = context.getProposed().getRequests().findEntry(request.requestId());
        boolean isTaken =
                request.originGroup().equals(context.getGroupName()) || (entry != null && entry.action() != action);
        return request.requestId() + (isTaken ? "/clone" : "");
    }

    private CommandResult decideClone(GroupSpec spec, boolean force) {
        RegionCustody custody = context.getProposed().getCustody();
        Refusal refusal = new ChangeRules(context).checkCreation();
        refusal = refusal != null ? refusal : new StateLimits(context).checkNewSpec(spec);
        refusal = refusal != null ? refusal : UnmanagedClientCheck.checkCreation(context, force);
        return refusal != null
                ? CommandResults.createRefused(refusal, custody.current().epoch(), null)
                : CommandResults.createDone(
                        "created", custody.computeNextEpoch(context.getRegions().issuesOddEpochs()));
    }

    private CommandResult decideSpec(GroupRequest.ApplySpec request) {
        GroupSpec spec = request.spec();
        boolean dryRun = request.dryRun();
        RegionCustody custody = context.getProposed().getCustody();
        long epoch = custody.current().epoch();
        long timeMillis = context.getLoop().getWallClockMillis();
        Refusal changeRefusal = checkUnchangedSinceRead(request);
        if (changeRefusal != null) {
            return CommandResults.createRefused(changeRefusal, epoch, null);
        }
        Refusal creationRefusal = new ChangeRules(context).checkCreation();
        if (creationRefusal != null
                && (context.getProposed().isDeleted() || new ChangeRules(context).isNameKnownOnlyInPeer())) {
            return CommandResults.createRefused(creationRefusal, epoch, null);
        }
        if (creationRefusal == null) {
            Refusal limit = new StateLimits(context).checkAppliedSpec(spec);
            limit = limit != null ? limit : UnmanagedClientCheck.checkCreation(context, request.force());
            if (limit != null) {
                return CommandResults.createRefused(limit, epoch, null);
            }
            long firstEpoch = custody.computeNextEpoch(context.getRegions().issuesOddEpochs());
            if (!dryRun) {
                UnmanagedClientCheck.clearUnguardedWriters(context);
                context.propose(new GroupCommand.Create(
                        spec,
                        firstEpoch,
                        context.generateId(),
                        timeMillis,
                        true,
                        AuditedChange.describeApply(request, null, timeMillis)));
            }
            return CommandResults.createDone("created", firstEpoch);
        }
        // An apply does not check an unchanged group beforehand, so a stand-down in progress must not refuse it.
        if (custody.current().isActive() && getActiveSpec().equals(spec)) {
            if (!dryRun && request.readLogIndex() != null) {
                context.propose(new GroupCommand.ConfirmSpec());
            }
            return CommandResults.createDone("unchanged", epoch);
        }
        Refusal refusal = context.getRules().checkActive(custody);
        refusal = refusal != null ? refusal : checkDisksKept(getActiveSpec(), spec);
        refusal = refusal != null ? refusal : new StateLimits(context).checkAppliedSpec(spec);
        if (refusal != null) {
            return CommandResults.createRefused(refusal, epoch, null);
        }
        if (!dryRun) {
            context.propose(new GroupCommand.ChangeSpec(
                    spec, timeMillis, AuditedChange.describeApply(request, getActiveSpec(), timeMillis)));
        }
        return CommandResults.createDone("changed", epoch);
    }

    private GroupSpec getActiveSpec() {
        return requireNonNull(context.getProposed().getChain().getLayout(), "an active group has a spec")
                .spec();
    }

    /** A resent request finds its own change, and is answered as unchanged. */
    private @Nullable Refusal checkUnchangedSinceRead(GroupRequest.ApplySpec request) {
        GroupState state = context.getProposed();
        Layout layout = state.getChain().getLayout();
        if (request.readLogIndex() == null
                || !state.hasSpecOrCustodyChangedAfter(request.readLogIndex())
                || (layout != null && layout.spec().equals(request.spec()))) {
            return null;
        }
        return context.getRules()
                .refuse(
                        RefusalReason.EPOCH_CHANGED,
                        "the spec or the custody of {group} changed while the file was being applied. Next: custody group show {group}, then apply the file again");
    }

    private static @Nullable Refusal checkDisksKept(GroupSpec currentSpec, GroupSpec newSpec) {
        Map<String, Long> newSizes =
                newSpec.listDisks().stream().collect(Collectors.toMap(DiskSpec::name, DiskSpec::sizeBytes));
        for (DiskSpec disk : currentSpec.listDisks()) {
            if (newSizes.getOrDefault(disk.name(), 0L) < disk.sizeBytes()) {
                return new Refusal(
                        RefusalReason.INVALID_SPEC_CHANGE,
                        "disk %s of group %s cannot be removed or shrunk. Next: list it with a size of at least %d bytes"
                                .formatted(disk.name(), currentSpec.name(), disk.sizeBytes()));
            }
        }
        return null;
    }
}
