package dev.custody.lab.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortBlockTest {
    @Test
    void neverReservesOneBlockTwice() throws IOException {
        List<PortBlock> blocks = new ArrayList<>();
        try {
            // 30 independent choices among 108 blocks collide with a probability above 98%.
            while (blocks.size() < 30) {
                blocks.add(PortBlock.reserveBlock());
            }

            assertThat(blocks.stream().map(PortBlock::allocatePort))
                    .doesNotHaveDuplicates()
                    .allMatch(port -> port < 32_768);
        } finally {
            for (PortBlock block : blocks) {
                block.close();
            }
        }
    }

    @Test
    void avoidsABlockInWhichOnePortIsStillBound() throws IOException {
        try (ServerSocket server = bindFirstPortOfReleasedBlock()) {
            for (int attempt = 0; attempt < 200; attempt++) {
                try (PortBlock block = PortBlock.reserveBlock()) {
                    assertThat(block.allocatePort()).isNotEqualTo(server.getLocalPort());
                }
            }
        }
    }

    private static ServerSocket bindFirstPortOfReleasedBlock() throws IOException {
        try (PortBlock block = PortBlock.reserveBlock()) {
            return new ServerSocket(block.allocatePort(), 1, InetAddress.getLoopbackAddress());
        }
    }
}
