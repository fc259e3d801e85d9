package dev.custody.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
    private final List<String> closedConnections = new ArrayList<>();
    private final ConnectionLimit<String> limit = new ConnectionLimit<>("test_port", 2, closedConnections::add);

    @Test
    void displacesOldestHandshakeButNoEstablishedConnection() {
        limit.tryAddConnection("first");
        limit.markEstablished("first");
        limit.tryAddConnection("idle");

        assertThat(limit.tryAddConnection("second")).isTrue();
        limit.markEstablished("second");
        assertThat(limit.tryAddConnection("excess")).isFalse();
        limit.removeConnection("first");
        assertThat(limit.tryAddConnection("third")).isTrue();

        assertThat(closedConnections).containsExactly("idle", "excess");
    }
}
