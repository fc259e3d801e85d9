package dev.custody.control.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.TransactionOp;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot that a leader sends under load holds some later transactions, which its receiver then applies again. */
final class SnapshotUnderLoadTest extends EnsembleFixture {
    private static final int WRITER_COUNT = 8;
    private static final int RESTART_COUNT = Integer.getInteger("snapshots.count", 3);

    /** Makes a snapshot take long enough for transactions to commit meanwhile. */
    private static final byte[] PADDING = new byte[256 << 10];

    private final AtomicBoolean stopped = new AtomicBoolean();
    private final AtomicInteger commitCount = new AtomicInteger();

    @Test
    void receiverConvergesToTheLeadersTree(@TempDir Path directory) throws Exception {
        ensemble = new TestEnsemble(directory, "a", "b", "c");
        ensemble.startMembers("a", "b", "c");
        ensemble.awaitServing();
        ensemble.stopMembers("a");
        ensemble.awaitServing();
        try (CuratorFramework client = connectClient("b")) {
            for (int index = 0; index < 32; index++) {
                client.create().forPath("/padding-" + index, PADDING);
            }
        }

        for (int restartIndex = 0; restartIndex < RESTART_COUNT; restartIndex++) {
            startMemberUnderLoad("a");

            Map<String, String> leaderTree = readTree("c");
            assertThat(leaderTree).hasSizeGreaterThan(32 + WRITER_COUNT);
            assertThat(readTree("a")).isEqualTo(leaderTree);
            ensemble.stopMembers("a");
        }
    }

    /** A member that joins a running quorum discards its database, and receives a snapshot. */
    private void startMemberUnderLoad(String member) throws Exception {
        stopped.set(false);
        try (var executor = Executors.newFixedThreadPool(WRITER_COUNT)) {
            List<Future<?>> writers = new ArrayList<>();
            try {
                for (int index = 0; index < WRITER_COUNT; index++) {
                    writers.add(executor.submit(this::writeUntilStopped));
                }
                // More than the 500 that a leader would send as a log.
                int expectedCount = commitCount.get() + 600;
                await().atMost(TestEnsemble.TIMEOUT).until(() -> commitCount.get() > expectedCount);
                ensemble.startMembers(member);
                ensemble.awaitServing();
            } finally {
                stopped.set(true);
            }
            for (Future<?> writer : writers) {
                writer.get();
            }
        }
    }

    /** Each session runs transactions that create, change and delete znodes, and ends with an ephemeral one. */
    private int writeUntilStopped() throws Exception {
        while (!stopped.get()) {
            try (CuratorFramework client = connectClient("b")) {
                String parent = client.create()
                        .withMode(CreateMode.PERSISTENT_SEQUENTIAL)
                        .forPath("/parent-");
                client.create().withMode(CreateMode.EPHEMERAL).forPath(parent + "/live");
                client.create().forPath(parent + "/0");
                TransactionOp operations = client.transactionOp();
                for (int index = 0; index < 30; index++) {
                    client.transaction()
                            .forOperations(
                                    operations.setData().withVersion(index).forPath(parent, new byte[] {(byte) index}),
                                    operations.delete().forPath(parent + "/" + index % 2),
                                    operations.create().forPath(parent + "/" + (index + 1) % 2));
                    commitCount.incrementAndGet();
                }
            }
        }
        return commitCount.get();
    }

    private Map<String, String> readTree(String member) throws Exception {
        Map<String, String> tree = new HashMap<>();
        try (CuratorFramework client = connectClient(member)) {
            readSubtree(client, "/", tree);
        }
        return tree;
    }

    private static void readSubtree(CuratorFramework client, String path, Map<String, String> tree) throws Exception {
        Stat stat = new Stat();
        byte[] content = client.getData().storingStatIn(stat).forPath(path);
        tree.put(path, stat + HexFormat.of().formatHex(content, 0, Math.min(content.length, 16)));
        for (String child : client.getChildren().forPath(path)) {
            if (!child.equals("zookeeper")) {
                readSubtree(client, ZKPaths.makePath(path, child), tree);
            }
        }
    }
}
