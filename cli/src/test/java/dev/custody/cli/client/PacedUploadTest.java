package dev.custody.cli.client;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.SparseStreamReader;
import dev.custody.cli.FakeGateway;
import dev.custody.cli.nbd.NbdClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PacedUploadTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final Duration REPLY_DELAY = Duration.ofMillis(50);

    /** The whole batch takes five times the timeout. */
    private static final int CHUNK_COUNT = 100;

    @Test
    @ExpectedToFail(
            value = "the timeout covers a whole batch, whatever its progress",
            withExceptions = AssertionError.class)
    void keepsConnectionWhileRepliesArrive() throws IOException {
        List<String> warnings = new ArrayList<>();
        try (var gateway = new FakeGateway(new byte[CHUNK_COUNT * BLOCK_BYTES]);
                var upload = new DiskUpload(
                        connectionIndex -> {
                            gateway.setReplyDelay(connectionIndex == 0 ? REPLY_DELAY : Duration.ZERO);
                            return NbdClient.connect(gateway.getUrl(), "imported/data", TIMEOUT);
                        },
                        new Deadline(null),
                        warnings::add)) {
            for (long index = 0; index < CHUNK_COUNT; index++) {
                upload.addChunk(new SparseStreamReader.Chunk(index * BLOCK_BYTES, new byte[BLOCK_BYTES], false));
            }
            upload.writeBatch();
        }

        assertThat(warnings).isEmpty();
    }
}
