package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.AttachResult;
import dev.custody.gateway.DiskHandle;
import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Log order decides whether a connection may still write after another gateway has. */
final class LateWriteTest {
    private final PairFixture pair = new PairFixture();
    private final SimulatedNode primary = pair.findPrimary(pair.north);
    private final List<SimulatedNode> gateways = pair.north.region().listNodes().stream()
            .filter(node -> !node.equals(primary))
            .toList();

    private final class Connection {
        private final SimulatedNode.NodeProcess process;
        private final DiskHandle handle;

        Connection(int gatewayIndex) {
            process = gateways.get(gatewayIndex).getProcess();
            ExportName export = ExportName.parseName(PairFixture.GROUP_NAME + "/data@1");
            AttachResult result = awaitCallback(callback -> process.gateway().attachDisk(export, "local", callback));
            handle = ((AttachResult.Attached) result).handle();
        }

        DiskError writeByte(int value) {
            return awaitCallback(callback -> handle.writeData(0, new byte[] {(byte) value}, callback));
        }

        int readByte() {
            GroupReply.Data reply = awaitCallback(callback -> handle.readData(0, 1, callback));
            return reply.data()[0];
        }

        private <T> T awaitCallback(Consumer<Consumer<T>> operation) {
            var result = new CompletableFuture<T>();
            process.loop().execute(() -> operation.accept(result::complete));
            pair.scheduler.runUntil("the gateway answers", result::isDone, Site.RECOVERY_TIMEOUT);
            return result.join();
        }
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
        # hasEarlierSession, regainsRole, replacesPrimary
        false, false, false
        true,  false, false
        false, true,  false
        true,  false, true
        true,  true,  true
        """)
    void rejectsAWriteOfAConnectionThatAttachedBeforeAnotherGatewaysWrite(
            boolean hasEarlierSession, boolean regainsRole, boolean replacesPrimary) {
        Connection current = new Connection(1);
        if (hasEarlierSession) {
            assertThat(current.writeByte(1)).isNull();
        }
        var abandoned = new Connection(0);
        assertThat(current.writeByte(2)).isNull();
        if (regainsRole) {
            current = new Connection(0);
            assertThat(current.writeByte(2)).isNull();
        }
        if (replacesPrimary) {
            primary.crash();
        }

        assertThat(abandoned.writeByte(1)).isNotNull();

        assertThat(abandoned.handle.isRevoked()).isTrue();
        assertThat(current.readByte()).isEqualTo(2);
        assertThat(current.writeByte(3)).isNull();
    }

    /** The requests bypass the gateway, which also rejects a connection once a newer one of its own has written. */
    @Test
    void primaryRejectsAnOldAttachmentAfterItsGatewayHasOpenedANewSession() {
        var attach = new GroupRequest.Attach("data", null, null);
        Attachment abandoned =
                pair.north.awaitReply(PairFixture.GROUP_NAME, attach).attachment();
        assertThat(new Connection(1).writeByte(2)).isNull();
        GroupReply.Attached current = pair.north.awaitReply(PairFixture.GROUP_NAME, attach);
        long gatewayId = 7;
        long sessionId = 8;
        var open = new GroupRequest.OpenWriter(current.attachment(), gatewayId, sessionId, current.writerSessionId());
        assertThat(pair.north.awaitReply(PairFixture.GROUP_NAME, open).currentSessionId())
                .isEqualTo(sessionId);

        var lateWrite = new GroupRequest.Write(abandoned, sessionId, 1, 0, 1, new byte[] {1});

        assertThat(pair.north.awaitReply(PairFixture.GROUP_NAME, lateWrite).error())
                .isEqualTo(DiskError.STALE_ATTACHMENT);
        assertThat(new Connection(1).readByte()).isEqualTo(2);
    }

    @Test
    void acceptsAnIdleConnectionsWriteIfOnlyAnOlderOneOfItsGatewayHasWrittenSinceItAttached() {
        assertThat(new Connection(1).writeByte(1)).isNull();
        var older = new Connection(0);
        var idle = new Connection(0);
        assertThat(older.writeByte(2)).isNull();
        assertThat(new Connection(1).readByte()).isEqualTo(2);
        primary.crash();

        assertThat(idle.writeByte(3)).isNull();
    }

    @Test
    void rejectsAConnectionThatAttachedBeforeARecoveryShortenedTheLog() {
        List<SimulatedNode> nodes = pair.north.region().listNodes();
        SimulatedNode outdated = gateways.get(1);
        Set<String> lostNodes = Set.of(primary.getName(), gateways.getFirst().getName());
        pair.north
                .region()
                .getNetwork()
                .partitionNodes(
                        List.of(outdated.getName()), lostNodes.stream().sorted().toList());
        var earlier = new Connection(0);
        for (int index = 0; index < 100; index++) {
            assertThat(earlier.writeByte(1)).isNull();
        }
        var attach = new GroupRequest.Attach("data", null, null);
        Attachment abandoned =
                pair.north.awaitReply(PairFixture.GROUP_NAME, attach).attachment();

        // The attachment stands for a gateway on a node without replicas, which outlives the recovery.
        nodes.forEach(SimulatedNode::crash);
        primary.wipeDisk();
        gateways.getFirst().wipeDisk();
        pair.north.region().getNetwork().healPartitions();
        var catalog = pair.north.region().getCatalog();
        nodes.forEach(SimulatedNode::start);
        var recovery =
                outdated.recoverGroup(catalog.getPlacement(Names.deriveGroupId(PairFixture.GROUP_NAME)), lostNodes);
        pair.north.awaitFullReplication();
        assertThat(recovery).isCompletedWithValue(true);
        pair.restartRegion(pair.north, _ -> {});
        var current = new Connection(1);
        var server = new ModelDisk(pair.north, ExportName.parseName("orders/data@1"), new byte[0]);
        assertThat(server.tryWrite())
                .as("a server that reconnects with its epoch")
                .isEqualTo(DiskError.STALE_CLIENTS);
        assertThat(current.writeByte(2)).isEqualTo(DiskError.STALE_CLIENTS);
        server.abort();
        current.process.loop().execute(current.handle::abortHandle);
        assertThat(pair.north.clearAttachments(PairFixture.GROUP_NAME).message())
                .contains("before the recovery");
        current = new Connection(1);
        assertThat(current.writeByte(2)).isNull();
        GroupReply.Attached recovered = pair.north.awaitReply(PairFixture.GROUP_NAME, attach);
        assertThat(recovered.attachment().logIndex()).isLessThan(abandoned.logIndex());

        var lateOpen = new GroupRequest.OpenWriter(abandoned, 7, 8, recovered.writerSessionId());
        assertThat(pair.north.awaitReply(PairFixture.GROUP_NAME, lateOpen).error())
                .isEqualTo(DiskError.WRITER_FENCED);
        var lateWrite = new GroupRequest.Write(abandoned, 8, 1, 0, 1, new byte[] {1});
        assertThat(pair.north.awaitReply(PairFixture.GROUP_NAME, lateWrite).error())
                .isEqualTo(DiskError.WRITER_FENCED);
        assertThat(current.readByte()).isEqualTo(2);
        assertThat(current.writeByte(3)).isNull();
        assertThat(new ModelDisk(pair.north, ExportName.parseName("orders/data@1"), new byte[0]).tryWrite())
                .isNull();
    }
}
