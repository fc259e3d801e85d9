package dev.custody.group.primary;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.custody.CustodyRules;
import dev.custody.custody.PeerRecord;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.CommandCodec;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RequestTable;
import dev.custody.mirror.SnapshotChain.LayerEditor;
import dev.custody.model.BlockBatch;
import dev.custody.model.ClientEntries;
import dev.custody.model.CommandResult;
import dev.custody.model.FeatureLevels;
import dev.custody.model.JobAction;
import dev.custody.model.LogPosition;
import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.RecoveryState;
import dev.custody.model.RegionPair;
import dev.custody.replication.ReplicatedLog;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.runtime.flow.WaitMeter;
import dev.custody.runtime.flow.WaitTimes;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.StateBudget;
import dev.custody.witness.WitnessAgent;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of a primary share during one term. Decisions use the <em>proposed</em> state, which includes entries
 * still being replicated. Anything that leaves the group uses the <em>committed</em> state, or waits for the commit.
 */
public final class PrimaryContext {
    private static final RecoveryState.Gap NO_RESUMPTION = new RecoveryState.Gap(new LogPosition(0, 0), 0, false);

    private final Placement placement;
    private final ReplicatedLog log;
    private final GroupState committed;
    private final GroupState proposed;
    private final Layers layers;
    private final ShardContext shard;
    private final ScanQueue scans;
    private final GroupSpace space;
    private final StateBudget stateBudget;
    private final WriteAdmission admission;
    private final LogLimits logLimits;
    private final AdmissionQueue writeQueue;
    private final AdmissionQueue readQueue;

    /** Separate from {@link #writeQueue}, whose first write may be waiting for a chunk of a clone's origin. */
    private final AdmissionQueue chunkQueue;

    private final ChangeSizes changeSizes = new ChangeSizes(this);
    private final BackupReaders backupReaders;
    private boolean stopped;

    public PrimaryContext(
            Placement placement,
            ReplicatedLog log,
            GroupState committed,
            Layers layers,
            ShardContext shard,
            WriteAdmission writeAdmission,
            ScanQueue scans,
            GroupSpace space,
            StateBudget stateBudget) {
        this.placement = placement;
        this.log = log;
        this.committed = committed;
        this.proposed = GroupState.decode(committed.encode());
        this.layers = layers;
        this.shard = shard;
        this.scans = scans;
        this.backupReaders = new BackupReaders(shard.loop(), proposed.getBackups());
        this.space = space;
        this.stateBudget = stateBudget;
        this.admission = writeAdmission;
        this.logLimits = new LogLimits(admission, placement.groupId());
        this.writeQueue = logLimits.createQueue(admission.createWriteMeter());
        this.readQueue = new AdmissionQueue(admission, new WaitMeter(shard.loop(), new WaitTimes()));
        this.chunkQueue = logLimits.createQueue(admission.createChunkMeter());
    }

    public BackupReaders getBackupReaders() {
        return backupReaders;
    }

    public UUID getGroupId() {
        return placement.groupId();
    }

    public String getGroupName() {
        return placement.groupName();
    }

    /** The removal of the home node replaces it without a new term. */
    String getHomeNode() {
        return requireNonNullElse(shard.catalog().findPlacement(getGroupId()), placement)
                .homeNode();
    }

    String getNodeName() {
        return shard.regionNetwork().getLocalNode().name();
    }

    public List<NodeId> listInSyncMembers() {
        return requireNonNullElse(shard.catalog().findPlacement(getGroupId()), placement)
                .inSync();
    }

    /** Returns whether this is the primary of {@code term}, or has succeeded it through handovers alone. */
    boolean continuesTerm(long term) {
        return placement.failoverTerm() <= term && term <= log.getTerm();
    }

    /** Returns the term of the latest recovery with data loss, or start from old media; 0 without one. */
    public long getRecoveryTerm() {
        return Math.max(placement.recoveryTerm(), proposed.getUnguardedWriters().getLoggedRecoveryTerm());
    }

    /** Call it at the start of the term. */
    public void logRecoveryTerm() {
        if (placement.recoveryTerm() > proposed.getUnguardedWriters().getLoggedRecoveryTerm()) {
            propose(new GroupCommand.RecordLossyRecovery(placement.recoveryTerm()));
        }
    }

    /** Logs the latest resumption from the disks once, unless the peer has checked it. A drill has no peer. */
    public void logUncheckedResumption(boolean needsConfirmation) {
        PeerRecord peer = proposed.getCustody().peer();
        long resumedTerm = getResumption().resumedTerm();
        if (resumedTerm != 0
                && resumedTerm != proposed.getExternalClients().getResumedTerm()
                && (peer == null || peer.checkedPeerTerm() != resumedTerm)
                && !Names.isDrillName(getGroupName())
                && hasFeatureLevel(FeatureLevels.SECOND)) {
            propose(new GroupCommand.RecordResumption(resumedTerm, needsConfirmation));
        }
    }

    /** Returns the latest log comparison, other than that of a new group. */
    public RecoveryState.Gap getResumption() {
        List<RecoveryState.Gap> gaps = placement.recovery().gaps();
        return gaps.isEmpty() || gaps.getLast().lastPosition().index() == 0 ? NO_RESUMPTION : gaps.getLast();
    }

    /** Describes the committed state. */
    public PeerRecord buildPeerRecord() {
        RecoveryState.Gap resumption = getResumption();
        return committed.toPeerRecord(
                resumption.resumedTerm(), resumption.lastPosition().index());
    }

    public ReplicatedLog getLog() {
        return log;
    }

    public GroupState getCommitted() {
        return committed;
    }

    public GroupState getProposed() {
        return proposed;
    }

    public long getProposedEpoch() {
        return proposed.getCustody().current().epoch();
    }

    /** Creates an entry of the request table with the present time. */
    public RequestTable.Entry createEntry(
            String requestId, @Nullable JobAction action, int attemptNumber, String operator, CommandResult result) {
        return new RequestTable.Entry(
                requestId, action, attemptNumber, operator, getLoop().getWallClockMillis(), result);
    }

    /** Creates an attempt that no job of this region has dispatched. */
    public GroupRequest.Attempt createAttempt(String requestId, int number, String operator) {
        long recordCount = proposed.getRequests().getRecordCount();
        return new GroupRequest.Attempt(
                requestId, number, getLog().getTerm(), getProposedEpoch(), recordCount, operator, false);
    }

    public Layers getLayers() {
        return layers;
    }

    /** Returns the layers for work that continues past the blocks that no running replica can supply. */
    public Layers getLayersWithLostBlocks() {
        return layers.markLostBlocks(log::isLost, true);
    }

    /** Returns the layers for a stored copy, whose markers are permanent, so it waits for every absent replica and every failed read. */
    public Layers getLayersForStoredCopy() {
        return layers.markLostBlocks(log::isLostOnAllReplicas, false);
    }

    public ChangeSizes getChangeSizes() {
        return changeSizes;
    }

    public GroupSpace getSpace() {
        return space;
    }

    StateBudget getStateBudget() {
        return stateBudget;
    }

    public EventLoop getLoop() {
        return shard.loop();
    }

    public RegionPair getRegions() {
        return requireNonNull(shard.regionPair().get(), "a group exists in a region that is not paired");
    }

    public boolean hasFeatureLevel(int featureLevel) {
        return getRegions().featureLevel() >= featureLevel;
    }

    public WitnessAgent getWitness() {
        return shard.witness();
    }

    public CustodyRules getRules() {
        return new CustodyRules(getGroupName(), getRegions());
    }

    public UUID generateId() {
        return new UUID(getLoop().getRandom().nextLong(), getLoop().getRandom().nextLong());
    }

    /** With 1,000 points in one epoch, two equal random suffixes are not rare enough, so it checks the proposed state. */
    public String generateBackupId() {
        String backupId = Names.formatBackupId(
                getGroupName(),
                proposed.getCustody().current().epoch(),
                getLoop().getRandom().nextInt());
        return proposed.findBackup(backupId) == null ? backupId : generateBackupId();
    }

    /** Describes the proposed state. */
    public ClientEntries describeClientEntries() {
        return proposed.describeClientEntries(getRecoveryTerm());
    }

    public void propose(GroupCommand command) {
        propose(command, null);
    }

    public void propose(GroupCommand command, @Nullable BlockBatch blocks) {
        // These are entries of their own, so that the entries of releases up to 0.3.0 replay with their original
        // effect.
        if (proposed.isContentReplacedBy(command) && describeClientEntries().describeAllClients() != null) {
            propose(new GroupCommand.MarkWritersStale());
        }
        // No client can have attached to the new content before that resumption.
        if (proposed.isContentReplacedBy(command)) {
            logUncheckedResumption(false);
        }
        if (command instanceof GroupCommand.ObservePeer observation
                && proposed.getCustody().isRollbackReportedBy(observation.peer())) {
            recordRollback();
        }
        log.append(CommandCodec.encodeCommand(command), blocks);
        proposed.apply(log.getLastIndex(), command, DiscardingEditor.INSTANCE);
        if (blocks != null) {
            boolean isStandby = proposed.getCustody().current().isStandby();
            admission.chargeEntry(
                    logLimits,
                    isStandby ? TrafficClass.MIRROR : TrafficClass.FOREGROUND,
                    blocks.getByteCount(),
                    blocks.getExtentCount());
        }
    }

    /** A region that holds custody keeps its epoch, so only a new recovery term fences the servers that ran before. */
    private void recordRollback() {
        propose(new GroupCommand.RecordLostWriters());
        RecoveryState.Gap resumption = getResumption();
        boolean isLossAccepted = getRecoveryTerm() > resumption.lastPosition().term();
        if (!proposed.getCustody().current().isStandby() && !isLossAccepted) {
            propose(new GroupCommand.RecordLossyRecovery(log.getTerm()));
        }
    }

    /** Runs {@code output} once the proposed state that it is based on is committed and known to be current. */
    public void publish(Runnable output) {
        log.runAfterCommit(() -> log.runUnderLease(output));
    }

    /** Runs {@code logChunk} when the store can take a chunk, unless this primary has stopped by then. */
    public void runWhenAdmitted(Runnable logChunk) {
        chunkQueue.submitWrite(() -> logLimits.runIfWithinLimits(logChunk));
    }

    /** Returns the queue in which all clients' writes wait. */
    public AdmissionQueue getWriteQueue() {
        return writeQueue;
    }

    /** Returns the queue in which clients' reads wait for the group's limits. */
    public AdmissionQueue getReadQueue() {
        return readQueue;
    }

    public LogLimits getLogLimits() {
        return logLimits;
    }

    public WaitMeter createWriteMeter() {
        return admission.createWriteMeter();
    }

    /** Runs {@code scan} until it ends or this primary stops. */
    public void startScan(ScanQueue.Scan scan) {
        scans.startScan(scan, this::isStopped);
    }

    public void yieldToBulkTransfer() {
        scans.yieldToBulkTransfer();
    }

    /** Starts the repair, and returns the error for the request that found the damage. */
    public DiskError reportCorruption(CorruptDataException exception) {
        return log.reportDamage(exception) ? DiskError.REPAIR_PENDING : DiskError.CORRUPT_DATA;
    }

    /** Returns whether any node of the peer region is reachable, whatever the state of this group there. */
    public boolean isLinkUp() {
        return shard.linkNetwork().listNodes().stream().anyMatch(shard.linkNetwork()::isReachable);
    }

    public boolean isStopped() {
        return stopped;
    }

    public void stop() {
        stopped = true;
        writeQueue.close();
        readQueue.close();
        chunkQueue.close();
    }

    /** The layers change only when an entry commits. */
    private enum DiscardingEditor implements LayerEditor {
        INSTANCE;

        @Override
        public void createLayer(long layerId, long parentLayerId) {}

        @Override
        public void writeBlocks(long layerId) {}
    }
}
