package dev.custody.cli.client;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.DigestRequest;
import dev.custody.api.model.PinnedSnapshot;
import dev.custody.api.model.RangeDigest;
import dev.custody.cli.client.VerificationCheckpoint.Position;
import dev.custody.cli.client.VerificationCheckpoint.Subject;
import dev.custody.model.DiskSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Compares one snapshot of a group on all replicas of both regions by digests, and bisects a mismatch down to its blocks. */
public final class GroupVerifier {
    /** The standby's snapshot changes every few seconds, and may do so between the two pins. */
    private static final int MAX_PIN_ATTEMPTS = 10;

    /** Bounds the time spent on a disk that differs everywhere. Later mismatches are reported unrefined. */
    private static final int MAX_BISECTION_COUNT = 20_000;

    /**
     * The comparison of one group.
     *
     * @param equalDataBytes the allocated data found equal
     * @param resumedDataBytes the part of it that an earlier run compared, possibly at an older snapshot
     * @param replicas those that were compared to the end
     */
    public record Result(
            String group,
            UUID snapshot,
            long equalDataBytes,
            long resumedDataBytes,
            List<Range> differingRanges,
            List<Replica> replicas,
            List<UncomparedReplica> uncomparedReplicas) {}

    public record Replica(String region, String node) {}

    public record UncomparedReplica(String region, String node, String reason) {}

    /** The replicas that have the same content in a range, or that cannot read it. */
    public record Version(List<Replica> replicas, Content content) {}

    public enum Content {
        DATA,
        ZEROES,
        UNREADABLE
    }

    /** Bytes that differ between replicas, or that one cannot read. No replica in the regions {@code unreadableIn} can. */
    public record Range(
            String disk, long offsetBytes, long lengthBytes, List<String> unreadableIn, List<Version> versions) {}

    private record Step(long endOffset, long equalDataBytes) {}

    private final ClusterClient cluster;
    private final String groupName;
    private final Map<String, Long> epochs = new TreeMap<>();
    private final VerificationCheckpoint checkpoint;
    private final LongConsumer equalBytesListener;
    private final List<Replica> replicas = new ArrayList<>();
    private final List<UncomparedReplica> uncomparedReplicas = new ArrayList<>();
    private final List<Range> differingRanges = new ArrayList<>();
    /** The first ID that each replica has reported, so that one that is rebuilt during the run is compared again. */
    private final Map<String, String> replicaIds = new TreeMap<>();

    private int bisectionCount;

    GroupVerifier(
            ClusterClient cluster,
            MergedGroup group,
            VerificationCheckpoint checkpoint,
            LongConsumer equalBytesListener) {
        this.cluster = cluster;
        this.groupName = group.name();
        this.checkpoint = checkpoint;
        this.equalBytesListener = equalBytesListener;
        group.regions().forEach((regionName, side) -> epochs.put(regionName, side == null ? 0 : side.epoch()));
    }

    /** Compares the standby's snapshot or, during a split, the fork. */
    Result compareReplicas() {
        PinnedSnapshot pinned = pinCommonSnapshot();
        UUID snapshot = requireNonNull(pinned.snapshot());
        var subject = new Subject(epochs, Set.copyOf(replicas), pinned.disks());
        Position start = findStart(snapshot, subject);
        long dataBytes = start.equalDataBytes();
        equalBytesListener.accept(dataBytes);
        for (int diskIndex = start.diskIndex(); diskIndex < pinned.disks().size(); diskIndex++) {
            DiskSpec disk = pinned.disks().get(diskIndex);
            for (long offset = diskIndex == start.diskIndex() ? start.offsetBytes() : 0; offset < disk.sizeBytes(); ) {
                Step step = comparePrefix(new DigestRequest(snapshot, disk.name(), offset, disk.sizeBytes(), null));
                offset = step.endOffset();
                dataBytes += step.equalDataBytes();
                equalBytesListener.accept(step.equalDataBytes());
                if (!differingRanges.isEmpty()) {
                    // The repair replaces whole replicas.
                    checkpoint.removePosition(groupName);
                } else if (uncomparedReplicas.isEmpty()) {
                    checkpoint.setPosition(
                            groupName, new Position(subject, diskIndex, offset, dataBytes, new TreeMap<>(replicaIds)));
                }
            }
        }
        return new Result(
                groupName, snapshot, dataBytes, start.equalDataBytes(), differingRanges, replicas, uncomparedReplicas);
    }

    /** A digest of the last block tells whether the replicas and their disks are those that an earlier run compared. */
    private Position findStart(UUID snapshot, Subject subject) {
        Position stored = checkpoint.findPosition(groupName, subject);
        if (stored != null && stored.replicaIds() != null) {
            DiskSpec disk = subject.disks().getLast();
            readDigests(new DigestRequest(
                    snapshot, disk.name(), (disk.sizeBytes() - 1) / BLOCK_BYTES * BLOCK_BYTES, disk.sizeBytes(), null));
            if (stored.replicaIds().entrySet().containsAll(replicaIds.entrySet())) {
                return stored;
            }
        }
        return new Position(subject, 0, 0, 0, null);
    }

    /** Also fills {@link #replicas}. */
    private PinnedSnapshot pinCommonSnapshot() {
        List<ApiClient> regions = cluster.listRegions();
        for (int attempt = 0; attempt < MAX_PIN_ATTEMPTS; attempt++, regions = regions.reversed()) {
            PinnedSnapshot proposed = regions.getFirst().pinSnapshot(groupName, null);
            if (proposed.snapshot() == null) {
                continue;
            }
            PinnedSnapshot confirmed = regions.getLast().pinSnapshot(groupName, proposed.snapshot());
            if (confirmed.snapshot() != null) {
                addReplicas(regions.getFirst(), proposed);
                addReplicas(regions.getLast(), confirmed);
                return confirmed;
            }
        }
        throw new ApiException(
                ApiError.Code.REFUSED,
                "the regions hold no common snapshot of group %s; see custody group show %s"
                        .formatted(groupName, groupName));
    }

    private void addReplicas(ApiClient region, PinnedSnapshot pinned) {
        pinned.replicas().forEach(node -> replicas.add(new Replica(region.getRegionName(), node)));
    }

    /** Returns the allocated bytes found equal. */
    private long compareRange(DigestRequest range) {
        long dataBytes = 0;
        for (long offset = range.offset(); offset < range.endOffset(); ) {
            Step step = comparePrefix(narrowRange(range, offset, range.endOffset()));
            dataBytes += step.equalDataBytes();
            offset = step.endOffset();
        }
        return dataBytes;
    }

    /** Compares as much of {@code range} as one digest covers. */
    private Step comparePrefix(DigestRequest range) {
        Map<RangeDigest, List<Replica>> digests = readDigests(range);
        if (digests.isEmpty()) {
            return new Step(range.endOffset(), 0);
        }
        RangeDigest shortest = Collections.min(digests.keySet(), Comparator.comparingLong(RangeDigest::endOffset));
        return new Step(
                shortest.endOffset(),
                digests.size() == 1 && shortest.sha256() != null
                        ? shortest.dataBytes()
                        : locateDifferences(narrowRange(range, range.offset(), shortest.endOffset()), digests));
    }

    /** Asks all replicas at once, and groups them by their answers. One that does not answer is not asked again. */
    private Map<RangeDigest, List<Replica>> readDigests(DigestRequest range) {
        Map<Replica, Future<RangeDigest>> tasks = new LinkedHashMap<>();
        for (Replica replica : replicas) {
            var request = new DigestRequest(
                    range.snapshot(), range.disk(), range.offset(), range.endOffset(), replica.node());
            tasks.put(
                    replica,
                    BackgroundTasks.EXECUTOR.submit(
                            () -> cluster.getRegion(replica.region()).digestRange(groupName, request)));
        }
        Map<RangeDigest, List<Replica>> digests = new LinkedHashMap<>();
        tasks.forEach((replica, task) -> {
            try {
                RangeDigest digest = BackgroundTasks.awaitResult(task);
                if (digest.replicaId() != null) {
                    replicaIds.putIfAbsent(replica.region() + "/" + replica.node(), digest.replicaId());
                }
                var content = new RangeDigest(digest.sha256(), digest.endOffset(), digest.dataBytes());
                digests.computeIfAbsent(content, _ -> new ArrayList<>()).add(replica);
            } catch (ApiException exception) {
                replicas.remove(replica);
                uncomparedReplicas.add(new UncomparedReplica(
                        replica.region(), replica.node(), String.valueOf(exception.getMessage())));
            }
        });
        return digests;
    }

    private long locateDifferences(DigestRequest range, Map<RangeDigest, List<Replica>> digests) {
        long blockCount = Math.ceilDiv(range.endOffset() - range.offset(), BLOCK_BYTES);
        if (blockCount > 1
                && !isAllDataOrAllZeroes(range, digests.keySet())
                && bisectionCount++ < MAX_BISECTION_COUNT) {
            long middleOffset = range.offset() + blockCount / 2 * BLOCK_BYTES;
            return compareRange(narrowRange(range, range.offset(), middleOffset))
                    + compareRange(narrowRange(range, middleOffset, range.endOffset()));
        }
        addDifference(
                range,
                digests.entrySet().stream()
                        .map(entry -> new Version(entry.getValue(), classifyContent(entry.getKey())))
                        .toList());
        return 0;
    }

    /** Returns whether every block differs in the same way, as where a file was truncated, so that bisecting finds nothing more. */
    private static boolean isAllDataOrAllZeroes(DigestRequest range, Set<RangeDigest> digests) {
        return digests.stream().allMatch(digest -> digest.sha256() != null && digest.endOffset() == range.endOffset())
                && digests.stream()
                        .map(RangeDigest::dataBytes)
                        .sorted()
                        .toList()
                        .equals(List.of(0L, range.endOffset() - range.offset()));
    }

    private void addDifference(DigestRequest range, List<Version> versions) {
        long startOffset = range.offset();
        Range previous = differingRanges.isEmpty() ? null : differingRanges.getLast();
        if (previous != null
                && previous.disk().equals(range.disk())
                && previous.versions().equals(versions)
                && previous.offsetBytes() + previous.lengthBytes() == startOffset) {
            startOffset = differingRanges.removeLast().offsetBytes();
        }
        List<String> unreadableIn = new ArrayList<>(listRegions(versions, content -> content == Content.UNREADABLE));
        unreadableIn.removeAll(listRegions(versions, content -> content != Content.UNREADABLE));
        differingRanges.add(
                new Range(range.disk(), startOffset, range.endOffset() - startOffset, unreadableIn, versions));
    }

    private static List<String> listRegions(List<Version> versions, Predicate<Content> filter) {
        return versions.stream()
                .filter(version -> filter.test(version.content()))
                .flatMap(version -> version.replicas().stream())
                .map(Replica::region)
                .distinct()
                .toList();
    }

    private static Content classifyContent(RangeDigest digest) {
        if (digest.sha256() == null) {
            return Content.UNREADABLE;
        }
        return digest.dataBytes() == 0 ? Content.ZEROES : Content.DATA;
    }

    private static DigestRequest narrowRange(DigestRequest range, long offset, long endOffset) {
        return new DigestRequest(range.snapshot(), range.disk(), offset, endOffset, null);
    }
}
