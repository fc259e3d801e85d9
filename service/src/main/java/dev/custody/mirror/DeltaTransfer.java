package dev.custody.mirror;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.mirror.MirrorMessage.ChunkAcknowledgement;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.Layers.BlockSlice;
import dev.custody.transport.Network;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends one delta to one node in address order, rewinding to the standby's checkpoint when a chunk was lost. */
public final class DeltaTransfer {
    /** The rank of a transfer that keeps a protected group within its recovery point objective. */
    public static final int PROTECTED_RANK = -1;

    private static final long PROBE_INTERVAL_MILLIS = 2_000;

    /** What to send. {@code rank} orders transfers, lowest first, before their size does. */
    public record Plan(UUID groupId, long epoch, Retained base, Retained target, String peerNode, int rank) {}

    private record SentChunk(long endAddress, int byteCount, int dataBlockCount) {}

    private final Plan plan;
    private final Delta delta;
    private final Layers layers;
    private final TransferScheduler scheduler;
    private final EventLoop loop;
    private final Network link;
    private final Predicate<CorruptDataException> onCorruption;
    private final Deque<SentChunk> sentChunks = new ArrayDeque<>();

    private long sentAddress;
    private long round;
    private long remainingBlockCount;
    private long nextProbeMillis;
    private long connectionGeneration;
    private boolean awaitsRepair;
    private boolean isBlockedByDamage;

    DeltaTransfer(
            Plan plan,
            long startAddress,
            Layers layers,
            TransferScheduler scheduler,
            EventLoop loop,
            Network link,
            Predicate<CorruptDataException> onCorruption) {
        this.plan = plan;
        this.delta = new Delta(
                plan.epoch(),
                plan.target().layerId(),
                plan.base().snapshot().id(),
                plan.target().snapshot().id());
        this.layers = layers;
        this.scheduler = scheduler;
        this.loop = loop;
        this.link = link;
        this.onCorruption = onCorruption;
        this.sentAddress = startAddress;
        this.round = loop.getRandom().nextLong();
        this.remainingBlockCount = layers.estimateChanges(
                        plan.base().layerId(), plan.target().layerId())
                .dataBlockCount();
        this.connectionGeneration = link.getConnectionGeneration(plan.peerNode());
    }

    public Plan getPlan() {
        return plan;
    }

    /** Returns an upper bound on the data that the standby has not confirmed. */
    public long getRemainingBytes() {
        return remainingBlockCount * BLOCK_BYTES;
    }

    public boolean isBlockedByDamage() {
        return isBlockedByDamage;
    }

    public void handleAcknowledgement(ChunkAcknowledgement acknowledgement) {
        if (!acknowledgement.targetId().equals(delta.targetId()) || acknowledgement.round() != round) {
            return;
        }
        long stagedAddress = acknowledgement.stagedAddress();
        while (!sentChunks.isEmpty() && sentChunks.getFirst().endAddress() <= stagedAddress) {
            SentChunk chunk = sentChunks.removeFirst();
            remainingBlockCount = Math.max(0, remainingBlockCount - chunk.dataBlockCount());
            scheduler.releaseWindow(chunk.byteCount());
            nextProbeMillis = loop.getMonotonicMillis() + PROBE_INTERVAL_MILLIS;
        }
        if (acknowledgement.gap() || stagedAddress > sentAddress) {
            forgetSentChunks();
            round++;
            sentAddress = stagedAddress;
            scheduler.enqueueTransfer(this);
        }
    }

    /** Rereads a damaged chunk, or probes a standby whose acknowledgements have stopped. Returns whether it probed. */
    public boolean probeIfStalled(long nowMillis) {
        if (awaitsRepair && nowMillis >= nextProbeMillis) {
            awaitsRepair = false;
            scheduler.enqueueTransfer(this);
        }
        long generation = link.getConnectionGeneration(plan.peerNode());
        boolean reconnected = generation != connectionGeneration;
        connectionGeneration = generation;
        if (sentChunks.isEmpty() || (nowMillis < nextProbeMillis && !reconnected)) {
            return false;
        }
        nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
        sendChunk(sentAddress, BlockBatch.EMPTY, null);
        return true;
    }

    /** Ends the transfer. The standby keeps what it has staged. */
    public void close() {
        forgetSentChunks();
        scheduler.removeTransfer(this);
    }

    /** Sends the next chunk, and returns whether more remain. */
    boolean sendNextChunk(int maxBlockCount) {
        BlockSlice slice;
        try {
            slice = layers.readChanges(
                    plan.base().layerId(), plan.target().layerId(), sentAddress, Blocks.END_ADDRESS, maxBlockCount);
        } catch (CorruptDataException exception) {
            isBlockedByDamage = !onCorruption.test(exception);
            awaitsRepair = true;
            nextProbeMillis = loop.getMonotonicMillis() + PROBE_INTERVAL_MILLIS;
            return false;
        }
        isBlockedByDamage = false;
        if (sentChunks.isEmpty()) {
            nextProbeMillis = loop.getMonotonicMillis() + PROBE_INTERVAL_MILLIS;
        }
        BlockBatch blocks = slice.blocks();
        sentChunks.addLast(new SentChunk(slice.endAddress(), blocks.getBytes().length, blocks.getDataBlockCount()));
        scheduler.acquireWindow(blocks.getBytes().length);
        boolean isLast = slice.endAddress() == Blocks.END_ADDRESS;
        sendChunk(slice.endAddress(), blocks, isLast ? plan.target().snapshot() : null);
        return !isLast;
    }

    private void sendChunk(long endAddress, BlockBatch blocks, @Nullable Snapshot completed) {
        link.send(
                plan.peerNode(),
                new DeltaChunk(plan.groupId(), delta, round, sentAddress, endAddress, blocks, completed));
        sentAddress = endAddress;
    }

    private void forgetSentChunks() {
        sentChunks.forEach(chunk -> scheduler.releaseWindow(chunk.byteCount()));
        sentChunks.clear();
    }
}
