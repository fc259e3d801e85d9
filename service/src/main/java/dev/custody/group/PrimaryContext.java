package dev.custody.group;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.custody.CustodyRules;
import dev.custody.mirror.SnapshotChain.LayerEditor;
import dev.custody.model.Backup;
import dev.custody.model.BlockBatch;
import dev.custody.model.Placement;
import dev.custody.model.RegionPair;
import dev.custody.replication.ReplicatedLog;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.StateBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of a primary share during one term. Decisions use the <em>proposed</em> state, which includes entries
 * still being replicated. Anything that leaves the group uses the <em>committed</em> state, or waits for the commit.
 */
final class PrimaryContext {
    private final Placement placement;
    private final ReplicatedLog log;
    private final GroupState committed;
    private final GroupState proposed;
    private final Layers layers;
    private final ShardContext shard;
    private final ScanQueue scans;
    private final StateBudget stateBudget;
    private final AdmissionQueue admission;
    private final List<String> pendingDeletionIds = new ArrayList<>();
    private boolean stopped;
    private boolean isRepairExpected;

    PrimaryContext(
            Placement placement,
            ReplicatedLog log,
            GroupState committed,
            Layers layers,
            ShardContext shard,
            WriteAdmission writeAdmission,
            ScanQueue scans,
            StateBudget stateBudget) {
        this.placement = placement;
        this.log = log;
        this.committed = committed;
        this.proposed = GroupState.decode(committed.encode());
        this.layers = layers;
        this.shard = shard;
        this.scans = scans;
        this.stateBudget = stateBudget;
        this.admission = new AdmissionQueue(shard.loop(), writeAdmission, placement.groupId());
    }

    UUID getGroupId() {
        return placement.groupId();
    }

    String getGroupName() {
        return placement.groupName();
    }

    /** The removal of the home node replaces it without a new term. */
    String getHomeNode() {
        return requireNonNullElse(shard.catalog().findPlacement(getGroupId()), placement)
                .homeNode();
    }

    /** Returns whether this is the primary of {@code term}, or has succeeded it through handovers alone. */
    boolean continuesTerm(long term) {
        return placement.failoverTerm() <= term && term <= log.getTerm();
    }

    ReplicatedLog getLog() {
        return log;
    }

    GroupState getCommitted() {
        return committed;
    }

    GroupState getProposed() {
        return proposed;
    }

    Layers getLayers() {
        return layers;
    }

    /** Returns the layers for work that continues past the blocks that no running replica can supply. */
    Layers getLayersWithLostBlocks() {
        return layers.markLostBlocks(log::isLost);
    }

    /** Returns one backup ID for each deletion that awaits the peer's answer. Such a deletion ends with the term. */
    List<String> getPendingDeletionIds() {
        return pendingDeletionIds;
    }

    StateBudget getStateBudget() {
        return stateBudget;
    }

    EventLoop getLoop() {
        return shard.loop();
    }

    RegionPair getRegions() {
        return requireNonNull(shard.regionPair().get(), "a group exists in a region that is not paired");
    }

    CustodyRules getRules() {
        return new CustodyRules(getGroupName(), getRegions());
    }

    UUID generateId() {
        return new UUID(getLoop().getRandom().nextLong(), getLoop().getRandom().nextLong());
    }

    void propose(GroupCommand command) {
        propose(command, null);
    }

    void propose(GroupCommand command, @Nullable BlockBatch blocks) {
        log.append(CommandCodec.encodeCommand(command), blocks);
        recordProposal(command, blocks);
    }

    void proposeBulk(GroupCommand command, BlockBatch blocks) {
        log.appendBulk(CommandCodec.encodeCommand(command), blocks);
        recordProposal(command, blocks);
    }

    /** Lists the backups on which a conditional deletion in the peer region may rely. */
    List<String> listKeptBackupIds() {
        return getProposed().listBackups().stream()
                .map(StoredBackup::label)
                .filter(label -> label.lostRanges().isEmpty()
                        && getCommitted().findBackup(label.id()) != null
                        && !getPendingDeletionIds().contains(label.id()))
                .map(Backup::id)
                .toList();
    }

    private void recordProposal(GroupCommand command, @Nullable BlockBatch blocks) {
        proposed.apply(log.getLastIndex(), command, DiscardingEditor.INSTANCE);
        admission.recordLoggedBytes(blocks == null ? 0 : blocks.getBytes().length);
    }

    /** Runs {@code output} once the proposed state that it is based on is committed and known to be current. */
    void publish(Runnable output) {
        log.runAfterCommit(() -> log.runUnderLease(output));
    }

    /** Runs {@code write} when the store can take it, unless this primary has stopped by then. */
    void runWhenAdmitted(Runnable write) {
        admission.runWhenAdmitted(write);
    }

    AdmissionQueue getAdmission() {
        return admission;
    }

    /** Calls {@code step} in the background until it returns false or this primary stops. */
    void startScan(BooleanSupplier step) {
        scans.startScan(() -> !stopped && step.getAsBoolean());
    }

    void reportCorruption(CorruptDataException exception) {
        isRepairExpected = log.reportDamage(exception);
    }

    /** Returns whether the damage last reported can be repaired, so that a resent request may succeed. */
    boolean isRepairExpected() {
        return isRepairExpected;
    }

    boolean isStopped() {
        return stopped;
    }

    void stop() {
        stopped = true;
        admission.close();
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
