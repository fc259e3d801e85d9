package dev.custody.control;

import static dev.custody.control.Znodes.CBOR;

import dev.custody.model.Names;
import dev.custody.model.Shards;
import dev.custody.model.Stored;
import dev.custody.replication.ReplicaManager;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.curator.framework.CuratorFramework;

/** Publishes the copies on this node whose groups have no placement, which shows that the catalog went back. */
final class UnlistedCopies {
    /** Bounds the znode. The others appear as these groups are recovered. */
    private static final int MAX_PUBLISHED_COUNT = 2000;

    /** @param groupNames see {@link ReplicaManager#listUnlistedCopies} */
    record Report(@Stored("groupNames") List<String> groupNames) {}

    private final CuratorFramework curator;
    private final RegionCaches caches;
    private final String nodeName;
    private final Map<Integer, List<String>> groupNamesByShard = new ConcurrentHashMap<>();

    UnlistedCopies(CuratorFramework curator, RegionCaches caches, String nodeName) {
        this.curator = curator;
        this.caches = caches;
        this.nodeName = nodeName;
    }

    /** Returns the groups without a placement, by the node that stores them, running or not. */
    static Map<String, List<String>> listGroupsByNode(RegionCaches caches) {
        Map<String, List<String>> groupNamesByNode = new TreeMap<>();
        caches.unlistedCopies().getValues().forEach((holderName, report) -> {
            List<String> groupNames = report.groupNames().stream()
                    .filter(name -> !caches.placements().getValues().containsKey(name))
                    .toList();
            if (!groupNames.isEmpty()) {
                groupNamesByNode.put(holderName, groupNames);
            }
        });
        return groupNamesByNode;
    }

    /** Lists the nodes that have reported a copy of the group as unlisted. */
    static List<String> listHolders(RegionCaches caches, String groupName) {
        return caches.unlistedCopies().getValues().entrySet().stream()
                .filter(entry -> entry.getValue().groupNames().contains(groupName)
                        || entry.getValue()
                                .groupNames()
                                .contains(ReplicaManager.formatUnnamedGroup(Names.deriveGroupId(groupName))))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Replaces the shard's copies. Thread-safe. */
    void recordCopies(int shardIndex, List<String> groupNames) {
        groupNamesByShard.put(shardIndex, groupNames);
    }

    /** Blocks on ZooKeeper only if the published report is outdated. */
    void publishReport() {
        if (groupNamesByShard.size() < Shards.COUNT) {
            return;
        }
        var report = new Report(groupNamesByShard.values().stream()
                .flatMap(List::stream)
                .sorted()
                .limit(MAX_PUBLISHED_COUNT)
                .toList());
        Report published = caches.unlistedCopies().getValues().get(nodeName);
        String path = Znodes.UNLISTED + "/" + nodeName;
        if (report.groupNames().isEmpty()) {
            if (published != null) {
                StoreClient.tryWrite(() -> curator.delete().forPath(path));
            }
        } else if (!report.equals(published)) {
            StoreClient.tryWrite(() -> curator.create().orSetData().forPath(path, CBOR.encode(report)));
        }
    }
}
