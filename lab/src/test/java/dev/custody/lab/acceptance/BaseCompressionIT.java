package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.link.LinkSettings;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BaseCompressionIT {
    /** Far above the few MiB that go uncompressed if the encoder is slow while its JVM warms up. */
    private static final int DATA_BYTES = 64 << 20;

    private static final int REQUEST_BYTES = 16 << 20;

    /** Changes every block, at varying offsets. */
    private static final int CHANGE_STRIDE_BYTES = 4_001;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void sendsOnlyChangedBytesOverSlowLink() throws IOException {
        cluster.createGroup("orders", NORTH, "1GiB", "data");
        byte[] data = new byte[DATA_BYTES];
        new Random(1).nextBytes(data);
        assertThat(mirrorData(data)).isGreaterThan(DATA_BYTES);

        cluster.getLocalCluster().updateLinkSettings(new LinkSettings(40, 8_000_000));
        for (int offset = 0; offset < DATA_BYTES; offset += CHANGE_STRIDE_BYTES) {
            data[offset]++;
        }
        long sentBytes = mirrorData(data);
        System.out.printf("a delta of %d KiB took %d KiB%n", DATA_BYTES >> 10, sentBytes >> 10);
        assertThat(sentBytes).isLessThan(DATA_BYTES / 5);

        cluster.runCustody("takeover", "orders", "--region=south", "--force", "--yes")
                .assertSuccess();
        try (NbdClient disk = cluster.connectExport(SOUTH, "orders/data")) {
            for (int offset = 0; offset < DATA_BYTES; offset += REQUEST_BYTES) {
                assertThat(disk.read(offset, REQUEST_BYTES))
                        .isEqualTo(Arrays.copyOfRange(data, offset, offset + REQUEST_BYTES));
            }
        }
    }

    /** Returns the bytes that crossed the link. */
    private long mirrorData(byte[] data) throws IOException {
        long initialBytes = cluster.connectLink().getStatus().northToSouthBytes();
        // The pause puts all the writes into one delta.
        cluster.runCustody("mirror", "pause", "orders").assertSuccess();
        try (NbdClient disk = cluster.connectExport(NORTH, "orders/data")) {
            for (int offset = 0; offset < DATA_BYTES; offset += REQUEST_BYTES) {
                disk.write(offset, Arrays.copyOfRange(data, offset, offset + REQUEST_BYTES));
            }
        }
        cluster.runCustody("mirror", "resume", "orders").assertSuccess();
        cluster.runCustody("group", "wait", "orders", "--for=mirrored").assertSuccess();
        return cluster.connectLink().getStatus().northToSouthBytes() - initialBytes;
    }
}
