package dev.custody.group.backup;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupReply.Digest;
import dev.custody.group.rpc.GroupReply.Pinned;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.Digests;
import dev.custody.model.DiskSpec;
import dev.custody.model.Extent;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.Layers.BlockSlice;
import dev.custody.storage.LostBlockException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Pins a snapshot and digests its ranges, so that the two regions can be compared while mirroring goes on. */
public final class SnapshotDigests {
    /** A pin ends by itself, so a verification that is killed leaves nothing behind. */
    private static final long PIN_IDLE_MILLIS = 60_000;

    private static final int STEP_BLOCK_COUNT = 256;
    private static final int MAX_DIGESTED_BLOCK_COUNT = 8192;

    private final PrimaryContext context;
    private final Map<UUID, Long> lastUseMillis = new HashMap<>();

    public SnapshotDigests(PrimaryContext context) {
        this.context = context;
    }

    public void pinSnapshot(GroupRequest.PinSnapshot request, Consumer<GroupReply> respond) {
        GroupState state = context.getProposed();
        Retained retained = request.snapshotId() == null
                ? state.getChain().getOldest()
                : state.getChain().findSnapshot(request.snapshotId());
        Layout layout = retained == null ? null : retained.snapshot().layout();
        Pinned reply;
        if (retained == null || layout == null) {
            reply = new Pinned(null, List.of(), false);
        } else if (!new StateLimits(context).allowsPin(retained.snapshot().id())) {
            reply = new Pinned(null, List.of(), true);
        } else {
            UUID snapshotId = retained.snapshot().id();
            lastUseMillis.put(snapshotId, context.getLoop().getMonotonicMillis());
            context.propose(new GroupCommand.PinSnapshot(snapshotId));
            reply = new Pinned(snapshotId, layout.spec().listDisks(), false);
        }
        context.publish(() -> respond.accept(reply));
    }

    public void digestRange(GroupRequest.DigestRange request, Consumer<GroupReply> respond) {
        context.getLog().runUnderLease(() -> context.startScan(new RangeScan(request, respond)::runStep));
    }

    public void releaseIdlePins(long nowMillis) {
        for (UUID snapshotId : context.getProposed().listPinnedSnapshotIds()) {
            if (nowMillis - lastUseMillis.computeIfAbsent(snapshotId, _ -> nowMillis) > PIN_IDLE_MILLIS) {
                lastUseMillis.remove(snapshotId);
                context.propose(new GroupCommand.UnpinSnapshot(snapshotId));
            }
        }
    }

    /** Digests the address and content of each data block, which is independent of how a replica lays them out. */
    private final class RangeScan {
        private final GroupRequest.DigestRange request;
        private final Consumer<GroupReply> respond;
        private final MessageDigest digest = Digests.createSha256();
        private long offset;
        private int blockCount;

        RangeScan(GroupRequest.DigestRange request, Consumer<GroupReply> respond) {
            this.request = request;
            this.respond = respond;
            this.offset = request.offset();
        }

        boolean runStep() {
            Retained pinned = context.getCommitted().findPinnedSnapshot(request.snapshotId());
            Layout layout = pinned == null ? null : pinned.snapshot().layout();
            if (pinned == null || layout == null) {
                return finish(DiskError.UNKNOWN_SNAPSHOT);
            }
            DiskSpec disk = layout.findDisk(request.diskName());
            if (disk == null) {
                return finish(DiskError.UNKNOWN_DISK);
            }
            if (offset < 0
                    || offset % BLOCK_BYTES != 0
                    || offset >= request.endOffset()
                    || request.endOffset() > disk.sizeBytes()) {
                return finish(DiskError.OUT_OF_RANGE);
            }
            lastUseMillis.put(request.snapshotId(), context.getLoop().getMonotonicMillis());
            try {
                digestNextBlocks(pinned.layerId(), layout.diskNames().indexOf(disk.name()));
            } catch (CorruptDataException exception) {
                return finish(context.reportCorruption(exception));
            }
            return (offset < request.endOffset() && blockCount < MAX_DIGESTED_BLOCK_COUNT) || finish(null);
        }

        private void digestNextBlocks(long layerId, int diskNumber) {
            BlockSlice slice = context.getLayers()
                    .readChanges(
                            Layers.EMPTY,
                            layerId,
                            Blocks.toAddress(diskNumber, offset),
                            Blocks.toEndAddress(diskNumber, request.endOffset()),
                            STEP_BLOCK_COUNT);
            BlockBatch blocks = slice.blocks();
            LostBlockException.checkNoneLost(blocks);
            int blockIndex = 0;
            for (Extent extent : blocks.listExtents()) {
                for (long address = extent.startAddress(); address < extent.endAddress(); address++) {
                    digest.update(ByteBuffer.allocate(Long.BYTES).putLong(0, address));
                    digest.update(blocks.getBytes(), blocks.getDataOffset(blockIndex++), BLOCK_BYTES);
                }
            }
            blockCount += blockIndex;
            offset = Math.min(request.endOffset(), Blocks.toOffset(diskNumber, slice.endAddress()));
        }

        /** Responds, and returns false to end the scan. */
        private boolean finish(@Nullable DiskError error) {
            respond.accept(new Digest(error, digest.digest(), offset, (long) blockCount * BLOCK_BYTES));
            return false;
        }
    }
}
