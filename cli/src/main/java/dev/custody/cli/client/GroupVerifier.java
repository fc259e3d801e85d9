package dev.custody.cli.client;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.DigestRequest;
import dev.custody.api.model.PinnedSnapshot;
import dev.custody.api.model.RangeDigest;
import dev.custody.model.DiskSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Compares one snapshot of a group in both regions by digests, and bisects a mismatch down to its blocks. */
public final class GroupVerifier {
    /** The standby's snapshot changes every few seconds, and may do so between the two pins. */
    private static final int MAX_PIN_ATTEMPTS = 10;

    /** Bounds the time spent on a disk that differs everywhere. Later mismatches are reported unrefined. */
    private static final int MAX_BISECTION_COUNT = 20_000;

    /** {@code equalDataBytes} is the allocated data found equal. */
    public record Result(String group, UUID snapshot, long equalDataBytes, List<Range> differingRanges) {}

    /** Bytes that differ between the regions, or that {@code unreadableIn} cannot read on any replica. */
    public record Range(String disk, long offsetBytes, long lengthBytes, List<String> unreadableIn) {}

    private final String groupName;
    private final ApiClient firstRegion;
    private final ApiClient secondRegion;
    private final List<Range> differingRanges = new ArrayList<>();
    private int bisectionCount;

    private GroupVerifier(ClusterClient cluster, String groupName) {
        this.groupName = groupName;
        this.firstRegion = cluster.getRegion(cluster.listRegionNames().getFirst());
        this.secondRegion = cluster.getRegion(cluster.listRegionNames().getLast());
    }

    /** Compares the standby's snapshot or, during a split, the fork. */
    public static Result verifyGroup(ClusterClient cluster, String groupName) {
        return new GroupVerifier(cluster, groupName).compareRegions();
    }

    private Result compareRegions() {
        for (int attempt = 0; attempt < MAX_PIN_ATTEMPTS; attempt++) {
            ApiClient proposer = attempt % 2 == 0 ? firstRegion : secondRegion;
            ApiClient other = attempt % 2 == 0 ? secondRegion : firstRegion;
            PinnedSnapshot pinned = proposer.pinSnapshot(groupName, null);
            UUID snapshot = pinned.snapshot();
            if (snapshot != null && other.pinSnapshot(groupName, snapshot).snapshot() != null) {
                long dataBytes = 0;
                for (DiskSpec disk : pinned.disks()) {
                    dataBytes += compareRange(new DigestRequest(snapshot, disk.name(), 0, disk.sizeBytes()));
                }
                return new Result(groupName, snapshot, dataBytes, List.copyOf(differingRanges));
            }
        }
        throw new ApiException(
                ApiError.Code.REFUSED,
                "the regions hold no common snapshot of group %s; see custody group show %s"
                        .formatted(groupName, groupName));
    }

    /** Returns the allocated bytes found equal. */
    private long compareRange(DigestRequest range) {
        long dataBytes = 0;
        for (long offset = range.offset(); offset < range.endOffset(); ) {
            RangeDigest first = firstRegion.digestRange(groupName, narrowRange(range, offset, range.endOffset()));
            DigestRequest part = narrowRange(range, offset, first.endOffset());
            RangeDigest second = secondRegion.digestRange(groupName, part);
            List<String> unreadableIn = new ArrayList<>();
            if (first.sha256() == null) {
                unreadableIn.add(firstRegion.getRegionName());
            }
            if (second.sha256() == null) {
                unreadableIn.add(secondRegion.getRegionName());
            }
            boolean isEqual = unreadableIn.isEmpty() && first.equals(second);
            dataBytes += isEqual ? first.dataBytes() : locateDifferences(part, unreadableIn);
            offset = first.endOffset();
        }
        return dataBytes;
    }

    private long locateDifferences(DigestRequest range, List<String> unreadableIn) {
        long blockCount = Math.ceilDiv(range.endOffset() - range.offset(), BLOCK_BYTES);
        if (blockCount > 1 && bisectionCount++ < MAX_BISECTION_COUNT) {
            long middleOffset = range.offset() + blockCount / 2 * BLOCK_BYTES;
            return compareRange(narrowRange(range, range.offset(), middleOffset))
                    + compareRange(narrowRange(range, middleOffset, range.endOffset()));
        }
        long startOffset = range.offset();
        Range previous = differingRanges.isEmpty() ? null : differingRanges.getLast();
        if (previous != null
                && previous.disk().equals(range.disk())
                && previous.unreadableIn().equals(unreadableIn)
                && previous.offsetBytes() + previous.lengthBytes() == startOffset) {
            startOffset = differingRanges.removeLast().offsetBytes();
        }
        differingRanges.add(new Range(range.disk(), startOffset, range.endOffset() - startOffset, unreadableIn));
        return 0;
    }

    private static DigestRequest narrowRange(DigestRequest range, long offset, long endOffset) {
        return new DigestRequest(range.snapshot(), range.disk(), offset, endOffset);
    }
}
