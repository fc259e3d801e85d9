package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;
import static java.util.Objects.requireNonNullElse;

import dev.custody.group.delta.SendWindow.SentChunk;
import dev.custody.mirror.ChangeSize;
import dev.custody.mirror.ChunkPayload;
import dev.custody.mirror.Delta;
import dev.custody.mirror.MirrorMessage.ChunkAcknowledgement;
import dev.custody.mirror.MirrorMessage.ChunkFeedback;
import dev.custody.mirror.MirrorMessage.ChunkReceipt;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.MirrorMessage.PlainChunkRequest;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.mirror.link.Flow;
import dev.custody.mirror.link.FlowScheduler;
import dev.custody.mirror.link.Precedence;
import dev.custody.mirror.link.TrafficClass;
import dev.custody.model.BlockBatch;
import dev.custody.replication.PayloadSharing;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.WaitMeter;
import dev.custody.runtime.flow.WaitReason;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.Layers.ChangeEstimate;
import dev.custody.transport.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;

/** Sends one delta to one node in address order, rewinding to the standby's checkpoint when a chunk was lost. */
public final class DeltaTransfer implements Flow {
    private static final long PROBE_INTERVAL_MILLIS = 2_000;
    private static final long FAILED_ENTRY_PROBE_INTERVAL_MILLIS = 500;

    /** The stall timeout includes commits, but a probe only has to follow a relayed chunk to the primary. */
    private static final long MAX_RELAY_MILLIS = 5_000;

    /** What to send: the changes between two retained layers, of which the second holds {@code target}. */
    public record Plan(
            UUID groupId, Delta delta, long baseLayerId, long targetLayerId, Snapshot target, String peerNode) {

        static Plan connectSnapshots(UUID groupId, long epoch, Retained base, Retained target, String peerNode) {
            var delta = new Delta(
                    epoch,
                    target.layerId(),
                    base.snapshot().id(),
                    target.snapshot().id());
            return new Plan(groupId, delta, base.layerId(), target.layerId(), target.snapshot(), peerNode);
        }
    }

    private final Plan plan;
    private final Layers layers;
    private final Predicate<CorruptDataException> onCorruption;
    private final TransferScheduler shard;
    private final EventLoop loop;
    private final Network link;
    private final FlowScheduler scheduler;
    private final PeerPath path;
    private final SendWindow window;
    private final WaitMeter waitMeter;
    private final DuplicateFinder duplicates;
    private final boolean bypassesLog;
    private final boolean sharesPayloads;
    private final Map<Integer, Long> endAddressByStripe = new HashMap<>();

    private ChunkSource source;
    private Precedence precedence;
    private List<String> entryNodes = List.of();
    private long round;
    private long roundStartAddress;

    /** After a chunk that the standby could not decode, all those sent so far are repeated without sources. */
    private long plainEndAddress;

    private long remainingBlockCount;
    private long unsentBytes;
    private long lastProbeMillis;
    private long connectionGeneration;
    private boolean awaitsRepair;
    private boolean isPaused;
    private boolean freesSpace;
    private boolean hasStartedChunk;
    private boolean isBlockedByDamage;

    DeltaTransfer(
            Plan plan,
            long startAddress,
            Precedence precedence,
            Layers layers,
            Predicate<CorruptDataException> onCorruption,
            TransferScheduler shard) {
        this.plan = plan;
        this.precedence = precedence;
        this.layers = layers;
        this.onCorruption = onCorruption;
        this.shard = shard;
        this.loop = shard.getLoop();
        this.link = shard.getLink();
        this.scheduler = shard.getFlowScheduler();
        this.path = shard.getPath(plan.peerNode());
        this.window = new SendWindow(loop, scheduler, path, precedence);
        this.waitMeter = new WaitMeter(loop, shard.getWaitTimes());
        this.round = loop.getRandom().nextLong();
        this.roundStartAddress = startAddress;
        this.duplicates = new DuplicateFinder(shard.getFingerprintTable());
        this.source = openSource(startAddress);
        ChangeEstimate changes = layers.estimateChanges(plan.baseLayerId(), plan.targetLayerId());
        // The size decides the order of an unprotected group only.
        this.remainingBlockCount = precedence.trafficClass() == TrafficClass.PROTECTED
                ? changes.dataBlockCount()
                : ChangeSize.computeDataBytes(layers, plan.baseLayerId(), plan.targetLayerId()) / BLOCK_BYTES;
        this.unsentBytes = BlockBatch.computeByteCount(changes.extentCount(), remainingBlockCount);
        // A protected group's deltas follow each other closely, and often overwrite blocks that are still in the log.
        this.bypassesLog =
                precedence.trafficClass() != TrafficClass.PROTECTED && unsentBytes >= shard.getMinBypassBytes();
        this.sharesPayloads = bypassesLog && unsentBytes >= shard.getMinSharingBytes();
        this.lastProbeMillis = loop.getMonotonicMillis();
        this.connectionGeneration = link.getConnectionGeneration(plan.peerNode());
    }

    public Plan getPlan() {
        return plan;
    }

    /** Returns an upper bound on the data that the standby has not confirmed. */
    public long getRemainingBytes() {
        return remainingBlockCount * BLOCK_BYTES;
    }

    boolean isNodeLimited() {
        return scheduler.isNodeLimited(this);
    }

    SendWindow getWindow() {
        return window;
    }

    boolean bypassesLog() {
        return bypassesLog;
    }

    boolean hasStartedChunk() {
        return hasStartedChunk;
    }

    public boolean isBlockedByDamage() {
        return isBlockedByDamage;
    }

    /** Corrects the estimates of a resumed transfer by the data below its start address. */
    public void deductStagedBytes(long dataBytes) {
        remainingBlockCount = Math.max(0, remainingBlockCount - dataBytes / BLOCK_BYTES);
        unsentBytes = Math.max(0, unsentBytes - dataBytes);
    }

    /** Takes effect with the shard's next report. */
    public void setPrecedence(Precedence newPrecedence) {
        precedence = newPrecedence;
        window.setPrecedence(newPrecedence);
    }

    /** See {@link DeltaChunk#freesSpace}. */
    void setFreesSpace(boolean newValue) {
        freesSpace = newValue;
    }

    /** A paused transfer starts no chunk, and keeps those in flight. */
    void setPaused(boolean shouldPause) {
        if (isPaused != shouldPause) {
            isPaused = shouldPause;
            scheduler.handleFlowChange();
        }
    }

    public void handleFeedback(ChunkFeedback feedback) {
        if (feedback.targetId().equals(plan.delta().targetId()) && feedback.round() == round) {
            switch (feedback) {
                case ChunkReceipt receipt -> handleReceipt(receipt);
                case ChunkAcknowledgement acknowledgement -> handleAcknowledgement(acknowledgement);
                case PlainChunkRequest _ -> plainEndAddress = Math.max(plainEndAddress, source.getNextAddress());
            }
        }
    }

    /** Attributes the time until the next call to what the next chunk is waiting for now. */
    void sampleWaitReason() {
        WaitReason reason;
        if (awaitsRepair || !isReady() || (source.getReservedBytes() > 0 && getSendableBytes() == 0)) {
            reason = WaitReason.SOURCE_READ;
        } else {
            reason = getSendableBytes() > 0 ? WaitReason.LINK_CREDIT : WaitReason.SEND_WINDOW;
        }
        waitMeter.recordState(reason, getUnsentBytes() + source.getReservedBytes() > 0 ? 1 : 0);
    }

    /** Rereads a damaged chunk, or probes a standby whose acknowledgements have stopped. Returns whether it probed. */
    public boolean probeIfStalled(long nowMillis) {
        if (awaitsRepair && nowMillis - lastProbeMillis >= PROBE_INTERVAL_MILLIS) {
            awaitsRepair = false;
            scheduler.handleFlowChange();
        }
        path.getStripes().updateStripes();
        long generation = link.getConnectionGeneration(plan.peerNode());
        boolean reconnected = generation != connectionGeneration;
        connectionGeneration = generation;
        SentChunk oldest = window.findOldestChunk();
        long silentMillis = nowMillis - Math.max(window.getProgressMillis(), lastProbeMillis);
        if (oldest == null || !isProbeDue(oldest, silentMillis, reconnected)) {
            return false;
        }
        lastProbeMillis = nowMillis;
        long address = oldest.endAddress();
        link.send(
                plan.peerNode(),
                new DeltaChunk(
                        plan.groupId(),
                        plan.delta(),
                        round,
                        ChunkRoutes.isRelayed(oldest.routeIndex()) ? 0 : oldest.routeIndex(),
                        address,
                        address,
                        address,
                        ChunkPayload.EMPTY,
                        bypassesLog,
                        null,
                        null,
                        freesSpace,
                        window.getCreditClass()));
        return true;
    }

    /** Ends a transfer whose last chunk the standby has confirmed. */
    public void complete() {
        acknowledgeChunks(END_ADDRESS);
        close();
    }

    /** Ends the transfer. The standby keeps what it has staged. */
    public void close() {
        abandonChunks();
        scheduler.removeFlow(this);
        duplicates.close();
    }

    @Override
    public Precedence getPrecedence() {
        return precedence;
    }

    @Override
    public long getUnsentBytes() {
        return source.getNextAddress() == END_ADDRESS
                ? 0
                : Math.max(0, unsentBytes + ChunkSource.CHUNK_OVERHEAD_BYTES - source.getReservedBytes());
    }

    @Override
    public long getSendableBytes() {
        return awaitsRepair || isPaused
                ? 0
                : Math.clamp(window.getAvailableBytes() - source.getReservedBytes(), 0, getUnsentBytes());
    }

    @Override
    public long getInFlightBytes() {
        return window.getInFlightBytes() + source.getReservedBytes();
    }

    @Override
    public boolean isReady() {
        return shard.canStartChunk();
    }

    @Override
    public long getNodeLimitedBytesPerSecond() {
        return window.getNodeLimitedBytesPerSecond(getUnsentBytes(), !isReady());
    }

    @Override
    public int startChunk(TrafficClass trafficClass, int maxBytes) {
        int chunkBytes = window.prepareChunk(maxBytes, getUnsentBytes());
        int estimatedBytes = (int) Math.min(chunkBytes, getUnsentBytes());
        source.requestChunk(trafficClass, chunkBytes, estimatedBytes);
        hasStartedChunk = true;
        return estimatedBytes;
    }

    /** A probe goes straight to the primary, so it can overtake a relayed chunk, which would then count as lost. */
    private boolean isProbeDue(SentChunk oldest, long silentMillis, boolean reconnected) {
        if (!ChunkRoutes.isRelayed(oldest.routeIndex())) {
            return silentMillis >= PROBE_INTERVAL_MILLIS || reconnected;
        }
        // The pause in commits after an entry node's failure inflates the stall timeout.
        String nodeName = window.getRoutes().getNodeName(oldest.routeIndex());
        if (!entryNodes.contains(nodeName)
                && loop.getMonotonicMillis() - oldest.sendMillis() >= PROBE_INTERVAL_MILLIS) {
            // The commits that follow the node's removal say nothing about the chunks that it has lost.
            return true;
        }
        boolean isUsable = entryNodes.contains(nodeName) && link.isReachable(nodeName);
        return isUsable
                ? silentMillis >= Math.clamp(path.getStallTimeoutMillis(), PROBE_INTERVAL_MILLIS, MAX_RELAY_MILLIS)
                : silentMillis >= FAILED_ENTRY_PROBE_INTERVAL_MILLIS;
    }

    private void handleReceipt(ChunkReceipt receipt) {
        SentChunk chunk = window.recordReceipt(receipt.endAddress(), receipt.decodeMillis());
        int decodedBytes = chunk != null && chunk.chargedBytes() < chunk.byteCount() ? chunk.byteCount() : 0;
        shard.getEncodingBudget().recordDecoding(decodedBytes, receipt.decodeMillis());
        if (receipt.credit() != null) {
            window.setCredit(receipt.credit());
        }
    }

    private void handleAcknowledgement(ChunkAcknowledgement acknowledgement) {
        long stagedAddress = acknowledgement.stagedAddress();
        window.setCommitCredit(acknowledgement.creditBytes());
        duplicates.setAcknowledgedAddress(stagedAddress);
        remainingBlockCount = Math.max(0, remainingBlockCount - acknowledgeChunks(stagedAddress));
        if (sharesPayloads) {
            entryNodes = acknowledgement.entryNodes();
        }
        SentChunk oldest = window.findOldestChunk();
        if (acknowledgement.gap() && oldest != null && lastProbeMillis > window.getProgressMillis()) {
            window.getRoutes().suspendNode(oldest.routeIndex());
        }
        if (acknowledgement.gap() || stagedAddress > source.getNextAddress()) {
            abandonChunks();
            round++;
            roundStartAddress = stagedAddress;
            source = openSource(stagedAddress);
            unsentBytes = Math.max(unsentBytes, getRemainingBytes());
        }
    }

    private long acknowledgeChunks(long stagedAddress) {
        long dataBlockCount = window.acknowledgeChunks(stagedAddress);
        scheduler.recordCommit(this, dataBlockCount * BLOCK_BYTES);
        return dataBlockCount;
    }

    private ChunkSource openSource(long startAddress) {
        return new ChunkSource(
                shard, plan, layers, startAddress, plainEndAddress, duplicates, this::sendChunk, this::handleDamage);
    }

    private void sendChunk(ChunkSource.Chunk chunk) {
        isBlockedByDamage = false;
        unsentBytes = Math.max(0, unsentBytes - chunk.byteCount());
        ChunkRoutes routes = window.getRoutes();
        routes.setFollowers(chunk.payload().isCompressed() ? List.of() : listFollowerStripes());
        int routeIndex = routes.chooseRoute();
        long endAddress = chunk.endAddress();
        window.addChunk(new SentChunk(
                endAddress,
                routeIndex,
                chunk.byteCount(),
                chunk.chargedBytes(),
                chunk.dataBlockCount(),
                loop.getMonotonicMillis()));
        // Relayed chunks keep no order, so only a probe reveals their loss.
        long precedingAddress = ChunkRoutes.isRelayed(routeIndex)
                ? roundStartAddress
                : requireNonNullElse(endAddressByStripe.put(routeIndex, endAddress), roundStartAddress);
        Snapshot completed = endAddress == END_ADDRESS ? plan.target() : null;
        link.send(
                routes.getNodeName(routeIndex),
                new DeltaChunk(
                        plan.groupId(),
                        plan.delta(),
                        round,
                        ChunkRoutes.getStripeIndex(routeIndex),
                        precedingAddress,
                        chunk.startAddress(),
                        endAddress,
                        chunk.payload(),
                        bypassesLog,
                        completed,
                        routes.hasFollowers() ? createSharing(routes.getNodeName(routeIndex)) : null,
                        freesSpace,
                        window.getCreditClass()));
    }

    private List<StripeSet> listFollowerStripes() {
        return entryNodes.stream()
                .skip(1)
                .filter(nodeName -> link.isReachable(nodeName) && !link.isBulkPathStalled(nodeName))
                .map(nodeName -> shard.getPath(nodeName).getStripes())
                .toList();
    }

    private PayloadSharing createSharing(String entryNode) {
        return new PayloadSharing(
                new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong()), entryNode, entryNodes);
    }

    private void handleDamage(CorruptDataException damage) {
        isBlockedByDamage = !onCorruption.test(damage);
        awaitsRepair = true;
        lastProbeMillis = loop.getMonotonicMillis();
        source = openSource(source.getNextAddress());
    }

    private void abandonChunks() {
        source.close();
        endAddressByStripe.clear();
        window.abandonChunks();
    }
}
