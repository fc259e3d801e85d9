package dev.custody.group;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;

import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupMessage.Call;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupReply.Digest;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.GroupRequest.DigestRange;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.Digests;
import dev.custody.model.DiskSpec;
import dev.custody.model.Extent;
import dev.custody.model.FeatureLevels;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicaManager;
import dev.custody.replication.StateMachine;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.LostBlockException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Digests ranges of pinned snapshots on this node's replicas, in any role. It reads and hashes on background threads. */
final class SnapshotDigests {
    private static final Duration PIN_TIMEOUT = Duration.ofSeconds(10);
    private static final int STEP_BLOCK_COUNT = 256;
    private static final int MAX_DIGESTED_BLOCK_COUNT = 8192;
    private static final int MAX_RUNNING_COUNT = 32;

    private record CallKey(NodeId caller, long callId) {}

    private final ShardServices shard;
    private final ReplicaManager replicas;
    private final Set<CallKey> runningCalls = new HashSet<>();

    SnapshotDigests(ShardServices shard, ReplicaManager replicas) {
        this.shard = shard;
        this.replicas = replicas;
    }

    /** Renews the pin at the primary first, whose answer also tells an unknown snapshot from a pin that has yet to be applied here. */
    void handleCall(NodeId caller, Call call, DigestRange request) {
        var key = new CallKey(caller, call.callId());
        if (!runningCalls.add(key)) {
            return;
        }
        var scan = new RangeScan(key, call.groupId(), request);
        if (runningCalls.size() > MAX_RUNNING_COUNT) {
            scan.requestRetry();
            return;
        }
        var _ = shard.groups()
                .call(call.groupId(), new GroupRequest.PinSnapshot(request.snapshotId()), PIN_TIMEOUT)
                .whenComplete((pinned, _) -> shard.context().loop().execute(() -> scan.startScan(pinned)));
    }

    /** Digests the address and content of each data block. Equal replicas give equal replies, however they store the blocks. */
    private final class RangeScan {
        private final CallKey key;
        private final UUID groupId;
        private final DigestRange request;
        private final MessageDigest digest = Digests.createSha256();
        private final @Nullable StateMachine scannedReplica;
        private long offset;
        private int blockCount;
        private @Nullable String replicaId;

        RangeScan(CallKey key, UUID groupId, DigestRange request) {
            this.key = key;
            this.groupId = groupId;
            this.request = request;
            scannedReplica = replicas.findStateMachine(groupId);
            offset = request.offset();
        }

        void startScan(GroupReply.@Nullable Pinned pinned) {
            if (pinned == null) {
                requestRetry();
            } else if (pinned.snapshotId() == null) {
                sendDigest(DiskError.UNKNOWN_SNAPSHOT);
            } else {
                shard.scans().addStep(this::runStep);
            }
        }

        void requestRetry() {
            finishCall(new GroupMessage.RetryLater(groupId, key.callId()));
        }

        private void runStep(Runnable endStep) {
            if (!startRead(endStep)) {
                endStep.run();
            }
        }

        /** Returns false if it has answered the call instead. */
        private boolean startRead(Runnable endStep) {
            GroupReplica replica = (GroupReplica) replicas.findStateMachine(groupId);
            Retained pinned = replica == null ? null : replica.getState().findPinnedSnapshot(request.snapshotId());
            if (replica == null || pinned == null || !replica.equals(scannedReplica)) {
                requestRetry();
                return false;
            }
            Layout layout = requireNonNull(pinned.snapshot().layout(), "a pinned snapshot has a layout");
            DiskError error = checkRange(layout.findDisk(request.diskName()));
            if (error != null) {
                sendDigest(error);
                return false;
            }
            replicaId = identifyReplica(replica.getState(), pinned);
            int diskNumber = layout.diskNames().indexOf(request.diskName());
            var query = new Layers.Query(
                    Layers.EMPTY,
                    pinned.layerId(),
                    Blocks.toAddress(diskNumber, offset),
                    Blocks.toEndAddress(diskNumber, request.endOffset()),
                    Math.min(STEP_BLOCK_COUNT, MAX_DIGESTED_BLOCK_COUNT - blockCount),
                    STEP_BLOCK_COUNT);
            replica.getLayers()
                    .readChangesInBackground(
                            query,
                            _ -> {},
                            slice -> {
                                endStep.run();
                                digestSlice(slice, diskNumber);
                            },
                            damage -> {
                                endStep.run();
                                reportDamage(damage);
                            });
            return true;
        }

        /** See {@code RangeDigest.replicaId}. A snapshot that is older than a removal may or may not have the removed disk. */
        private String identifyReplica(GroupState state, Retained pinned) {
            long removalIndex = state.getRemovedDisks().getLastRemovalIndex();
            long standDownMillis = state.listHistory().stream()
                    .filter(event -> event.action().equals("stand_down"))
                    .mapToLong(GroupReply.HistoryEvent::timeMillis)
                    .max()
                    .orElse(0);
            boolean isStored =
                    requireNonNull(shard.context().regionPair().get()).featureLevel() >= FeatureLevels.SECOND;
            return "%x-%x-%x-%x"
                    .formatted(
                            shard.store().openGroup(groupId).getCopyId(isStored),
                            removalIndex,
                            Math.min(removalIndex, pinned.layerId()),
                            standDownMillis);
        }

        private @Nullable DiskError checkRange(@Nullable DiskSpec disk) {
            if (disk == null) {
                return DiskError.UNKNOWN_DISK;
            }
            return offset < 0
                            || offset % BLOCK_BYTES != 0
                            || offset >= request.endOffset()
                            || request.endOffset() > disk.sizeBytes()
                    ? DiskError.OUT_OF_RANGE
                    : null;
        }

        private void digestSlice(Layers.BlockSlice slice, int diskNumber) {
            BlockBatch blocks = slice.blocks();
            try {
                LostBlockException.checkNoneLost(blocks);
            } catch (LostBlockException loss) {
                reportDamage(loss);
                return;
            }
            blockCount += blocks.getDataBlockCount();
            boolean isFull = blockCount == MAX_DIGESTED_BLOCK_COUNT;
            long endAddress = isFull ? blocks.listExtents().getLast().endAddress() : slice.endAddress();
            offset = Math.min(request.endOffset(), Blocks.toOffset(diskNumber, endAddress));
            shard.context().loop().runInBackground(() -> updateDigest(blocks), _ -> {
                if (isFull || offset == request.endOffset()) {
                    sendDigest(null);
                } else {
                    shard.scans().addStep(this::runStep);
                }
            });
        }

        private MessageDigest updateDigest(BlockBatch blocks) {
            int blockIndex = 0;
            for (Extent extent : blocks.listExtents()) {
                for (long address = extent.startAddress(); address < extent.endAddress(); address++) {
                    digest.update(ByteBuffer.allocate(Long.BYTES).putLong(0, address));
                    digest.update(blocks.getBytes(), blocks.getDataOffset(blockIndex++), BLOCK_BYTES);
                }
            }
            return digest;
        }

        private void reportDamage(CorruptDataException damage) {
            if (!Objects.equals(replicas.findStateMachine(groupId), scannedReplica)
                    || replicas.reportDamage(groupId, damage)) {
                requestRetry();
            } else {
                sendDigest(DiskError.CORRUPT_DATA);
            }
        }

        private void sendDigest(@Nullable DiskError error) {
            finishCall(new GroupMessage.Response(
                    groupId,
                    key.callId(),
                    new Digest(error, digest.digest(), offset, (long) blockCount * BLOCK_BYTES, replicaId)));
        }

        private void finishCall(GroupMessage reply) {
            runningCalls.remove(key);
            shard.context().regionNetwork().send(key.caller().name(), reply);
        }
    }
}
