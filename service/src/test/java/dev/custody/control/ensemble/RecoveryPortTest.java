package dev.custody.control.ensemble;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class RecoveryPortTest {
    @Test
    void releasesItsPortBeforeCloseReturns() throws IOException {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), TestEnsemble.findFreePort());

        assertThatCode(() -> {
                    for (int attemptIndex = 0; attemptIndex < 200; attemptIndex++) {
                        try (var port = new RecoveryPort(address)) {
                            port.start(() -> null);
                            // The acceptor must be blocked at the close.
                            Thread.sleep(1);
                        }
                    }
                })
                .doesNotThrowAnyException();
    }
}
