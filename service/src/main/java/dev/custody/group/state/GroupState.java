package dev.custody.group.state;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.CustodyRecord;
import dev.custody.custody.Demotion;
import dev.custody.custody.PeerRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.custody.WitnessTerms;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.ExternalClient;
import dev.custody.group.rpc.GroupReply.HistoryEvent;
import dev.custody.mirror.Layout;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.LayerEditor;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.model.Cbor;
import dev.custody.model.ClientEntries;
import dev.custody.model.GroupSpec;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.RpoHistory;
import dev.custody.model.Stored;
import dev.custody.model.SuspensionReason;
import dev.custody.storage.AddressRange;
import dev.custody.storage.Layers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a group's log determines except its blocks. The fields are the stored form, so renaming one changes
 * the on-disk format.
 */
public final class GroupState {
    public static final Cbor CODEC = new Cbor(List.of(GroupCommand.class));
    /** Every snapshot and backup has a layout, and most are equal. */
    private static final Cbor STATE_CODEC = new Cbor(List.of(), List.of(Layout.class, GroupSpec.class));

    private static final int MAX_CREATION_COUNT = 100;
    private static final int FORMAT_VERSION = 4;

    /** Each region issues one of the epochs up to this one, and needs a second one to replace its content. */
    private static final long MAX_FIRST_EPOCH = 2;

    @Stored("formatVersion")
    private int formatVersion = FORMAT_VERSION;

    @Stored("logIndex")
    private long logIndex;

    /** The last entry that changed the spec or the custody record. */
    @Stored("definitionIndex")
    private long definitionIndex;

    @Stored("lastWriteMillis")
    private long lastWriteMillis = SnapshotChain.NEVER;

    /** Only releases before 0.4.0 stored it. {@link #decode} converts it to a suspension. */
    @Stored("enforcing")
    private @Nullable Boolean enforcing;

    @Stored("paused")
    private boolean paused;

    @Stored("takeoverArmed")
    private boolean takeoverArmed;

    @Stored("takeoverDamping")
    private TakeoverDamping takeoverDamping = TakeoverDamping.NONE;

    @Stored("witnessTerms")
    private WitnessTerms witnessTerms = WitnessTerms.NONE;

    /** From a takeover other than a planned failover's until the peer is a standby that could take over in turn. */
    @Stored("holdSuspended")
    private boolean isHoldSuspended;

    @Stored("completeUntilMillis")
    private long completeUntilMillis;

    @Stored("ruledOutForkId")
    private @Nullable UUID ruledOutForkId;

    /** The blocks that this region's deltas have carried as lost. Null before the first. */
    @Stored("mirroredLosses")
    private @Nullable List<AddressRange> mirroredLosses;

    @Stored("custody")
    private RegionCustody custody = RegionCustody.UNCREATED;

    @Stored("clone")
    private final CloneState clone = new CloneState();

    @Stored("creations")
    private final List<HistoryEvent> creations = new ArrayList<>();

    @Stored("specHistory")
    private final SpecHistory specHistory = new SpecHistory();

    @Stored("chain")
    private final SnapshotChain chain = new SnapshotChain();

    @Stored("resync")
    private final ResyncState resync = new ResyncState();

    @Stored("requests")
    private final RequestTable requests = new RequestTable();

    @Stored("writers")
    private final Map<Integer, WriterState> writers = new TreeMap<>();

    @Stored("owners")
    private final DiskOwners owners = new DiskOwners();

    @Stored("removedDisks")
    private final RemovedDisks removedDisks = new RemovedDisks();

    @Stored("handovers")
    private final Handovers handovers = new Handovers();

    @Stored("serverStops")
    private final ServerStops serverStops = new ServerStops();

    @Stored("timelines")
    private final RecoveryTimelines timelines = new RecoveryTimelines();

    @Stored("rpoHistory")
    private RpoHistory rpoHistory = RpoHistory.EMPTY;

    @Stored("rpoMark")
    private @Nullable RpoMark rpoMark;

    @Stored("unguardedWriters")
    private final UnguardedWriters unguardedWriters = new UnguardedWriters();

    /** Null before the first command that changes it. */
    @Stored("externalClients")
    private @Nullable ExternalClients externalClients;

    @Stored("backups")
    private final BackupTable backups = new BackupTable();

    @Stored("copies")
    private final BackupCopies copies = new BackupCopies();

    @Stored("branch")
    private final PeerBranch branch = new PeerBranch();

    @Stored("pinnedSnapshots")
    private final Map<UUID, Retained> pinnedSnapshots = new LinkedHashMap<>();

    @Stored("unconfirmedChanges")
    private final NavigableMap<Long, AuditedChange> unconfirmedChanges = new TreeMap<>();

    @Stored("strictPolicy")
    private final RpoSuspension suspension = new RpoSuspension();

    public static GroupState decode(byte[] bytes) {
        GroupState state = bytes.length == 0
                ? new GroupState()
                : STATE_CODEC.decode(StateCompression.decompressState(bytes), GroupState.class);
        if (state.formatVersion != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "group state has formatVersion=%d, expected %d".formatted(state.formatVersion, FORMAT_VERSION));
        }
        if (state.enforcing != null) {
            state.suspension.convertEnforcement(state.enforcing, state);
            state.enforcing = null;
        }
        return state;
    }

    public byte[] encode() {
        return STATE_CODEC.encode(this);
    }

    public long getLogIndex() {
        return logIndex;
    }

    public boolean hasSpecOrCustodyChangedAfter(long index) {
        return definitionIndex > index;
    }

    /** Returns the time of the last write since the region was last standby, or null if there is none. */
    public @Nullable Long findLastWriteMillis() {
        return lastWriteMillis == SnapshotChain.NEVER || custody.current().isStandby() ? null : lastWriteMillis;
    }

    public RpoSuspension getSuspension() {
        return suspension;
    }

    /** Returns the suspension's reason if it lets writes pass an RPO that the policy would otherwise hold. */
    public @Nullable SuspensionReason findSuspensionInEffect() {
        return suspension.findReasonInEffect(this);
    }

    /** Returns 0 without a spec. */
    public long getRpoMillis() {
        Layout layout = chain.getLayout();
        return layout == null ? 0 : layout.spec().rpoMillis();
    }

    /** Returns whether the peer is a standby without the snapshot that it acknowledged last. */
    public boolean hasStandbyLostSnapshot() {
        PeerRecord peer = custody.peer();
        return peer != null
                && peer.custody().isStandby()
                && !peer.snapshotIds().contains(chain.getOldest().snapshot().id());
    }

    boolean isPaused() {
        return paused;
    }

    /** Returns whether no snapshot may be taken or sent: on an operator's order, or because writable disks are incomplete. */
    public boolean isMirrorSuspended() {
        return paused || hasWritableOrigin();
    }

    /** The origins of one change are all writable or all read-only. */
    boolean hasWritableOrigin() {
        CloneOrigin origin = getOrigin();
        return origin != null && origin.acceptsWrites();
    }

    /** See {@link Layout#listIncompleteDisks}. */
    public List<Integer> listIncompleteDisks() {
        Layout layout = chain.getLayout();
        return layout == null ? List.of() : layout.listIncompleteDisks();
    }

    /** Returns whether a standby last heard that the group is protected, and may take over automatically. */
    public boolean isTakeoverArmed() {
        return takeoverArmed;
    }

    public TakeoverDamping getTakeoverDamping() {
        return takeoverDamping;
    }

    public WitnessTerms getWitnessTerms() {
        return witnessTerms;
    }

    /** The standby relies on {@code on_isolation: hold} for as long as its snapshot has it. Without a peer, none can take over. */
    public boolean needsWriteLease() {
        return !isHoldSuspended
                && custody.peer() != null
                && chain.listLayouts().stream()
                        .anyMatch(layout -> layout.spec().onIsolation() == GroupSpec.OnIsolation.HOLD);
    }

    public List<AddressRange> listMirroredLosses() {
        return Objects.requireNonNullElse(mirroredLosses, List.of());
    }

    /** Returns the last logged time at which this standby was complete, or 0. */
    public long getCompleteUntilMillis() {
        return completeUntilMillis;
    }

    /** Returns the backup that a takeover recovers from, if the stand-down that made it left no snapshot. */
    public @Nullable StoredBackup findRecoveryBackup() {
        return custody.atFork() && chain.getLayout() == null ? resync.findLatestBackup(backups) : null;
    }

    public boolean isDeleted() {
        Layout layout = chain.getLayout();
        return layout != null && layout.spec().describesDeletedGroup();
    }

    /** Returns the origin that is copied first, or null if no disk reads from one. */
    public @Nullable CloneOrigin getOrigin() {
        return clone.getOrigin();
    }

    /** Returns null if the disk holds all its blocks. */
    public @Nullable CloneOrigin findOrigin(int diskNumber) {
        return clone.findOrigin(diskNumber);
    }

    public boolean hasOrigin(String requestId) {
        return clone.listOrigins().stream()
                .anyMatch(origin -> origin.requestId().equals(requestId));
    }

    /** The data that a restored group still reads from its backup is on its disks, and not in its layers. */
    public long getUncopiedBytes() {
        return clone.listOrigins().stream()
                .mapToLong(CloneOrigin::uncopiedBytes)
                .sum();
    }

    /** Lists the origins that have not confirmed the release of their backup. */
    public List<CloneOrigin> listFormerOrigins() {
        return clone.listFormerOrigins();
    }

    public RegionCustody getCustody() {
        return custody;
    }

    public SnapshotChain getChain() {
        return chain;
    }

    public PeerBranch getBranch() {
        return branch;
    }

    public boolean usesSplitMirroring() {
        Layout layout = chain.getLayout();
        return layout != null && layout.spec().splitMirroring();
    }

    /** Returns where this region stages deltas. One that holds custody never takes them on its disks. */
    public @Nullable SnapshotChain findDeltaDestination() {
        return custody.current().isStandby() ? chain : branch.getHistory();
    }

    /** Returns the snapshot on which the peer would stage a delta, or null if none can start from it. */
    public @Nullable Retained findDeltaBase() {
        return new SharedHistory(custody, chain, ruledOutForkId).findDeltaBase();
    }

    /** Returns the snapshot from which a resync's size is counted: the peer's branch during a split, and otherwise the oldest. */
    public Retained getMirroredSnapshot() {
        return Objects.requireNonNullElse(custody.isSplit() ? findDeltaBase() : null, chain.getOldest());
    }

    public ResyncState getResync() {
        return resync;
    }

    public RequestTable getRequests() {
        return requests;
    }

    public WriterState getWriter(int diskNumber) {
        return writers.getOrDefault(diskNumber, WriterState.NONE);
    }

    public UnguardedWriters getUnguardedWriters() {
        return unguardedWriters;
    }

    public ExternalClients getExternalClients() {
        return externalClients == null ? new ExternalClients() : externalClients;
    }

    /** Returns whether the client of {@code attachment} may have cached other content than the disk holds. */
    public boolean refusesWrites(Attachment attachment) {
        ExternalClient client = attachment.client();
        if (unguardedWriters.refusesWrites(attachment) || (client != null && client.isStale())) {
            return true;
        }
        if (attachment.handoverConnectionId() == null) {
            return isClientFenced(attachment.diskNumber(), client);
        }
        // A handover's target can share its identity with an earlier writer, so only the connections since the handover
        // count.
        return externalClients != null
                && externalClients.isReplacedOnOtherDisk(
                        attachment.diskNumber(), writer -> handovers.sharesCompletion(attachment, writer));
    }

    /** Returns whether {@code client} may be a server that another one has replaced, or that used other content in the peer region. */
    public boolean isClientFenced(int diskNumber, @Nullable ExternalClient client) {
        return client != null
                && externalClients != null
                && (externalClients.mayComeFromPeer(client)
                        || externalClients.isFenced(diskNumber, client, chain.getLayout()));
    }

    /** Names the clients that could reconnect in this region. {@code recoveryTerm} is the placement's. */
    public ClientEntries describeClientEntries(long recoveryTerm) {
        List<String> stale = unguardedWriters.listStaleWriters(recoveryTerm);
        List<String> current = unguardedWriters.listCurrentWriters(writers.keySet(), chain.getLayout());
        List<String> fenced =
                retainsServedContent() ? getExternalClients().listFencedClients(chain.getLayout()) : List.of();
        return mayHaveCurrentWriters()
                ? ClientEntries.abbreviateLists(stale, current, fenced)
                : ClientEntries.abbreviateLists(
                        Stream.concat(stale.stream(), current.stream()).toList(), List.of(), fenced);
    }

    /** Lists the stale and the fenced clients of {@link #describeClientEntries} in full. */
    public List<String> listRefusedClients(long recoveryTerm) {
        List<String> clients = new ArrayList<>(unguardedWriters.listStaleWriters(recoveryTerm));
        if (!mayHaveCurrentWriters()) {
            clients.addAll(unguardedWriters.listCurrentWriters(writers.keySet(), chain.getLayout()));
        }
        if (retainsServedContent()) {
            clients.addAll(getExternalClients().listFencedClients(chain.getLayout()));
        }
        return clients;
    }

    /** Names the peer's clients that a takeover would make stale, because the disks may lack their last writes. */
    public @Nullable String findPeerClientsAtTakeover() {
        return custody.current().isStandby()
                        && !custody.holdsFinalSnapshot(
                                chain.getNewest().snapshot().id())
                ? unguardedWriters.findReportedPeerClients()
                : null;
    }

    /** Lists the connections to {@code GROUP/DISK} that have attached to the disks' present content. */
    public List<Long> listCurrentConnectionIds() {
        return mayHaveCurrentWriters() ? unguardedWriters.listCurrentConnectionIds() : List.of();
    }

    /** Returns whether the region serves other content after {@code command} than it last served. */
    public boolean isContentReplacedBy(GroupCommand command) {
        return command instanceof GroupCommand.Create
                || command instanceof GroupCommand.CreateClone
                || command instanceof GroupCommand.RestoreInPlace
                || (command instanceof GroupCommand.TakeOver && !retainsServedContent());
    }

    /** Returns whether a release before 0.4.0, which marked no client as stale, may have replaced the content under a listed one. */
    public boolean mayHaveUnmarkedWriters() {
        return !unguardedWriters.isStalenessTracked() && custody.current().epoch() > MAX_FIRST_EPOCH;
    }

    private boolean mayHaveCurrentWriters() {
        return retainsServedContent() && !mayHaveUnmarkedWriters();
    }

    private boolean retainsServedContent() {
        return !custody.current().isStandby() && !isDeleted();
    }

    public ServerStops getServerStops() {
        return serverStops;
    }

    public RpoHistory getRpoHistory() {
        return rpoHistory;
    }

    /** Returns the history with {@code segment}, and changes nothing. */
    public RpoHistory extendRpoHistory(RpoHistory.Segment segment) {
        Layout layout = chain.getLayout();
        return layout == null
                ? rpoHistory.withSegment(segment)
                : rpoHistory.withSegment(segment, layout.getIncarnation());
    }

    public @Nullable RpoMark findRpoMark() {
        return rpoMark;
    }

    public RecoveryTimelines getTimelines() {
        return timelines;
    }

    /** Returns null unless the region is active, and has logged the timeline of that activation. */
    public @Nullable RecoveryTimeline findActiveTimeline() {
        return custody.current().isActive() ? timelines.findActivation(custody.activeSinceEpoch()) : null;
    }

    public List<String> listDependencies() {
        Layout layout = chain.getLayout();
        return layout == null ? List.of() : layout.spec().startAfter();
    }

    /** Returns whether the servers must not start yet. Only the first start of an activation waits for {@code start_after}. */
    public boolean awaitsDependencies() {
        RecoveryTimeline timeline = findActiveTimeline();
        return !listDependencies().isEmpty()
                && (timeline == null || timeline.startup().startMillis() == null);
    }

    public RemovedDisks getRemovedDisks() {
        return removedDisks;
    }

    public Handovers getHandovers() {
        return handovers;
    }

    /** Returns whether a gateway other than {@code gatewayId} has written since {@code attachment} was granted. */
    public boolean isStale(Attachment attachment, long gatewayId) {
        return getWriter(attachment.diskNumber()).isStale(handovers.resolveAttachIndex(attachment), gatewayId);
    }

    /** Ends the disk's session, and makes all earlier attachments stale. */
    void fenceWriter(int diskNumber) {
        writers.put(diskNumber, new WriterState(0, 0, 0, logIndex, logIndex));
        unguardedWriters.recordTrackedSession(diskNumber);
    }

    void assignDisks(GroupCommand.AssignDisks assignment) {
        owners.apply(logIndex, assignment);
        serverStops.removePredecessor(assignment);
    }

    public DiskOwners getOwners() {
        return owners;
    }

    public BackupCopies getCopies() {
        return copies;
    }

    public BackupTable getBackups() {
        return backups;
    }

    public RecoveryPoints getPoints() {
        return new RecoveryPoints(backups, chain);
    }

    /** Returns whether an entry after {@code index} may have changed the disks or the spec. */
    public boolean hasContentChangedAfter(long index) {
        return hasSpecOrCustodyChangedAfter(index)
                || writers.values().stream().anyMatch(writer -> writer.lastWriteIndex() > index);
    }

    public List<StoredBackup> listBackups() {
        return backups.listBackups();
    }

    public @Nullable StoredBackup findBackup(String backupId) {
        return backups.findBackup(backupId);
    }

    /** Resolves an ID for a read or a restore. */
    public @Nullable StoredBackup findBackupOrFork(String backupId) {
        return backups.findBackupOrFork(backupId);
    }

    /** Also returns null if a reseed has since stored {@code snapshotId} in another layer, so that it is pinned again. */
    public @Nullable Retained findPinnedSnapshot(UUID snapshotId) {
        Retained pinned = pinnedSnapshots.get(snapshotId);
        Retained current = chain.findSnapshot(snapshotId);
        return pinned != null && current != null && current.layerId() != pinned.layerId() ? null : pinned;
    }

    public List<UUID> listPinnedSnapshotIds() {
        return List.copyOf(pinnedSnapshots.keySet());
    }

    /** Returns the changes that the audit trail may lack, by log index. */
    public NavigableMap<Long, AuditedChange> getUnconfirmedChanges() {
        return unconfirmedChanges;
    }

    public SpecHistory getSpecHistory() {
        return specHistory;
    }

    public List<HistoryEvent> listHistory() {
        return Stream.concat(creations.stream(), requests.listCustodyChanges().stream())
                .sorted(Comparator.comparingLong(HistoryEvent::epoch))
                .toList();
    }

    public PeerRecord toPeerRecord(long resumedTerm, long resumedIndex) {
        Demotion demotion = custody.demotion();
        boolean isReseeding = demotion != null && demotion.reseed();
        PeerRecord peer = custody.peer();
        return new PeerRecord(
                logIndex,
                custody.current(),
                isReseeding ? List.of(Snapshot.INITIAL.id()) : chain.listSnapshotIds(),
                isReseeding || custody.atFork(),
                isReseeding ? null : branch.findNewestId(),
                custody.epochFloor(),
                resumedTerm,
                resumedIndex,
                peer == null ? 0 : peer.resumedTerm(),
                witnessTerms,
                peer == null ? 0 : peer.witnessTerms().settingsVersion());
    }

    /** See {@link SharedHistory#findLikelyFork}. */
    public @Nullable Retained findLikelyFork() {
        return new SharedHistory(custody, chain, ruledOutForkId).findLikelyFork();
    }

    /** See {@link SharedHistory#findAssumedForkId}. */
    public @Nullable UUID findAssumedForkId() {
        return new SharedHistory(custody, chain, ruledOutForkId).findAssumedForkId();
    }

    public Set<Long> listRetainedLayerIds() {
        Set<Long> layerIds = new TreeSet<>();
        chain.collectLayerIds(layerIds);
        backups.collectLayerIds(layerIds);
        copies.collectLayerIds(layerIds);
        branch.collectLayerIds(layerIds);
        pinnedSnapshots.values().forEach(pinned -> layerIds.add(pinned.layerId()));
        layerIds.remove(Layers.EMPTY);
        return layerIds;
    }

    public void apply(long index, GroupCommand command, LayerEditor editor) {
        CustodyRecord before = custody.current();
        long previousActiveSinceEpoch = custody.activeSinceEpoch();
        Layout previousLayout = chain.getLayout();
        Layout forkLayout = command instanceof GroupCommand.Seal ? findStandDownForkLayout() : null;
        boolean isContentReplaced = isContentReplacedBy(command);
        if (isContentReplaced) {
            removedDisks.forgetRemovals();
            getExternalClients().forgetDisks();
            if (!(command instanceof GroupCommand.TakeOver)) {
                getExternalClients().fencePeerHosts();
            }
        }
        if (command instanceof GroupCommand.ClearUnguardedWriters && unguardedWriters.hasStalePeerClients()) {
            getExternalClients().admitPeerClients();
        }
        if (command instanceof GroupCommand.TakeOver) {
            unguardedWriters.recordTakeover(findPeerClientsAtTakeover());
        }
        applyCommand(index, command, editor);
        if (isContentReplaced && chain.getLayout() != null) {
            getExternalClients().inheritPeerWriters(chain.getLayout(), command instanceof GroupCommand.TakeOver);
        }
        boolean cancelsPurges = command instanceof GroupCommand.Seal && backups.cancelPurges(forkLayout);
        if (cancelsPurges
                || !Objects.equals(previousLayout, chain.getLayout())
                || command instanceof GroupCommand.BeginIncomingCopy
                || command instanceof GroupCommand.KeepBranch) {
            recordGroupDeletion();
        }
        if (chain.getLayout() != null) {
            backups.recordLayoutChange(previousLayout, chain.getLayout(), command);
        }
        // Before 0.4.0, which confirms the suspension, a new group inherited the pause of a deleted one.
        if (suspension.isConfirmed()
                && (command instanceof GroupCommand.Create || command instanceof GroupCommand.CreateClone)) {
            paused = false;
        }
        suspension.applyCommand(command, this);
        if (custody.activeSinceEpoch() != previousActiveSinceEpoch) {
            owners.removeOwners();
            handovers.removeHandovers(index);
        } else if (command instanceof GroupCommand.ChangeSpec) {
            handovers.recordSpecChange(index, previousLayout, chain.getLayout(), owners);
        }
        if (command instanceof GroupCommand.ChangeSpec
                || command instanceof GroupCommand.ConfirmSpec
                || !before.equals(custody.current())) {
            definitionIndex = index;
        }
        AuditedChange change = AuditedChange.describeCommand(command, before, custody.current());
        if (change != null) {
            change.addToQueue(index, unconfirmedChanges);
        }
    }

    /** Returns whether writes are paced and held rather than take the lag past the RPO. */
    public boolean holdsObjective() {
        return suspension.holdsObjective(this);
    }

    /** A reseed's fork is empty, so it uses the newest snapshot that both regions retain. Returns null without one. */
    private @Nullable Layout findStandDownForkLayout() {
        Demotion demotion = custody.demotion();
        PeerRecord peer = custody.peer();
        if (demotion == null) {
            return null;
        }
        SnapshotChain.Retained fork = demotion.reseed() && peer != null
                ? chain.findSnapshot(peer.findFork(chain.listSnapshotIds()))
                : chain.findBase(demotion.forkSnapshotId());
        return fork == null ? null : fork.snapshot().layout();
    }

    private void recordGroupDeletion() {
        Layout layout = chain.getLayout();
        if (layout != null) {
            backups.recordGroupDeletion(layout);
            copies.recordGroupDeletion(layout);
        }
    }

    private void applyCommand(long index, GroupCommand command, LayerEditor editor) {
        logIndex = index;
        switch (command) {
            case GroupCommand.WriteBlocks(int diskNumber, long sequence, long timeMillis) -> {
                writers.put(diskNumber, getWriter(diskNumber).recordWrite(index, sequence));
                lastWriteMillis = timeMillis;
                chain.writeHead(timeMillis, editor);
            }
            case GroupCommand.ReplaceWriter(int diskNumber, long sessionId, long gatewayId, boolean isTracked) -> {
                writers.put(diskNumber, getWriter(diskNumber).openSession(index, sessionId, gatewayId));
                if (isTracked) {
                    unguardedWriters.recordTrackedSession(diskNumber);
                }
            }
            case GroupCommand.UnguardedWriterCommand writerCommand -> {
                unguardedWriters.apply(writerCommand, requests, writers.keySet(), chain.getLayout());
                if (writerCommand instanceof GroupCommand.RecordLossyRecovery) {
                    owners.recordRecovery(index);
                }
            }
            case GroupCommand.ExternalClientCommand clientCommand -> {
                externalClients = getExternalClients();
                externalClients.apply(index, clientCommand, custody.current(), chain.getLayout());
            }
            case GroupCommand.HandoverCommand handoverCommand -> handovers.apply(index, handoverCommand, this);
            case GroupCommand.ClaimDisk claim -> {
                owners.claimDisk(claim);
                handovers.recordClaim(index, claim, owners);
            }
            case GroupCommand.AssignDisks assignment -> {
                assignDisks(assignment);
                handovers.recordNewOwner(index, assignment.diskNumbers(), owners);
            }
            case GroupCommand.StopInstances stop -> {
                owners.recordKills(stop.listKills());
                serverStops.recordStops(index, stop);
            }
            case GroupCommand.RemoveInstances removal -> {
                owners.removeInstances(index, removal);
                serverStops.removeStops(removal.instanceIds());
            }
            case GroupCommand.Create create -> {
                creations.add(
                        create.audit() == null
                                ? new HistoryEvent("create", create.epoch(), create.timeMillis(), "", "")
                                : create.audit().toHistoryEvent(create.epoch()));
                creations
                        .subList(0, Math.max(0, creations.size() - MAX_CREATION_COUNT))
                        .clear();
                clone.attachOrigins(create.origins());
                if (create.clearsLastWrite()) {
                    lastWriteMillis = SnapshotChain.NEVER;
                }
                custody = beginTransition(editor)
                        .applyCreation(
                                Layout.create(create.spec()), create.epoch(), create.takeoverId(), create.timeMillis());
                clone.markIncompleteDisks(chain, create.timeMillis());
            }
            case GroupCommand.CreateClone(
                    RequestTable.Entry request,
                    CloneOrigin newOrigin,
                    UUID takeoverId,
                    boolean clearsLastWrite) -> {
                if (clearsLastWrite) {
                    lastWriteMillis = SnapshotChain.NEVER;
                }
                requests.putEntry(request);
                clone.attachOrigins(List.of(newOrigin));
                custody = beginTransition(editor)
                        .applyCreation(
                                requireNonNull(newOrigin.layout()),
                                request.result().epoch(),
                                takeoverId,
                                request.timeMillis());
                getPoints().continueLineage(newOrigin);
            }
            case GroupCommand.FillGap(long timeMillis) -> chain.writeHead(timeMillis, editor);
            case GroupCommand.CloneCommand cloneCommand -> clone.apply(cloneCommand);
            case GroupCommand.CompleteDisk completion -> clone.completeDisk(completion, chain);
            case GroupCommand.BeginClone begin -> {
                beginTransition(editor).applyBeginClone(begin);
                timelines.putTimeline(begin.timeline());
            }
            case GroupCommand.RecordRpo record -> {
                record.segments().forEach(segment -> rpoHistory = extendRpoHistory(segment));
                rpoMark = record.mark();
            }
            case GroupCommand.RecordTimeline record -> timelines.putTimeline(record.timeline());
            case GroupCommand.CreateRecoveryPoint point ->
                beginTransition(editor).applyRecoveryPoint(point);
            case GroupCommand.AdvanceRetentionClock advance -> backups.advanceClock(advance, getPoints());
            case GroupCommand.BackupCommand backupCommand -> backups.apply(backupCommand, requests);
            case GroupCommand.DeleteGroup deletion -> {
                custody = beginTransition(editor).applyDeletion(deletion);
                clone.detachOrigins();
                paused = false;
            }
            case GroupCommand.RestoreInPlace restore ->
                custody = beginTransition(editor).applyRestore(restore);
            case GroupCommand.CopyCommand copyCommand -> copies.apply(index, copyCommand, this, editor);
            case GroupCommand.BranchCommand branchCommand -> branch.apply(index, branchCommand, this, editor);
            case GroupCommand.SetPaused(RequestTable.Entry request, boolean isPaused) -> {
                requests.putEntry(request);
                paused = isPaused;
            }
            case GroupCommand.ChangeSpec change -> {
                timelines.recordSpecChange(
                        custody.activeSinceEpoch(),
                        requireNonNull(chain.getLayout()).spec(),
                        change);
                removeDisks(change, editor);
                clone.attachOrigins(change.origins());
                chain.changeSpec(
                        change.spec(), change.timeMillis(), backups.getClock().hasSecondLevel());
                clone.markIncompleteDisks(chain, change.timeMillis());
                if (change.audit() != null) {
                    specHistory.addChange(change.audit(), custody.current().epoch());
                }
            }
            case GroupCommand.ConfirmSpec _ -> {}
            case GroupCommand.TakeOver takeOver -> {
                isHoldSuspended =
                        !custody.isFailoverTarget(chain.getNewest().snapshot().id());
                if (custody.current().isStandby()) {
                    lastWriteMillis = SnapshotChain.NEVER;
                    completeUntilMillis = 0;
                }
                custody = beginTransition(editor)
                        .applyTakeover(
                                takeOver.request(),
                                takeOver.takeoverId(),
                                findLoggedBackup(takeOver),
                                takeOver.recoveryBackupId() != null);
                timelines.putTimeline(takeOver.timeline());
            }
            case GroupCommand.Release release -> {
                custody = beginTransition(editor).applyRelease(release.request(), release.finalSnapshotId());
                timelines.putTimeline(release.timeline());
                // A handover needs the final snapshot.
                paused = false;
            }
            case GroupCommand.BeginStandDown begin ->
                custody = beginTransition(editor).applyBeginStandDown(begin, resync);
            case GroupCommand.Seal seal -> {
                custody = beginTransition(editor).applySeal(seal, resync, copies);
                paused = false;
            }
            case GroupCommand.CloseAttempt(RequestTable.Entry request) -> requests.putEntry(request);
            case GroupCommand.ObservePeer observation -> {
                if (observation.isRolledBack()) {
                    custody = custody.raiseEpochFloor();
                    backups.resendHoldRecords();
                    backups.offerPointsAgain();
                    unguardedWriters.recordPeerRollback();
                    getExternalClients().recordPeerRollback();
                }
                custody = beginTransition(editor).applyPeerRecord(observation.peer(), observation.lacksPoint() != null);
                isHoldSuspended &= !custody.isFollowedByPeer();
                getExternalClients().recordPeerCheck(observation.peer().checkedPeerTerm());
            }
            case GroupCommand.ConfirmAudit confirmation ->
                unconfirmedChanges.headMap(confirmation.logIndex(), true).clear();
            case GroupCommand.RecordCompleteness(long timeMillis) -> completeUntilMillis = timeMillis;
            case GroupCommand.TrimHistory _ -> requests.trimEntries();
            case GroupCommand.RuleOutFork(UUID snapshotId) -> ruledOutForkId = snapshotId;
            case GroupCommand.RecordMirroredLosses(List<AddressRange> ranges) -> mirroredLosses = ranges;
            case GroupCommand.RecordWriteAges _ -> {}
            case GroupCommand.ArmTakeover(boolean armed) -> takeoverArmed = armed;
            case GroupCommand.SetWitnessTerms(WitnessTerms terms) -> witnessTerms = terms;
            case GroupCommand.SetTakeoverDamping(TakeoverDamping damping) -> takeoverDamping = damping;
            case GroupCommand.SetEnforcement _, GroupCommand.SetSuspension _, GroupCommand.EndReseedSuspension _ -> {}
            case GroupCommand.TakeSnapshot(UUID snapshotId, long timeMillis) -> {
                chain.freezeHead(snapshotId, custody.current().epoch(), timeMillis);
                chain.openHead(index, editor);
            }
            case GroupCommand.SetResyncPriority priority -> resync.setPriority(priority);
            case GroupCommand.StageChunk chunk ->
                custody = beginTransition(editor).applyChunk(chunk, resync);
            case GroupCommand.PinSnapshot(UUID snapshotId) ->
                pinnedSnapshots.put(snapshotId, requireNonNull(chain.findSnapshot(snapshotId)));
            case GroupCommand.UnpinSnapshot(UUID snapshotId) -> pinnedSnapshots.remove(snapshotId);
            case GroupCommand.RebuildReplicas(var _, String requestId) -> requests.recordRebuild(requestId);
        }
    }

    /** Precedes the change of the layout. The entry's blocks erase the disks. */
    private void removeDisks(GroupCommand.ChangeSpec change, LayerEditor editor) {
        Layout layout = requireNonNull(chain.getLayout(), "a group is created before its spec changes");
        List<Integer> diskNumbers = layout.listDiskNumbersMissingIn(change.spec());
        for (int diskNumber : diskNumbers) {
            removedDisks.recordRemoval(
                    logIndex,
                    diskNumber,
                    layout.isManagedDisk(diskNumber) && !getExternalClients().hasEpochClient(diskNumber));
            getExternalClients().forgetDisk(diskNumber);
            owners.removeOwner(logIndex, diskNumber);
            fenceWriter(diskNumber);
        }
        if (!diskNumbers.isEmpty()) {
            clone.detachDisks(diskNumbers);
            chain.writeHead(change.timeMillis(), editor);
        }
    }

    private @Nullable StoredBackup findLoggedBackup(GroupCommand.TakeOver takeOver) {
        if (takeOver.recoveryBackupId() != null) {
            return backups.findBackup(takeOver.recoveryBackupId());
        }
        return custody.atFork() && chain.getLayout() == null ? resync.findByLatestRequestId(backups) : null;
    }

    private CustodyTransitions beginTransition(LayerEditor editor) {
        return new CustodyTransitions(logIndex, custody, chain, requests, backups, branch, editor);
    }
}
