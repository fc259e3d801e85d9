package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.AttachResult;
import dev.custody.gateway.DiskHandle;
import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import java.util.List;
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

    @Test
    void acceptsAnIdleConnectionsWriteIfOnlyItsOwnGatewayHasWrittenSinceItAttached() {
        assertThat(new Connection(1).writeByte(1)).isNull();
        var idle = new Connection(0);
        assertThat(new Connection(0).writeByte(2)).isNull();
        assertThat(new Connection(1).readByte()).isEqualTo(2);
        primary.crash();

        assertThat(idle.writeByte(3)).isNull();
    }
}
