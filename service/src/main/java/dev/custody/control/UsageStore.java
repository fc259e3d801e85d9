package dev.custody.control;

import java.time.Duration;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;

/** Keeps the {@link UsageHistory} in one znode. Two controllers that overlap can lose one sample, and nothing else. */
record UsageStore(CuratorFramework curator) {
    static final Duration CHECK_INTERVAL = Duration.ofMinutes(1);

    private static final Duration SAMPLE_INTERVAL = Duration.ofMinutes(15);

    UsageHistory readHistory() {
        return StoreClient.callStore(() -> {
            try {
                return Znodes.CBOR.decode(curator.getData().forPath(Znodes.USAGE), UsageHistory.class);
            } catch (KeeperException.NoNodeException _) {
                return UsageHistory.EMPTY;
            }
        });
    }

    void addSampleIfDue(List<NodeStatus> nodes, long timeMillis) {
        UsageHistory history = readHistory();
        if (history.samples().isEmpty()
                || Math.abs(timeMillis - history.samples().getLast().timeMillis()) >= SAMPLE_INTERVAL.toMillis()) {
            byte[] data = Znodes.CBOR.encode(history.addSample(nodes, timeMillis));
            StoreClient.tryWrite(() -> curator.create().orSetData().forPath(Znodes.USAGE, data));
        }
    }
}
