package dev.custody.group.backup;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Refusal;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.BackupLosses;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.CrossGroupClient;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.BackupTable;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.Layout;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.FeatureLevels;
import dev.custody.model.GroupSpec;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.ServerSpec;
import dev.custody.replication.Catalog;
import dev.custody.storage.Layers;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates another group from one of this group's backups or, for a drill, from a standby's snapshot. The source is
 * pinned by a log entry first; from there the primary of any term finishes the request.
 */
public final class CloneSource {
    /** A group without a placement never answers, so the placement is requested again after this time. */
    private static final Duration CREATION_TIMEOUT = Duration.ofSeconds(2);

    /** Outlasts a change of primary, and ends before the API stops waiting. */
    private static final Duration DRY_RUN_TIMEOUT = Duration.ofSeconds(8);

    private final PrimaryContext context;
    private final CrossGroupClient crossGroupClient;
    private final Catalog catalog;
    private final Set<String> sentRequestIds = new HashSet<>();

    public CloneSource(PrimaryContext context, Catalog catalog, CrossGroupClient crossGroupClient) {
        this.context = context;
        this.crossGroupClient = crossGroupClient;
        this.catalog = catalog;
    }

    public record RestoreAsGroupAction(
            CloneSource source, StoredBackup backup, String newGroup, boolean startsServers, boolean force)
            implements GroupAction {
        @Override
        public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
            return rules.checkBackupHasDisks(backup);
        }

        @Override
        public void execute(AttemptRun run) {
            var clone = new BackupTable.Clone(
                    run.attempt().requestId(), backup.label().id(), newGroup, startsServers, false, force, false);
            source.beginClone(run, clone, backup.layout(), null);
        }
    }

    /** Clones {@code point} or, if that is null, the newest snapshot, whose age is {@code standbyAgeMillis}. */
    public record DrillAction(
            CloneSource source,
            @Nullable StoredBackup point,
            @Nullable Long standbyAgeMillis,
            boolean startsServers,
            boolean force)
            implements GroupAction {
        @Override
        public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
            return rules.checkDrill();
        }

        @Override
        public void execute(AttemptRun run) {
            PrimaryContext context = run.context();
            String requestId = run.attempt().requestId();
            String snapshotName = point != null ? point.label().id() : context.generateBackupId();
            Layout layout = point != null
                    ? point.layout()
                    : context.getProposed().getChain().getNewest().snapshot().layout();
            Long ageMillis = point == null
                    ? standbyAgeMillis
                    : Long.valueOf(Math.max(
                            0,
                            context.getLoop().getWallClockMillis()
                                    - point.label().sealTimeMillis()));
            String drillName = Names.formatDrillName(context.getGroupName());
            source.beginClone(
                    run,
                    new BackupTable.Clone(requestId, snapshotName, drillName, startsServers, false, force, false),
                    requireNonNull(layout),
                    RecoveryTimeline.createForDrillOrigin(
                            requestId, run.attempt().jobDependencies(), ageMillis));
        }
    }

    /** The clone no longer reads from this group. */
    public void releaseOrigin(GroupRequest.ReleaseOrigin request, Consumer<GroupReply> respond) {
        CommandResult released = CommandResults.createDone("released", context.getProposedEpoch());
        recordCreation(request.requestId(), released);
        if (context.getProposed().getBackups().findClone(request.requestId()) != null) {
            context.propose(new GroupCommand.EndClone(request.requestId()));
        }
        context.publish(() -> respond.accept(new GroupReply.Command(released)));
    }

    public void advance() {
        for (BackupTable.Clone clone : context.getCommitted().getBackups().listClones()) {
            if (!clone.created() && isUndecided(clone.requestId()) && sentRequestIds.add(clone.requestId())) {
                sendCreation(clone);
            }
        }
    }

    private void beginClone(
            AttemptRun run, BackupTable.Clone clone, Layout layout, @Nullable RecoveryTimeline timeline) {
        if (run.attempt().dryRun()) {
            Consumer<CommandResult> answer = result -> run.closeAttempt(describeResult(clone, result));
            if (!catalog.isPlaced(clone.groupName())) {
                predictFirstCreation(
                        createRequest(clone, layout, "", true, 0).layout().spec(), answer);
                return;
            }
            String silence =
                    "the primary of group %s did not answer; check `custody node list`".formatted(clone.groupName());
            crossGroupClient.callGroup(
                    clone.groupName(),
                    createRequest(clone, layout, "", true, 0),
                    DRY_RUN_TIMEOUT,
                    reply -> answer.accept(reply.result()),
                    () -> answer.accept(new CommandResult(Outcome.FAILED, null, silence, 0, null, null)));
        } else {
            run.finish(
                    CommandResults.createRunning("creating group " + clone.groupName(), context.getProposedEpoch()),
                    entry -> new GroupCommand.BeginClone(
                            entry, clone, context.getRegions().localRegion(), timeline));
        }
    }

    /** A job can start thousands of drills, and each prediction reads all placements, so a drill has none. */
    private void predictFirstCreation(GroupSpec spec, Consumer<CommandResult> callback) {
        Consumer<@Nullable Refusal> answer = refusal -> callback.accept(
                refusal == null ? CommandResults.createDone("", 0) : CommandResults.createRefused(refusal, 0, null));
        if (Names.isDrillName(spec.name()) || !context.hasFeatureLevel(FeatureLevels.SECOND)) {
            answer.accept(null);
        } else {
            new CloneRoomCheck(context, crossGroupClient, spec, answer).startCheck(catalog);
        }
    }

    private void sendCreation(BackupTable.Clone clone) {
        context.getChangeSizes()
                .buildWithCounts(
                        () -> isUndecided(clone.requestId()) && !Names.isDrillName(clone.groupName())
                                ? countDataBytes(clone.backupId())
                                : 0L,
                        dataBytes -> sendCreation(clone, dataBytes));
    }

    private void sendCreation(BackupTable.Clone clone, long dataBytes) {
        if (!isUndecided(clone.requestId())) {
            sentRequestIds.remove(clone.requestId());
            return;
        }
        GroupState state = context.getCommitted();
        Layout layout = requireNonNull(state.findBackupOrFork(clone.backupId())).layout();
        String operator =
                requireNonNull(state.getRequests().findEntry(clone.requestId())).operator();
        catalog.requestPlacement(clone.groupName());
        crossGroupClient.callGroup(
                clone.groupName(),
                createRequest(clone, layout, operator, false, dataBytes),
                CREATION_TIMEOUT,
                reply -> {
                    sentRequestIds.remove(clone.requestId());
                    recordCreation(clone.requestId(), reply.result());
                },
                () -> sendCreation(clone));
    }

    private void recordCreation(String requestId, CommandResult creation) {
        if (isUndecided(requestId)) {
            GroupState state = context.getProposed();
            CommandResult result =
                    describeResult(requireNonNull(state.getBackups().findClone(requestId)), creation);
            context.propose(new GroupCommand.RecordCloneCreation(
                    requireNonNull(state.getRequests().findEntry(requestId))
                            .withResult(result, context.getLoop().getWallClockMillis())));
        }
    }

    private CommandResult describeResult(BackupTable.Clone clone, CommandResult creation) {
        StoredBackup backup = context.getProposed().findBackupOrFork(clone.backupId());
        Backup point = backup != null && backup.label().cause().isRecoveryPoint() ? backup.label() : null;
        String message = creation.outcome() == Outcome.DONE
                ? "group %s is writable in %s"
                                .formatted(
                                        clone.groupName(), context.getRegions().localRegion())
                        + (point == null ? "" : ", from backup " + point.formatSource())
                        + (backup == null ? "" : BackupLosses.describeLosses(backup))
                : creation.message();
        return new CommandResult(
                creation.outcome(),
                creation.reason(),
                message,
                context.getProposedEpoch(),
                null,
                point == null ? null : point.id());
    }

    private boolean isUndecided(String requestId) {
        BackupTable.Clone clone = context.getProposed().getBackups().findClone(requestId);
        return clone != null && !clone.created();
    }

    private GroupRequest.CreateClone createRequest(
            BackupTable.Clone clone, Layout layout, String operator, boolean dryRun, long dataBytes) {
        // A selector that is meant for the original must not select a copy too.
        boolean keepsLabels = clone.groupName().equals(context.getGroupName()) || Names.isDrillName(clone.groupName());
        GroupSpec source = keepsLabels ? layout.spec() : layout.spec().withoutLabels();
        List<ServerSpec> servers = source.servers().stream()
                .map(server -> clone.startServers()
                        ? server
                        : new ServerSpec(
                                server.name(),
                                server.bootOrder(),
                                null,
                                server.parameters(),
                                server.hosts(),
                                server.disks()))
                .toList();
        return new GroupRequest.CreateClone(
                clone.requestId(),
                operator,
                context.getGroupName(),
                clone.backupId(),
                new Layout(
                                source.withServers(clone.groupName(), servers)
                                        .withStartAfter(listDependencies(clone, source)),
                                layout.diskNames())
                        .withIncompleteDisks(layout.listIncompleteDisks()),
                dryRun,
                dryRun
                        ? Integer.MAX_VALUE
                        : requireNonNull(context.getCommitted().getRequests().findEntry(clone.requestId()))
                                .attemptNumber(),
                clone.force(),
                dataBytes);
    }

    /** A drill waits only for the other drills of its job, and never for a production group. */
    private List<String> listDependencies(BackupTable.Clone clone, GroupSpec source) {
        if (!Names.isDrillName(clone.groupName())) {
            return source.startAfter().stream()
                    .filter(name -> !name.equals(clone.groupName()))
                    .toList();
        }
        RecoveryTimeline timeline = context.getCommitted().getTimelines().findLatest(clone.requestId());
        return timeline == null
                ? List.of()
                : timeline.jobDependencies().stream()
                        .map(Names::formatDrillName)
                        .toList();
    }

    private long countDataBytes(String backupId) {
        StoredBackup backup = requireNonNull(context.getCommitted().findBackupOrFork(backupId));
        return context.getChangeSizes()
                .countChanges(Layers.EMPTY, backup.layerId(), backup.layout())
                .dataBytes();
    }
}
