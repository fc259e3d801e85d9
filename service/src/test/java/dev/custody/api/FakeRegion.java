package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.ControllerListener;
import dev.custody.control.NodeRegistration;
import dev.custody.control.NodeStatus;
import dev.custody.control.Region;
import dev.custody.control.RegionException;
import dev.custody.control.RegionIdentity;
import dev.custody.control.UsageHistory;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.link.Arrivals;
import dev.custody.mirror.link.RateHistory;
import dev.custody.model.Backup;
import dev.custody.model.ClientEntries;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.DriverType;
import dev.custody.model.GroupSpec;
import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.Outcome;
import dev.custody.model.Placement;
import dev.custody.model.Protection;
import dev.custody.model.RecoveryPointStatus;
import dev.custody.model.RecoveryState;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionHosts;
import dev.custody.model.RegionPair;
import dev.custody.model.RepairProgress;
import dev.custody.model.Reprotection;
import dev.custody.model.RequestRates;
import dev.custody.model.RpoHistory;
import dev.custody.model.ServerStatus;
import dev.custody.model.Stall;
import dev.custody.model.WriteRestriction;
import dev.custody.witness.RegionWitness;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.curator.framework.CuratorFramework;

/** A region named north whose groups answer at once from a table. It records every request that could change one. */
final class FakeRegion implements Region, GroupClient {
    private volatile RegionWitness witness = RegionWitness.NONE;

    /** A group without a {@code spec} has only been placed. */
    static final class Group {
        final String name;
        final List<GroupRequest.ListAllocation> claims = new CopyOnWriteArrayList<>();
        volatile GroupSpec spec;
        volatile CustodyState state = CustodyState.STANDBY;
        volatile boolean split;
        volatile Reprotection reprotection = Reprotection.RESYNCING;
        volatile Protection protection = Protection.PROTECTED;
        volatile Stall stall;
        volatile List<RepairProgress> repairs = List.of();
        volatile GroupReply.PeerStatus peer;
        volatile boolean deleted;
        volatile RecoveryPointStatus recoveryPoints;
        volatile RpoHistory rpoHistory = RpoHistory.EMPTY;
        volatile Double ageSeconds = 0.0;
        volatile UUID forkSnapshotId;
        volatile long divergedBytes;
        volatile long remainingBytes;
        volatile long nextDeltaBytes;
        volatile GroupReply.SpaceDemand copyDemand;
        volatile boolean available = true;
        volatile List<Backup> backups = List.of();
        volatile List<GroupReply.SpecChange> specChanges = List.of();
        volatile List<GroupReply.HistoryEvent> history = List.of();
        volatile Function<Long, GroupReply.AllocatedData> readAllocated;

        Group(String name) {
            this.name = name;
        }
    }

    static final long LOG_INDEX = 7;

    private final Map<UUID, Group> groups = new ConcurrentHashMap<>();
    final List<GroupRequest<?>> changes = new CopyOnWriteArrayList<>();
    volatile RegionPair pair = new RegionPair("north", "south", true);
    volatile Duration standDownDelay = Duration.ZERO;
    volatile RecoveryState recovery = RecoveryState.NONE;
    RegionIdentity peerIdentity;
    volatile UUID replacementId;
    volatile boolean isLinkUp;
    volatile Integer pairingChangeCount;

    /** Counts the writes of the pairing and of the witness. */
    final AtomicInteger settingsWriteCount = new AtomicInteger();

    Group getGroup(String name) {
        return groups.get(Names.deriveGroupId(name));
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R extends GroupReply> CompletableFuture<R> call(UUID groupId, GroupRequest<R> request, Duration timeout) {
        Group group = groups.get(groupId);
        if (request instanceof GroupRequest.StandDown && standDownDelay.isPositive()) {
            return CompletableFuture.supplyAsync(
                    () -> (R) answerRequest(group, request),
                    CompletableFuture.delayedExecutor(standDownDelay.toMillis(), TimeUnit.MILLISECONDS));
        }
        return group.available
                ? CompletableFuture.completedFuture((R) answerRequest(group, request))
                : new CompletableFuture<>();
    }

    private static GroupReply.Status createStatus(Group group) {
        return new GroupReply.Status(
                group.name,
                List.of(),
                1,
                group.spec == null ? null : group.spec.priority(),
                group.spec == null ? Map.of() : group.spec.labels(),
                group.spec == null ? null : group.spec.rpoMillis(),
                group.state,
                group.spec == null ? 0 : 1,
                group.split,
                group.split ? Protection.SPLIT : group.protection,
                group.stall,
                0.0,
                group.ageSeconds,
                WriteRestriction.NONE,
                null,
                group.divergedBytes,
                group.divergedBytes,
                group.forkSnapshotId,
                group.peer,
                group.remainingBytes,
                List.of(),
                List.of(),
                ClientEntries.NONE,
                group.backups.size(),
                0,
                group.deleted,
                null,
                null,
                1,
                null,
                0,
                group.nextDeltaBytes,
                group.recoveryPoints,
                RequestRates.NONE,
                group.spec == null ? List.of() : group.spec.startAfter());
    }

    /** Each page holds one backup. */
    private static GroupReply.Detail createDetail(Group group, String afterBackupId) {
        int startIndex = group.backups.stream().map(Backup::id).toList().indexOf(afterBackupId) + 1;
        int endIndex = Math.min(startIndex + 1, group.backups.size());
        return new GroupReply.Detail(
                createStatus(group),
                group.spec,
                group.history,
                group.specChanges,
                group.backups.subList(startIndex, endIndex),
                endIndex < group.backups.size(),
                Map.of(),
                LOG_INDEX,
                List.of(),
                List.of());
    }

    private GroupReply answerRequest(Group group, GroupRequest<?> request) {
        return switch (request) {
            case GroupRequest.GetStatus _, GroupRequest.GetQuickStatus _ -> createStatus(group);
            case GroupRequest.GetDetail detail -> createDetail(group, detail.afterBackupId());
            case GroupRequest.ListServers _ ->
                new GroupReply.Servers(
                        List.of(new ServerStatus(group.spec.name(), "db", null, null, null, null, false)),
                        changes.size());
            case GroupRequest.ChangeServer change -> changeServer(change);
            case GroupRequest.RebuildReplicas rebuild -> {
                changes.add(rebuild);
                yield new GroupReply.RebuildSources(List.of("north-3"), false);
            }
            case GroupRequest.FindTimeline find ->
                new GroupReply.Timeline(RecoveryTimeline.createForActivation(find.requestId(), 1, List.of(), null, 0));
            case GroupRequest.GetRpoHistory query ->
                new GroupReply.RpoRecord(group.rpoHistory.selectSince(query.sinceMillis()), 0, List.of());
            case GroupRequest.ListRepairs _ -> new GroupReply.Repairs(group.repairs);
            case GroupRequest.ApplySpec apply -> applySpec(group, apply);
            case GroupRequest.StandDown command -> {
                assertThat(command.attempt().dryRun())
                        .as("only a controller sends real commands")
                        .isTrue();
                yield createReply(group.split ? null : RefusalReason.NO_NEWER_CUSTODY);
            }
            case GroupRequest.Change change
            when change.attempt().dryRun() && group.copyDemand != null ->
                new GroupReply.Command(new CommandResult(Outcome.DONE, null, "", 1, null, null), group.copyDemand);
            case GroupRequest.GetResyncProgress _ ->
                new GroupReply.ResyncProgress(
                        true, false, 1, 0, RateHistory.EMPTY, Arrivals.NONE, 1, group.reprotection);
            case GroupRequest.PrioritizeResync priority -> {
                changes.add(priority);
                yield new GroupReply.Acknowledged();
            }
            case GroupRequest.DiffWithFork _ ->
                new GroupReply.Diff(
                        null,
                        new UUID(1, 1),
                        List.of(new GroupReply.DiskDiff("a", 8192, 4096), new GroupReply.DiskDiff("b", 4096, 0)),
                        null);
            case GroupRequest.Attach attach ->
                new GroupReply.Attached(
                        null,
                        "",
                        new Attachment(2, group.spec.listDisks().getFirst().sizeBytes(), 0, attach.backupId()),
                        0);
            case GroupRequest.ListAllocation list
            when list.isClaim() -> {
                group.claims.add(list);
                yield new GroupReply.Allocation(null, List.of(), 0);
            }
            case GroupRequest.ReadAllocated read -> group.readAllocated.apply(read.offset());
            default -> throw new AssertionError("unexpected " + request);
        };
    }

    /** An entry's log index is its position in {@link #changes}. Like a primary, this knows only the latest request's ID. */
    private GroupReply changeServer(GroupRequest.ChangeServer request) {
        if (changes.getLast() instanceof GroupRequest.ChangeServer latest) {
            if (latest.requestId().equals(request.requestId())) {
                return new GroupReply.ServerChanged(null);
            } else if (changes.size() > request.readLogIndex()) {
                return new GroupReply.ServerChanged("the server has changed meanwhile; use a new request ID");
            }
        }
        changes.add(request);
        return new GroupReply.ServerChanged(null);
    }

    private GroupReply applySpec(Group group, GroupRequest.ApplySpec apply) {
        if (group.spec != null
                && apply.spec().listDisks().getFirst().sizeBytes()
                        < group.spec.listDisks().getFirst().sizeBytes()) {
            return createReply(RefusalReason.INVALID_SPEC_CHANGE);
        }
        if (!apply.dryRun()) {
            changes.add(apply);
            group.spec = apply.spec();
            group.state = CustodyState.ACTIVE;
        }
        return createReply(null);
    }

    private static GroupReply createReply(RefusalReason reason) {
        return new GroupReply.Command(
                new CommandResult(reason == null ? Outcome.DONE : Outcome.REFUSED, reason, "", 1, null, null));
    }

    @Override
    public String getName() {
        return "north";
    }

    @Override
    public UsageHistory readUsageHistory() {
        return UsageHistory.EMPTY;
    }

    @Override
    public UUID getId() {
        return new UUID(0, 1);
    }

    @Override
    public List<NodeRegistration> listRegistrations() {
        return List.of(
                new NodeRegistration("north-1", null, true, "", "", "", "", 0, List.of(), List.of(), "0.4.0", 1));
    }

    @Override
    public List<NodeStatus> listNodes() {
        return List.of(new NodeStatus(
                "north-1",
                null,
                true,
                true,
                false,
                null,
                "host:1",
                "host:2",
                "host:3",
                "host:4",
                0,
                0,
                groups.size(),
                groups.size(),
                List.of("postgres"),
                false,
                null,
                false));
    }

    @Override
    public List<RegionHosts.Host> listHosts() {
        return List.of(new RegionHosts.Host(
                "north-1", true, true, Map.of("postgres", DriverType.PROCESS, "vm", DriverType.QEMU), false));
    }

    @Override
    public String findControllerName() {
        return "north-1";
    }

    @Override
    public List<Placement> listPlacements() {
        return groups.values().stream()
                .map(group -> group.name)
                .sorted()
                .map(this::findPlacement)
                .toList();
    }

    @Override
    public Placement findPlacement(String groupName) {
        NodeId node = new NodeId("north-1", 1);
        return getGroup(groupName) == null
                ? null
                : new Placement(
                                Names.deriveGroupId(groupName),
                                groupName,
                                0,
                                "north-1",
                                List.of("north-1", "north-2"),
                                1,
                                1,
                                node,
                                List.of(node, NodeId.createUnverified("north-2")))
                        .withRecovery(recovery);
    }

    @Override
    public void checkGroupCreation() {
        if (recovery.awaitsAllNodes()) {
            throw RegionException.createRecoveryRefusal(getName(), List.of("north-2"));
        }
    }

    @Override
    public CompletableFuture<Void> createGroups(Collection<String> groupNames) {
        groupNames.forEach(name -> groups.putIfAbsent(Names.deriveGroupId(name), new Group(name)));
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public RegionIdentity getIdentity() {
        return new RegionIdentity(getName(), getId(), Map.of("north-1", "host:4"), List.of("north-1.example.com:7400"));
    }

    @Override
    public RegionPair findRegionPair() {
        return pair;
    }

    @Override
    public UUID findReplacementId() {
        return replacementId;
    }

    @Override
    public boolean isPeerReachable() {
        return isLinkUp;
    }

    @Override
    public RegionIdentity findPeerIdentity() {
        return peerIdentity;
    }

    @Override
    public RegionPair replacePeer(RegionIdentity peer, boolean issuesOddEpochs, Supplier<Integer> checkChange) {
        return pairWith(peer, issuesOddEpochs, checkChange);
    }

    @Override
    public RegionPair pairWith(RegionIdentity peer, boolean issuesOddEpochs, Supplier<Integer> checkChange) {
        if (pair != null && !pair.peerRegion().equals(peer.name())) {
            throw RegionException.createRefusal("already paired");
        }
        pairingChangeCount = checkChange.get();
        peerIdentity = peer;
        settingsWriteCount.incrementAndGet();
        pair = new RegionPair(getName(), peer.name(), issuesOddEpochs);
        return pair;
    }

    @Override
    public RegionWitness getWitness() {
        return witness;
    }

    @Override
    public void updateWitness(UnaryOperator<RegionWitness> update, Supplier<Integer> checkChange) {
        var _ = checkChange.get();
        witness = update.apply(witness);
        settingsWriteCount.incrementAndGet();
    }

    @Override
    public CuratorFramework getCurator() {
        throw new AssertionError("the API reaches ZooKeeper only through the job store");
    }

    @Override
    public void addControllerListener(ControllerListener listener) {
        throw new AssertionError("the API does not depend on the controller role");
    }
}
