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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacedUploadTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final Duration REPLY_DELAY = Duration.ofMillis(50);

    /** The whole batch takes five times the timeout. */
    private static final int CHUNK_COUNT = 100;

    @Test
    void keepsConnectionWhileRepliesArrive() throws IOException {
        assertThat(uploadChunks(CHUNK_COUNT, REPLY_DELAY, false)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesSilentNodeUnlessWritesAreHeld(boolean areWritesHeld) throws IOException {
        assertThat(uploadChunks(1, TIMEOUT.multipliedBy(3).dividedBy(2), areWritesHeld)
                        .isEmpty())
                .isEqualTo(areWritesHeld);
    }

    /** Returns the warnings. Only the first connection has {@code replyDelay}. */
    private static List<String> uploadChunks(int chunkCount, Duration replyDelay, boolean areWritesHeld)
            throws IOException {
        List<String> warnings = new ArrayList<>();
        try (var gateway = new FakeGateway(new byte[chunkCount * BLOCK_BYTES]);
                var upload = new DiskUpload(
                        connectionIndex -> {
                            gateway.setReplyDelay(connectionIndex == 0 ? replyDelay : Duration.ZERO);
                            return NbdClient.connect(gateway.getUrl(), "imported/data", TIMEOUT);
                        },
                        () -> areWritesHeld,
                        new Deadline(null),
                        warnings::add)) {
            for (long index = 0; index < chunkCount; index++) {
                upload.addChunk(new SparseStreamReader.Chunk(index * BLOCK_BYTES, new byte[BLOCK_BYTES], false));
            }
            upload.writeBatch();
        }
        return warnings;
    }
}
