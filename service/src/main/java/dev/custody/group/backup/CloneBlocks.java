package dev.custody.group.backup;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.CrossGroupClient;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.CloneOrigin;
import dev.custody.group.state.GroupCommand;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import dev.custody.runtime.flow.WaitReason;
import dev.custody.storage.CacheMissException;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.Layers.ExtentSlice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies blocks from a clone's origin into its gaps: the ranges that have not been written since it was created. A
 * range is claimed from before a client's write or a copy is proposed until it commits, so a copy never replaces a write.
 */
public final class CloneBlocks {
    private static final int STEP_EXTENT_COUNT = 256;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** The end of a copy, and the origin's data that was read for it. */
    record CopiedRange(long endAddress, List<Extent> dataExtents) {
        long countDataBytesFrom(long startAddress) {
            return Blocks.BLOCK_BYTES
                    * dataExtents.stream()
                            .mapToLong(extent -> Math.max(
                                    0,
                                    Math.min(extent.endAddress(), endAddress)
                                            - Math.max(extent.startAddress(), startAddress)))
                            .sum();
        }
    }

    private final PrimaryContext context;
    private final CrossGroupClient crossGroupClient;
    private final List<Extent> writeClaims = new ArrayList<>();
    private final List<Extent> copyClaims = new ArrayList<>();
    private List<Runnable> waiters = new ArrayList<>();
    private Layers.@Nullable Query lastQuery;

    /** Lets a repeated task read its indexes from the page cache, so that it ends even if they exceed the index cache. */
    private boolean isIndexPrefetched;

    public CloneBlocks(PrimaryContext context, CrossGroupClient crossGroupClient) {
        this.context = context;
        this.crossGroupClient = crossGroupClient;
    }

    /** Returns the first committed gap in the given blocks of a disk, or null. */
    @Nullable
    Extent findGap(int diskNumber, long startAddress, long endAddress) {
        CloneOrigin origin = context.getCommitted().findOrigin(diskNumber);
        if (origin == null) {
            return null;
        }
        long limit = Math.min(
                endAddress,
                Blocks.toEndAddress(diskNumber, origin.attachDisk(diskNumber).sizeBytes()));
        long headLayerId = context.getCommitted().getChain().getHeadLayerId();
        long gapStart = Math.max(startAddress, origin.copiedAddress());
        if (!origin.acceptsWrites()) {
            // Only the copy writes this disk, and the mirror does not retain its base layer.
            return gapStart < limit ? new Extent(gapStart, limit, false) : null;
        }
        while (gapStart < limit) {
            lastQuery = new Layers.Query(origin.baseLayerId(), headLayerId, gapStart, limit, 0, STEP_EXTENT_COUNT);
            Layers layers = isIndexPrefetched
                    ? context.getLayers()
                    : context.getLayers().withoutBlocking();
            ExtentSlice written = layers.listChangedAddresses(lastQuery);
            long gapEnd = written.endAddress();
            for (Extent extent : written.extents()) {
                if (extent.startAddress() > gapStart) {
                    gapEnd = extent.startAddress();
                    break;
                }
                gapStart = extent.endAddress();
            }
            if (gapStart < gapEnd) {
                return new Extent(gapStart, gapEnd, false);
            }
        }
        return null;
    }

    boolean hasUncommittedCopy(Extent range) {
        return findFirstClaimedAddress(copyClaims, range) < range.endAddress();
    }

    /** Claims {@code range} for the client's write that was proposed last. */
    public void claimUntilCommit(Extent range) {
        writeClaims.add(range);
        context.getLog().runAfterCommit(() -> releaseClaim(writeClaims, range));
    }

    private void runAfterNextRelease(Runnable task) {
        waiters.add(() -> runUntilReadable(task));
    }

    /** Runs {@code task}, and again later if it finds the index damaged or not in memory. */
    void runUntilReadable(Runnable task) {
        try {
            task.run();
        } catch (CacheMissException _) {
            context.getLayers()
                    .listChangesInBackground(
                            requireNonNull(lastQuery), _ -> runAfterPrefetch(task), _ -> runAfterPrefetch(task));
        } catch (CorruptDataException exception) {
            context.reportCorruption(exception);
            retryLater(() -> repeatTask(task));
        }
    }

    private void runAfterPrefetch(Runnable task) {
        if (!context.isStopped()) {
            isIndexPrefetched = true;
            repeatTask(task);
            isIndexPrefetched = false;
        }
    }

    /** The first queued write may be waiting for {@code task}. */
    private void repeatTask(Runnable task) {
        runUntilReadable(task);
        context.getWriteQueue().scheduleRetry(WaitReason.CLONE_GAP);
    }

    /**
     * Fills the gaps in about 1 MiB of the origin's data from {@code startAddress} on. Once that has committed, {@code
     * onCopied} gets the range. If the group has ceased to be this clone, nothing is copied.
     */
    void copyBlocks(CloneOrigin origin, int diskNumber, long startAddress, Consumer<CopiedRange> onCopied) {
        copyBlocks(origin, diskNumber, startAddress, startAddress, Blocks.END_ADDRESS, onCopied);
    }

    /** Also stops at {@code maxEndAddress}. Without space it still copies up to {@code minEndAddress}, which the caller has checked. */
    void copyBlocks(
            CloneOrigin origin,
            int diskNumber,
            long startAddress,
            long minEndAddress,
            long maxEndAddress,
            Consumer<CopiedRange> onCopied) {
        var request = new GroupRequest.ReadAllocated(
                origin.attachDisk(diskNumber),
                Blocks.toOffset(diskNumber, startAddress),
                /* isForStoredCopy= */ true,
                null);
        crossGroupClient.callUntilAnswered(
                origin.groupName(),
                request,
                reply ->
                        context.runWhenAdmitted(() -> {
                            if (!isCurrent(origin)) {
                                onCopied.accept(new CopiedRange(startAddress, List.of()));
                                return;
                            }
                            long limit = reply.error() == null
                                            && context.getLog()
                                                    .requestSpace(reply.blocks().getBytes().length)
                                    ? maxEndAddress
                                    : minEndAddress;
                            if (reply.error() != null || limit == startAddress) {
                                retryLater(() -> copyBlocks(
                                        origin, diskNumber, startAddress, minEndAddress, maxEndAddress, onCopied));
                            } else {
                                long endAddress = Math.min(limit, Blocks.toEndAddress(diskNumber, reply.endOffset()));
                                runUntilReadable(new Copy(
                                        origin,
                                        diskNumber,
                                        reply.blocks(),
                                        startAddress,
                                        minEndAddress,
                                        endAddress,
                                        onCopied)::proposeGaps);
                            }
                        }));
    }

    /** Returns whether {@code origin} will still be the group's origin when the next entry is applied. */
    boolean isCurrent(CloneOrigin origin) {
        return context.getProposed().hasOrigin(origin.requestId());
    }

    private void retryLater(Runnable task) {
        context.getLoop().schedule(RETRY_DELAY, () -> {
            if (!context.isStopped()) {
                task.run();
            }
        });
    }

    private void releaseClaim(List<Extent> claims, Extent range) {
        claims.remove(range);
        List<Runnable> tasks = waiters;
        waiters = new ArrayList<>();
        if (!tasks.isEmpty()) {
            context.getLoop().execute(() -> {
                if (!context.isStopped()) {
                    tasks.forEach(Runnable::run);
                }
            });
        }
    }

    /** Returns the end of {@code range} if no claim overlaps it. */
    private static long findFirstClaimedAddress(List<Extent> claims, Extent range) {
        return claims.stream()
                .filter(claim -> claim.endAddress() > range.startAddress())
                .mapToLong(claim -> Math.max(claim.startAddress(), range.startAddress()))
                .reduce(range.endAddress(), Math::min);
    }

    private final class Copy {
        private final CloneOrigin origin;
        private final int diskNumber;
        private final BlockBatch blocks;

        /** Those of {@link #blocks}, at the addresses of the clone's disk. */
        private final List<Extent> dataExtents;

        private final long minEndAddress;
        private final long endAddress;
        private final Consumer<CopiedRange> onCopied;
        private long address;

        Copy(
                CloneOrigin origin,
                int diskNumber,
                BlockBatch blocks,
                long startAddress,
                long minEndAddress,
                long endAddress,
                Consumer<CopiedRange> onCopied) {
            this.origin = origin;
            this.diskNumber = diskNumber;
            this.blocks = blocks;
            long shift = Blocks.toAddress(diskNumber, 0)
                    - Blocks.toAddress(origin.attachDisk(diskNumber).diskNumber(), 0);
            this.dataExtents = blocks.listExtents().stream()
                    .map(extent ->
                            new Extent(extent.startAddress() + shift, extent.endAddress() + shift, extent.zero()))
                    .toList();
            this.address = startAddress;
            this.minEndAddress = minEndAddress;
            this.endAddress = endAddress;
            this.onCopied = onCopied;
        }

        void proposeGaps() {
            for (Extent gap = findNextGap(); gap != null; gap = findNextGap()) {
                long unclaimedEnd =
                        Math.min(findFirstClaimedAddress(writeClaims, gap), findFirstClaimedAddress(copyClaims, gap));
                if (unclaimedEnd == gap.startAddress()) {
                    runAfterNextRelease(this::proposeGaps);
                    return;
                }
                Extent range = new Extent(gap.startAddress(), unclaimedEnd, false);
                BlockBatch batch = selectRange(range);
                if (!batch.listExtents().isEmpty()) {
                    copyClaims.add(range);
                    context.propose(new GroupCommand.FillGap(context.getLoop().getWallClockMillis()), batch);
                    context.getLog().runAfterCommit(() -> releaseClaim(copyClaims, range));
                }
                address = unclaimedEnd;
            }
            var copied = new CopiedRange(endAddress, dataExtents);
            context.getLog().runAfterCommit(() -> onCopied.accept(copied));
        }

        private @Nullable Extent findNextGap() {
            return isCurrent(origin) ? findGap(diskNumber, address, endAddress) : null;
        }

        /**
         * A zero extent counts as a write, so a hole becomes one only below {@link #minEndAddress}, where a client is about
         * to write. Any other hole remains a gap until {@link CloneOrigin#copiedAddress} passes it.
         */
        private void addHole(List<Extent> extents, long holeStartAddress, long holeEndAddress) {
            long limit = Math.min(holeEndAddress, minEndAddress);
            if (holeStartAddress < limit) {
                extents.add(new Extent(holeStartAddress, limit, true));
            }
        }

        /** Checksums are carried over. */
        private BlockBatch selectRange(Extent range) {
            List<Extent> extents = new ArrayList<>();
            int skippedBlockCount = 0;
            int blockCount = 0;
            long position = range.startAddress();
            for (Extent extent : dataExtents) {
                long start = Math.clamp(range.startAddress(), extent.startAddress(), extent.endAddress());
                long end = Math.clamp(range.endAddress(), extent.startAddress(), extent.endAddress());
                skippedBlockCount += (int) (start - extent.startAddress());
                if (start < end) {
                    addHole(extents, position, start);
                    extents.add(new Extent(start, end, false));
                    blockCount += (int) (end - start);
                    position = end;
                }
            }
            addHole(extents, position, range.endAddress());
            int firstIndex = skippedBlockCount;
            int[] checksums = IntStream.range(0, blockCount)
                    .map(index -> blocks.getChecksum(firstIndex + index))
                    .toArray();
            byte[] data = Arrays.copyOfRange(
                    blocks.getBytes(), blocks.getDataOffset(firstIndex), blocks.getDataOffset(firstIndex + blockCount));
            return BlockBatch.create(extents, checksums, data);
        }
    }
}
