package dev.custody.lab.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.nbd.NbdClient;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Overwrites random parts of one range of a disk, one write at a time, until its connection fails. The range must then
 * hold every acknowledged write, and all or none of the one that was in flight.
 */
final class RecordingWriter {
    static final int RANGE_BYTES = 2 * Payloads.MIB;
    private static final int MAX_WRITE_BYTES = 40 * Payloads.KIB;

    private final long rangeOffset;
    private final SplittableRandom random;
    private final AtomicInteger acknowledgedCount = new AtomicInteger();
    private final byte[] acknowledgedContent;
    private final byte[] contentWithWriteInFlight;

    RecordingWriter(long rangeOffset, byte[] initialContent, long seed) {
        this.rangeOffset = rangeOffset;
        random = new SplittableRandom(seed);
        acknowledgedContent = initialContent.clone();
        contentWithWriteInFlight = initialContent.clone();
    }

    /** Returns the failure that ended the writing. */
    IOException writeUntilFailure(NbdClient disk) {
        try (disk) {
            while (true) {
                byte[] payload = Payloads.createPayload(random.nextLong(), random.nextInt(1, MAX_WRITE_BYTES));
                int offset = random.nextInt(RANGE_BYTES - payload.length + 1);
                System.arraycopy(payload, 0, contentWithWriteInFlight, offset, payload.length);
                disk.write(rangeOffset + offset, payload);
                System.arraycopy(payload, 0, acknowledgedContent, offset, payload.length);
                acknowledgedCount.incrementAndGet();
            }
        } catch (IOException failure) {
            return failure;
        }
    }

    int getAcknowledgedCount() {
        return acknowledgedCount.get();
    }

    void assertContent(NbdClient disk, String description) throws IOException {
        byte[] content = disk.read(rangeOffset, RANGE_BYTES);
        if (!Arrays.equals(content, contentWithWriteInFlight)) {
            assertThat(Arrays.mismatch(content, acknowledgedContent))
                    .as("first wrong offset in the range at %d of %s", rangeOffset, description)
                    .isEqualTo(-1);
        }
    }
}
