package dev.custody.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class DelayedApplyTest {
    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @Test
    void delayedApplyOnOpenConnectionDoesNotUndoLaterApply() throws IOException {
        api.createGroups("a");
        String body = "{'groups': [%s]}".formatted(formatGroup("30s")).replace('\'', '"');
        String head =
                "POST /v1/groups/apply HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nExpect: 100-continue\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n"
                        .formatted(api.authorization, body.length());

        try (var socket = new Socket(InetAddress.getLoopbackAddress(), api.server.getPort())) {
            // The withheld body stands for a pause of the node. The interim response shows that its handling has begun.
            socket.getOutputStream().write(head.getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                    .isEqualTo("HTTP/1.1 100");
            api.applyGroups("", formatGroup("10s"));
            socket.getOutputStream().write(body.getBytes(UTF_8));
            var _ = socket.getInputStream().readAllBytes();
        }

        assertThat(api.region.getGroup("a").spec.rpoMillis()).isEqualTo(10_000);
    }

    private static String formatGroup(String rpo) {
        return ApiFixture.formatGroup("a", "north", "1GiB").replace("'labels'", "'rpo': '%s', 'labels'".formatted(rpo));
    }
}
