package dev.custody.group.command;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.custody.Refusal;
import dev.custody.custody.RegionCustody;
import dev.custody.group.backup.DiskOrigins;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.primary.StopResult;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.AuditedChange;
import dev.custody.group.state.CloneOrigin;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RequestTable;
import dev.custody.mirror.Layout;
import dev.custody.model.CommandResult;
import dev.custody.model.DiskSource;
import dev.custody.model.DiskSpec;
import dev.custody.model.FeatureLevels;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerSpec;
import dev.custody.model.SpecEffect;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates a group, or changes the spec of an active one. No change may shrink a disk. */
public final class SpecChanges {
    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final DiskRemoval removal;
    private final DiskOrigins origins;
    private final ServerControl servers;

    public SpecChanges(
            PrimaryContext context,
            GroupMirror mirror,
            DiskRemoval removal,
            DiskOrigins origins,
            ServerControl servers) {
        this.context = context;
        this.mirror = mirror;
        this.removal = removal;
        this.origins = origins;
        this.servers = servers;
    }

    public void applySpec(GroupRequest.ApplySpec request, Consumer<GroupReply> respond) {
        runWithCurrentPeerRecord(() -> prepareSpec(
                request,
                reply -> context.publish(() -> {
                    if (request.removesDisks()
                            && !request.dryRun()
                            && reply.result().outcome() != Outcome.RUNNING) {
                        removal.resumeServers();
                    }
                    respond.accept(reply);
                })));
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
            var entry = context.createEntry(entryId, action, request.attemptNumber(), request.operator(), result);
            var origin = new CloneOrigin(
                    request.originGroup(),
                    request.backupId(),
                    request.requestId(),
                    request.layout(),
                    state.getChain().getNewest().layerId(),
                    0,
                    request.dataBytes(),
                    null);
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
                : CommandResults.createDone("created", custody.computeNextEpoch(context.getRegions()));
    }

    /** Asks the sources of new disks, and then the peer if disks are removed. Every check is repeated after those waits. */
    private void prepareSpec(GroupRequest.ApplySpec request, Consumer<GroupReply.Command> respond) {
        long readLogIndex =
                requireNonNullElse(request.readLogIndex(), context.getProposed().getLogIndex());
        if (answerIfRefusedOrUnchanged(request, readLogIndex, respond)) {
            return;
        }
        boolean removesDisks = !removal.listRemovedNumbers(request.spec()).isEmpty();
        boolean needsPeerCheck = removal.removesWrittenDisk(request.spec());
        boolean awaitsStop =
                removesDisks && !removal.listServersToStop(request.spec()).isEmpty();
        origins.retainSources(listNewSources(request), request.dryRun() || awaitsStop, (retentions, release) -> {
            Consumer<@Nullable Refusal> decide = peerRefusal -> {
                if (!needsPeerCheck && removal.removesWrittenDisk(request.spec())) {
                    // A copy has ended during the wait.
                    prepareSpec(request, respond);
                } else if (!answerIfRefusedOrUnchanged(request, readLogIndex, respond)) {
                    CommandResult failure = peerRefusal != null
                            ? refuse(peerRefusal)
                            : retentions.stream()
                                    .flatMap(retention -> Stream.ofNullable(retention.findFailure(request.spec())))
                                    .findFirst()
                                    .orElse(null);
                    respond.accept(
                            failure != null
                                    ? new GroupReply.Command(failure)
                                    : decideSpec(request, retentions, awaitsStop));
                }
                release.run();
            };
            if (needsPeerCheck) {
                mirror.awaitFreshReport(
                        null, report -> decide.accept(new ChangeRules(context).checkDeletionAgainstPeer(report)));
            } else {
                decide.accept(null);
            }
        });
    }

    private boolean answerIfRefusedOrUnchanged(
            GroupRequest.ApplySpec request, long readLogIndex, Consumer<GroupReply.Command> respond) {
        // An apply does not check an unchanged group beforehand, so a stand-down in progress must not refuse it.
        if (context.getProposed().getCustody().current().isActive()
                && getActiveSpec().equals(request.spec())) {
            if (!request.dryRun() && request.readLogIndex() != null) {
                context.propose(new GroupCommand.ConfirmSpec());
            }
            respond.accept(new GroupReply.Command(CommandResults.createDone("unchanged", context.getProposedEpoch())));
            return true;
        }
        Refusal refusal = checkUnchangedSinceRead(request.spec(), readLogIndex);
        refusal = refusal != null ? refusal : checkSpec(request);
        if (refusal != null) {
            respond.accept(new GroupReply.Command(refuse(refusal)));
        }
        return refusal != null;
    }

    private @Nullable Refusal checkSpec(GroupRequest.ApplySpec request) {
        var rules = new ChangeRules(context);
        var limits = new StateLimits(context);
        Refusal refusal = rules.checkCreation();
        if (refusal == null) {
            refusal = limits.checkAppliedSpec(request.spec());
            return refusal != null ? refusal : UnmanagedClientCheck.checkCreation(context, request.force());
        }
        if (context.getProposed().isDeleted() || rules.isNameKnownOnlyInPeer()) {
            return refusal;
        }
        refusal = context.getRules().checkActive(context.getProposed().getCustody());
        refusal = refusal != null ? refusal : removal.checkChange(request);
        refusal = refusal != null ? refusal : checkMovedServers(request.spec());
        refusal = refusal != null ? refusal : limits.checkAppliedSpec(request.spec());
        if (refusal != null || listNewSources(request).isEmpty()) {
            return refusal;
        }
        if (keepsMirroring(request)) {
            return context.getRegions().featureLevel() >= FeatureLevels.SECOND
                    ? rules.checkOwnership(context.getProposedEpoch())
                    : context.getRules()
                            .refuse(
                                    RefusalReason.INVALID_SPEC_CHANGE,
                                    "a disk with from needs feature level 2, without which {group} would not be mirrored during the copy. Next: finish the upgrade of both regions, or put the disk into a new group");
        }
        return request.spec().rpoPolicy() != GroupSpec.RpoPolicy.STRICT
                ? rules.checkOwnership(context.getProposedEpoch())
                : context.getRules()
                        .refuse(
                                RefusalReason.INVALID_SPEC_CHANGE,
                                "{group} is not mirrored while all its disks are copied, so rpo_policy strict would hold its writes. Next: add the disk under rpo_policy enforce");
    }

    /** Returns whether the group has a disk whose RPO must be held while the new ones are copied. */
    private boolean keepsMirroring(GroupRequest.ApplySpec request) {
        Map<String, DiskSource> sources = listNewSources(request);
        return !request.spec().listDisks().stream().map(DiskSpec::name).allMatch(sources::containsKey);
    }

    /** Below the second feature level, {@link #checkSpec} lets only a new group have such a disk. */
    private boolean copiesReadOnly(GroupRequest.ApplySpec request) {
        return keepsMirroring(request) && context.getRegions().featureLevel() >= FeatureLevels.SECOND;
    }

    /** The API checks the hosts in the spec. A server that has moved keeps its host while those are unchanged. */
    private @Nullable Refusal checkMovedServers(GroupSpec spec) {
        GroupState state = context.getProposed();
        List<ServerSpec> movedServers = new ArrayList<>();
        for (ServerSpec server : spec.servers()) {
            ServerSpec previous = getActiveSpec().findServer(server.name());
            if (previous != null
                    && previous.hosts().equals(server.hosts())
                    && state.getHandovers().findHost(server.name()) != null) {
                movedServers.add(server.withHost(context.getRegions().localRegion(), servers.getHost(server, state)));
            }
        }
        return movedServers.isEmpty()
                ? null
                : new ServerCheck(servers.describeHosts())
                        .checkAppliedSpec(spec.withServers(spec.name(), movedServers), null);
    }

    private Map<String, DiskSource> listNewSources(GroupRequest.ApplySpec request) {
        Map<String, DiskSource> sources = new TreeMap<>(request.sources());
        Layout layout = context.getProposed().getChain().getLayout();
        if (layout != null) {
            layout.spec().listDisks().forEach(disk -> sources.remove(disk.name()));
        }
        return sources;
    }

    private GroupReply.Command decideSpec(
            GroupRequest.ApplySpec request, List<DiskOrigins.Retention> retentions, boolean awaitsStop) {
        boolean isNew = new ChangeRules(context).checkCreation() == null;
        List<SpecEffect> effects =
                new ArrayList<>(isNew ? List.of() : new SpecEffects(context, servers).listEffects(request.spec()));
        retentions.forEach(retention -> effects.add(retention.toEffect(copiesReadOnly(request))));
        CommandResult result;
        if (isNew) {
            result = createGroup(request, retentions);
        } else if (request.dryRun()) {
            result = CommandResults.createDone("changed", context.getProposedEpoch());
        } else if (awaitsStop || !removal.listServersToStop(request.spec()).isEmpty()) {
            removal.stopServers(request);
            result = CommandResults.createRunning(
                    "the servers that lose a disk are stopping, and nothing is removed yet. Next: repeat the command, or they start again",
                    context.getProposedEpoch());
        } else {
            result = changeSpec(request, retentions);
        }
        return new GroupReply.Command(result, null, false, effects);
    }

    private CommandResult createGroup(GroupRequest.ApplySpec request, List<DiskOrigins.Retention> retentions) {
        long firstEpoch = context.getProposed().getCustody().computeNextEpoch(context.getRegions());
        if (!request.dryRun()) {
            long timeMillis = context.getLoop().getWallClockMillis();
            UnmanagedClientCheck.clearUnguardedWriters(context);
            context.propose(new GroupCommand.Create(
                    request.spec(),
                    firstEpoch,
                    context.generateId(),
                    timeMillis,
                    true,
                    AuditedChange.describeApply(request, null, timeMillis, describeSources(retentions)),
                    createOrigins(Layout.create(request.spec()), retentions, copiesReadOnly(request))));
        }
        return CommandResults.createDone("created", firstEpoch);
    }

    private CommandResult changeSpec(GroupRequest.ApplySpec request, List<DiskOrigins.Retention> retentions) {
        long timeMillis = context.getLoop().getWallClockMillis();
        Layout layout = requireNonNull(context.getProposed().getChain().getLayout());
        List<Integer> removedNumbers = removal.listRemovedNumbers(request.spec());
        String stopEffects = CommandResults.describeUnstopped(
                new StopResult(removal.listUnstoppedServers(request.spec()), removal.listKilledServers(request)));
        String backupId = removal.removesWrittenDisk(request.spec()) ? removal.createBackup(request) : null;
        boolean keepsMirroring = keepsMirroring(request);
        if (!retentions.isEmpty() && !keepsMirroring) {
            // A gap is a block that is unchanged since the newest snapshot, which must therefore follow any erasure of
            // the disk.
            context.propose(new GroupCommand.TakeSnapshot(context.generateId(), timeMillis));
        }
        String notes = (backupId == null ? "" : "backup %s keeps the removed disks; ".formatted(backupId))
                + describeSources(retentions);
        context.propose(
                new GroupCommand.ChangeSpec(
                        request.spec(),
                        timeMillis,
                        AuditedChange.describeApply(request, layout.spec(), timeMillis, notes),
                        createOrigins(layout.withSpec(request.spec()), retentions, keepsMirroring)),
                removedNumbers.isEmpty() ? null : removal.createErasure(removedNumbers));
        return new CommandResult(
                Outcome.DONE, null, "changed" + stopEffects, context.getProposedEpoch(), null, backupId);
    }

    private @Nullable List<CloneOrigin> createOrigins(
            Layout layout, List<DiskOrigins.Retention> retentions, boolean isReadOnly) {
        long baseLayerId = context.getProposed().getChain().getNewest().layerId();
        return retentions.isEmpty()
                ? null
                : retentions.stream()
                        .map(retention -> retention.toOrigin(layout, baseLayerId, isReadOnly))
                        .toList();
    }

    private static String describeSources(List<DiskOrigins.Retention> retentions) {
        return retentions.stream()
                .map(retention -> "disk %s is from %s; "
                        .formatted(retention.diskName(), retention.source().formatExportName()))
                .collect(Collectors.joining());
    }

    private CommandResult refuse(Refusal refusal) {
        return CommandResults.createRefused(refusal, context.getProposedEpoch(), null);
    }

    private GroupSpec getActiveSpec() {
        return requireNonNull(context.getProposed().getChain().getLayout(), "an active group has a spec")
                .spec();
    }

    /** A resent request finds its own change, and is answered as unchanged. */
    private @Nullable Refusal checkUnchangedSinceRead(GroupSpec spec, long readLogIndex) {
        GroupState state = context.getProposed();
        Layout layout = state.getChain().getLayout();
        if (!state.hasSpecOrCustodyChangedAfter(readLogIndex)
                || (layout != null && layout.spec().equals(spec))) {
            return null;
        }
        return context.getRules()
                .refuse(
                        RefusalReason.EPOCH_CHANGED,
                        "the spec or the custody of {group} changed while the file was being applied. Next: custody group show {group}, then apply the file again");
    }
}
