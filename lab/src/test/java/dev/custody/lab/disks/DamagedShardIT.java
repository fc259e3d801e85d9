package dev.custody.lab.disks;

import static dev.custody.lab.acceptance.Payloads.MIB;
import static dev.custody.lab.harness.Operator.awaitCondition;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Damages the log and the manifest of a stopped node. */
class DamagedShardIT {
    private static final int SEGMENT_HEADER_BYTES = 8;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private TestGroup group;
    private byte[] lastBlock;

    @Test
    void losesNothingToTornOrDamagedLogOrManifest() throws IOException {
        group = TestGroup.createGroup(cluster, "orders");
        group.appendData(2 * MIB);

        // Every replica restarts, so the acknowledged write in the torn tail survives only through a log comparison.
        LocalNode primary = group.getPrimary();
        StoredByte logged = killAfterWrite(primary, cluster.getLocalCluster().listNodes(NORTH));
        try (FileChannel segment = FileChannel.open(logged.file(), StandardOpenOption.WRITE)) {
            segment.truncate(logged.position() + BLOCK_BYTES / 2);
        }
        restartAndAssertRecovery(primary);
        assertThat(listDamagedDirectories(primary)).isEmpty();

        LocalNode follower = group.getFollower();
        Path segment = killAfterWrite(follower, List.of(follower)).flipBit().file();
        StoredByte.locateByte(segment.resolveSibling("manifest"), 0).flipBit();
        restartAndAssertRecovery(follower);
        assertThat(listDamagedDirectories(follower)).isEmpty();

        damageManifest(group.getPrimary());
        damageLogHeader(group.getFollower());
        damageLogHeader(group.getPrimary());
        damageManifest(group.getFollower());
    }

    private void damageManifest(LocalNode node) throws IOException {
        Path manifest = killAfterWrite(node, List.of(node)).file().resolveSibling("manifest");
        StoredByte.locateByte(manifest.resolveSibling("manifest.copy"), 0).flipBit();
        assertShardIsRebuilt(
                node, StoredByte.locateByte(manifest, Files.size(manifest) / 2).flipBit());
    }

    private void damageLogHeader(LocalNode node) throws IOException {
        Path segment = killAfterWrite(node, List.of(node)).file();
        assertShardIsRebuilt(
                node, StoredByte.locateByte(segment, SEGMENT_HEADER_BYTES).flipBit());
    }

    private void assertShardIsRebuilt(LocalNode node, StoredByte damagedByte) throws IOException {
        byte[] damagedContent = Files.readAllBytes(damagedByte.file());
        List<Path> earlierDirectories = listDamagedDirectories(node);

        restartAndAssertRecovery(node);

        assertThat(listDamagedDirectories(node))
                .filteredOn(directory -> !earlierDirectories.contains(directory))
                .singleElement()
                .satisfies(directory -> assertThat(
                                directory.resolve(damagedByte.file().getFileName()))
                        .hasBinaryContent(damagedContent));
    }

    /**
     * Kills {@code killedNodes} after an acknowledged write, and returns where {@code node} logged it. It repeats if a
     * checkpoint intervened, so the write is in the newest segment, after a record that it proves durable.
     */
    private StoredByte killAfterWrite(LocalNode node, List<LocalNode> killedNodes) throws IOException {
        while (true) {
            byte[] previousBlock = group.getBlock(group.appendData(BLOCK_BYTES));
            lastBlock = group.getBlock(group.appendData(BLOCK_BYTES));
            cluster.getLocalCluster()
                    .killNodes(killedNodes.stream().map(LocalNode::name).toList());
            List<StoredByte> copies = StoredByte.findBlock(node, "{log,run}", previousBlock);
            copies.addAll(StoredByte.findBlock(node, "{log,run}", lastBlock));
            if (copies.size() == 2
                    && copies.getFirst().file().equals(copies.getLast().file())
                    && isNewestSegment(copies.getLast().file())) {
                return copies.getLast();
            }
            cluster.getLocalCluster().startAllProcesses();
            group.awaitInSyncReplicas();
        }
    }

    private void restartAndAssertRecovery(LocalNode node) throws IOException {
        cluster.getLocalCluster().startAllProcesses();
        group.assertDiskContent();
        for (byte[] block : List.of(group.getBlock(0), lastBlock)) {
            awaitCondition(node.name() + " holds an intact copy of the block")
                    .until(() ->
                            !StoredByte.findBlock(node, "{log,run,base}", block).isEmpty());
        }
        group.awaitInSyncReplicas();
    }

    private static boolean isNewestSegment(Path file) {
        String name = file.getFileName().toString();
        return name.endsWith(".log")
                && Files.notExists(file.resolveSibling((Long.parseLong(name.replace(".log", "")) + 1) + ".log"));
    }

    private static List<Path> listDamagedDirectories(LocalNode node) throws IOException {
        return StoredByte.listFiles(node.dataDirectory(), "shard-?.damaged-*");
    }
}
