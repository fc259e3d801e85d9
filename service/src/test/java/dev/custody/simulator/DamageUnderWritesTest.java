package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.AttachResult;
import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import dev.custody.replication.ReplicationMessage.AppendAck;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupStore;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaExport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The layer through which a damaged block was read is merged away before the repair starts. */
class DamageUnderWritesTest {
    private static final int DAMAGED_ADDRESS = 200;

    private final PairFixture pair = new PairFixture();
    private final byte[] content = new byte[(DAMAGED_ADDRESS + 1) * BLOCK_BYTES];
    private SimulatedNode primary;

    @BeforeEach
    void writeContent() {
        pair.scheduler.getRandom().nextBytes(content);
        pair.awaitWrite(pair.startWrite(pair.north, 0, content));
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofSeconds(30));
        primary = pair.findPrimary(pair.north);
    }

    @Test
    void repairsBlockThatSlowExportFinds() {
        flipLastBlock(List.of(primary));
        ReplicaExport export = getStore(primary).startExport(List.of());
        replaceAllLayers(export);

        for (int count = 0; count <= DAMAGED_ADDRESS; count++) {
            export.requestChunk(DAMAGED_ADDRESS + 1, _ -> {}, _ -> {});
        }
        pair.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(isLastBlockIntact(primary)).isTrue();
    }

    @Test
    void answersReadThatOutlastsItsLayer() {
        flipLastBlock(List.of(primary));

        GroupReply.Data reply = readLastBlockSlowly();

        assertThat(reply.error()).isNull();
        assertThat(reply.data()).isEqualTo(Arrays.copyOfRange(content, DAMAGED_ADDRESS * BLOCK_BYTES, content.length));
    }

    @Test
    void failsSlowReadOfBlockThatAllReplicasHaveLost() {
        flipLastBlock(pair.north.region().listNodes());

        assertThat(readLastBlockSlowly().error()).isEqualTo(DiskError.CORRUPT_DATA);
    }

    @Test
    void completesPartialWriteOfRepairableBlockWhileAnotherBlockIsLost() {
        flipLastBlock(pair.north.region().listNodes());
        GroupReply.Attached disk = pair.north.awaitReply(
                GROUP_NAME, new GroupRequest.Attach(GroupOracle.DISK_NAMES.getFirst(), null, null));
        var lostRead = new GroupRequest.Read(disk.attachment(), (long) DAMAGED_ADDRESS * BLOCK_BYTES, 1);
        assertThat(pair.north.awaitReply(GROUP_NAME, lostRead).error()).isEqualTo(DiskError.CORRUPT_DATA);
        StoredBlocks.flipBlockOutsideLog(List.of(primary), Arrays.copyOfRange(content, BLOCK_BYTES, 2 * BLOCK_BYTES));

        pair.north.awaitReply(GROUP_NAME, new GroupRequest.OpenWriter(disk.attachment(), 1, 1, disk.writerSessionId()));

        // The first write stays uncommitted, which delays the reply to the second.
        pair.north
                .region()
                .getNetwork()
                .setDropFilter(message -> message instanceof ReplicationBatch batch
                        && batch.messages().stream().anyMatch(AppendAck.class::isInstance));
        GroupClient client = primary.getProcess().client();
        UUID groupId = Names.deriveGroupId(GROUP_NAME);
        var _ = client.call(
                groupId, new GroupRequest.Write(disk.attachment(), 1, 1, 0, BLOCK_BYTES, null), Site.RECOVERY_TIMEOUT);
        var reply = client.call(
                groupId, new GroupRequest.Write(disk.attachment(), 1, 2, BLOCK_BYTES, 1, null), Site.RECOVERY_TIMEOUT);
        pair.scheduler.runFor(Duration.ofMillis(100));
        assertThat(pair.north.awaitReply(GROUP_NAME, lostRead).error()).isEqualTo(DiskError.CORRUPT_DATA);
        assertThat(reply).isNotDone();
        pair.north.region().getNetwork().setDropFilter(_ -> false);
        pair.scheduler.runUntil("the write is answered", reply::isDone, Site.RECOVERY_TIMEOUT);

        assertThat(reply.join().error()).isNull();
    }

    /** Each read of the block completes only after a writer has replaced all layers. */
    private GroupReply.Data readLastBlockSlowly() {
        CompletableFuture<GroupReply.Data> reply = new CompletableFuture<>();
        SimulatedNode.NodeProcess process = primary.getProcess();
        List<Runnable> heldCallbacks = new ArrayList<>();
        process.loop().holdBackgroundCallbacks(primary.getVolume()::getFlippedByteReadCount, heldCallbacks::add);
        var export = new ExportName(GROUP_NAME, GroupOracle.DISK_NAMES.getFirst(), null, null);
        process.loop()
                .execute(() -> process.gateway()
                        .attachDisk(
                                export,
                                "local",
                                result -> ((AttachResult.Attached) result)
                                        .handle()
                                        .readData((long) DAMAGED_ADDRESS * BLOCK_BYTES, BLOCK_BYTES, reply::complete)));
        for (int attempt = 0; attempt < 10 && !reply.isDone(); attempt++) {
            pair.scheduler.runFor(Duration.ofSeconds(2));
            List<Runnable> callbacks = List.copyOf(heldCallbacks);
            heldCallbacks.clear();
            ReplicaExport image = getStore(primary).startExport(List.of());
            image.close();
            replaceAllLayers(image);
            callbacks.forEach(process.loop()::execute);
        }
        assertThat(reply).isDone();
        return reply.join();
    }

    private void replaceAllLayers(ReplicaExport export) {
        while (export.getHeader().layers().stream()
                .anyMatch(link -> getStore(primary).containsLayer(link.layerId()))) {
            pair.writeBytes(pair.north, BLOCK_BYTES);
            pair.awaitMirrored();
        }
    }

    private void flipLastBlock(List<SimulatedNode> nodes) {
        StoredBlocks.flipBlockOutsideLog(
                nodes, Arrays.copyOfRange(content, DAMAGED_ADDRESS * BLOCK_BYTES, content.length));
    }

    private static boolean isLastBlockIntact(SimulatedNode node) {
        ReplicaExport export = getStore(node).startExport(List.of());
        export.close();
        long headLayerId = export.getHeader().layers().getLast().layerId();
        try {
            getStore(node).getLayers().readChanges(Layers.EMPTY, headLayerId, DAMAGED_ADDRESS, DAMAGED_ADDRESS + 1, 1);
            return true;
        } catch (CorruptDataException _) {
            return false;
        }
    }

    private static GroupStore getStore(SimulatedNode node) {
        return node.getProcess().store().openGroup(Names.deriveGroupId(GROUP_NAME));
    }
}
