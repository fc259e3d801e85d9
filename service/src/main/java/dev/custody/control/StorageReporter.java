package dev.custody.control;

import static java.util.stream.Collectors.toMap;

import dev.custody.model.NodeId;
import dev.custody.model.Shards;
import dev.custody.replication.StoredCopy;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.CreateMode;
import org.jspecify.annotations.Nullable;

/** Publishes this node's {@link StorageReport}, once every shard has listed its copies. */
final class StorageReporter {
    /** Keeps the znode below ZooKeeper's limit of 1 MiB. The controller takes the omitted, smallest copies for empty. */
    static final int MAX_COPY_COUNT = 12_000;

    /** Sizes that have changed by less than this fraction of the capacity in all, and write rates, wait for {@link #MAX_AGE}. */
    private static final double PUBLISHED_CHANGE_FRACTION = 0.001;

    private static final Duration MAX_AGE = Duration.ofMinutes(1);

    private final CuratorFramework curator;
    private final long capacityBytes;
    private final Map<Integer, List<StoredCopy>> copiesByShard = new ConcurrentHashMap<>();
    private volatile @Nullable NodeId localNode;
    private @Nullable StorageReport published;
    private long publishedNanos;

    StorageReporter(CuratorFramework curator, long capacityBytes) {
        this.curator = curator;
        this.capacityBytes = capacityBytes;
    }

    /** Replaces the shard's copies. Thread-safe, unlike the other methods. */
    void recordCopies(NodeId node, int shardIndex, List<StoredCopy> copies) {
        localNode = node;
        copiesByShard.put(shardIndex, copies);
    }

    /** The znode may have expired with an earlier session. */
    void recordReconnection() {
        published = null;
    }

    /** Blocks on ZooKeeper only if the published report is outdated. */
    void publishReport() {
        NodeId node = localNode;
        if (node == null || copiesByShard.size() < Shards.COUNT) {
            return;
        }
        var report = new StorageReport(
                node,
                copiesByShard.values().stream()
                        .flatMap(List::stream)
                        .sorted(Comparator.comparingLong(StoredCopy::byteCount).reversed())
                        .limit(MAX_COPY_COUNT)
                        .toList());
        if (published != null && !isOutdated(published, report)) {
            return;
        }
        String path = Znodes.REPORTS + "/" + node.name();
        byte[] data = Znodes.CBOR.encode(report);
        boolean isOwned = StoreClient.deleteUnlessOwned(curator, path);
        if (StoreClient.tryWrite(() -> isOwned
                ? curator.setData().forPath(path, data)
                : curator.create()
                        .creatingParentsIfNeeded()
                        .withMode(CreateMode.EPHEMERAL)
                        .forPath(path, data))) {
            published = report;
            publishedNanos = System.nanoTime();
        }
    }

    private boolean isOutdated(StorageReport previous, StorageReport current) {
        if (previous.equals(current)) {
            return false;
        }
        Map<UUID, StoredCopy> previousCopies =
                previous.copies().stream().collect(toMap(StoredCopy::groupId, Function.identity()));
        long changedBytes = 0;
        for (StoredCopy copy : current.copies()) {
            StoredCopy previousCopy = previousCopies.remove(copy.groupId());
            if (previousCopy == null || previousCopy.complete() != copy.complete()) {
                return true;
            }
            changedBytes += Math.abs(copy.byteCount() - previousCopy.byteCount());
        }
        return !previousCopies.isEmpty()
                || changedBytes > capacityBytes * PUBLISHED_CHANGE_FRACTION
                || System.nanoTime() - publishedNanos > MAX_AGE.toNanos();
    }
}
