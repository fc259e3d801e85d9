package dev.custody.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class KeyUsageLimitTest {
    @Test
    void closesTheChannelAtTheLimit() {
        var channel = new EmbeddedChannel(new KeyUsageLimit(10));

        channel.writeOutbound(Unpooled.wrappedBuffer(new byte[9]));
        assertThat(channel.isOpen()).isTrue();
        channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
        channel.runPendingTasks();

        assertThat(channel.isOpen()).isFalse();
    }

    /** An NBD connection must not be closed, so its limit needs a key update. */
    @Test
    @ExpectedToFail(value = "the BoringSSL binding has no key update", withExceptions = AssertionError.class)
    void updatesKeyAtTheLimitAndKeepsTheConnection(@TempDir Path directory) throws IOException {
        var credentials = new CredentialDirectory(directory);
        credentials.createCredentials(
                List.of(new CredentialRequest.Node("north", "n1", List.of("127.0.0.1"))),
                Instant.now().plus(Duration.ofDays(1)));
        Path nodeDirectory = credentials.getNodeDirectory("north", "n1");
        var contexts = ChannelTls.Contexts.buildContexts(
                CertifiedKey.readFiles(nodeDirectory, CertifiedKey.Kind.SERVER),
                new PeerTrustManager(
                        SslContexts.createChainValidator(SslContexts.readAuthorities(nodeDirectory)),
                        PeerRule.requireNodeOf(() -> "north")));
        var tls = new ChannelTls("nbd_port", 10, () -> contexts);
        var server = new EmbeddedChannel();
        var client = new EmbeddedChannel();
        tls.secureAcceptedChannel(server);
        tls.secureDialedChannel(client);
        while (!client.outboundMessages().isEmpty()) {
            forwardRecords(client, server);
            forwardRecords(server, client);
        }

        sendBytes(server, client, 9);
        Objects.requireNonNull(client.readInbound(), "no message arrived below the limit");

        sendBytes(server, client, 1);
        sendBytes(server, client, 1);

        assertThat(client.inboundMessages()).hasSize(2);
    }

    private static void sendBytes(EmbeddedChannel source, EmbeddedChannel target, int byteCount) {
        source.pipeline().writeAndFlush(Unpooled.wrappedBuffer(new byte[byteCount]));
        source.runPendingTasks();
        forwardRecords(source, target);
    }

    private static void forwardRecords(EmbeddedChannel source, EmbeddedChannel target) {
        while (!source.outboundMessages().isEmpty()) {
            Object records = source.readOutbound();
            target.writeInbound(records);
        }
    }
}
