package dev.custody.control;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;

/**
 * Reads the nodes' {@link StorageReport}s on demand. Unlike a {@link ZnodeCache}, it sets one-time watches, so a node that has
 * stopped asking receives no more reports.
 */
final class StorageReportReader {
    private final CuratorFramework curator;
    private final RegionCaches caches;
    private final Watcher watcher = this::handleEvent;
    private final Map<String, StorageReport> reportsByNode = new TreeMap<>();

    /** The nodes whose znodes have not changed since they were read. */
    private final Set<String> watchedNames = ConcurrentHashMap.newKeySet();

    private long fetchedNanos;

    StorageReportReader(CuratorFramework curator, RegionCaches caches) {
        this.curator = curator;
        this.caches = caches;
    }

    boolean hasUnreadReport() {
        return !watchedNames.containsAll(caches.liveNodes().getValues().keySet());
    }

    /** Returns the reports of the live nodes. It blocks to read the changed ones, unless it did so within {@code maxAge}. */
    synchronized List<StorageReport> fetchReports(Duration maxAge) {
        if (reportsByNode.isEmpty() || System.nanoTime() - fetchedNanos >= maxAge.toNanos()) {
            Set<String> liveNames = Set.copyOf(caches.liveNodes().getValues().keySet());
            watchedNames.retainAll(liveNames);
            reportsByNode.keySet().retainAll(liveNames);
            for (String nodeName : liveNames) {
                if (watchedNames.add(nodeName)) {
                    readReport(nodeName);
                }
            }
            fetchedNanos = System.nanoTime();
        }
        return List.copyOf(reportsByNode.values());
    }

    private void readReport(String nodeName) {
        String path = Znodes.REPORTS + "/" + nodeName;
        try {
            StoreClient.callStore(() -> {
                curator.checkExists().usingWatcher(watcher).forPath(path);
                try {
                    reportsByNode.put(
                            nodeName, Znodes.CBOR.decode(curator.getData().forPath(path), StorageReport.class));
                } catch (KeeperException.NoNodeException _) {
                    reportsByNode.remove(nodeName);
                }
                return true;
            });
        } catch (RegionException unavailable) {
            watchedNames.remove(nodeName);
            throw unavailable;
        }
    }

    /** An event without a path concerns the connection, whose session may end with all its watches. */
    private void handleEvent(WatchedEvent event) {
        if (event.getPath() == null) {
            watchedNames.clear();
        } else {
            watchedNames.remove(ZKPaths.getNodeFromPath(event.getPath()));
        }
    }
}
