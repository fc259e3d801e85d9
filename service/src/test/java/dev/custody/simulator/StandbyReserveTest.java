package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Protection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The standby's volumes have filled up with a part of a delta, and the active side holds its acknowledgements. */
final class StandbyReserveTest {
    private static final int MIB = 1 << 20;
    private static final int DISK_BYTES = 32 * MIB;
    private static final int CAPACITY_BYTES = 10 * MIB;
    private static final int MIRRORED_BYTES = 7 * MIB;
    private static final int UNMIRRORED_BYTES = 3 * MIB;
    private static final int SMALL_WRITE_BYTES = 8 * BLOCK_BYTES;

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);

    @BeforeEach
    void fillStandby() {
        pair.south.region().listNodes().forEach(node -> node.getVolume().setCapacityBytes(CAPACITY_BYTES));
        for (int offset = 0; offset < MIRRORED_BYTES; offset += MIB) {
            pair.awaitWrite(pair.startWrite(pair.north, offset, createData(MIB)));
            pair.awaitMirrored();
        }
        pair.awaitWrite(pair.startWrite(pair.north, MIRRORED_BYTES, createData(UNMIRRORED_BYTES)));
        pair.scheduler.runFor(Duration.ofMinutes(2));
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.STANDBY_FULL);
        startHeldWrite(DISK_BYTES - SMALL_WRITE_BYTES, SMALL_WRITE_BYTES, createData(SMALL_WRITE_BYTES));
    }

    @Test
    void trimOfUnmirroredDataFreesItsStagedPart() {
        startHeldWrite(MIRRORED_BYTES, UNMIRRORED_BYTES, null);

        pair.awaitMirrored();
    }

    @Test
    void trimOfMirroredDataLetsTheStagedDataStay() {
        startHeldWrite(MIRRORED_BYTES + MIB, UNMIRRORED_BYTES - MIB, null);
        startHeldWrite(0, MIRRORED_BYTES, null);

        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(listAllocatedBytes()).allMatch(byteCount -> byteCount < 2 * MIB);
    }

    @Test
    void trimDoesNotAdmitMoreDataThanTheReserveCanTake() {
        List<Long> minBytes = measureMinAllocatedBytes();

        startHeldWrite(0, MIRRORED_BYTES, null);
        pair.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(measureMinAllocatedBytes()).isEqualTo(minBytes);
    }

    @Test
    @ExpectedToFail(
            value = "the standby must store a delta's data before the delta's trims free any space",
            withExceptions = AssertionError.class)
    void trimOfMirroredDataEndsTheShortageWhateverTheUnmirroredData() {
        startHeldWrite(0, MIRRORED_BYTES, null);

        pair.scheduler.runFor(Duration.ofMinutes(2));

        assertThat(pair.north.awaitStatus(PairFixture.GROUP_NAME).protection()).isEqualTo(Protection.PROTECTED);
    }

    /** A full follower creates and deletes a log of one page every 2 s, so a single sample depends on that phase. */
    private List<Long> measureMinAllocatedBytes() {
        List<Long> minBytes = new ArrayList<>(listAllocatedBytes());
        for (int sampleIndex = 0; sampleIndex < 40; sampleIndex++) {
            pair.scheduler.runFor(Duration.ofMillis(100));
            List<Long> sample = listAllocatedBytes();
            for (int nodeIndex = 0; nodeIndex < sample.size(); nodeIndex++) {
                minBytes.set(nodeIndex, Math.min(minBytes.get(nodeIndex), sample.get(nodeIndex)));
            }
        }
        return minBytes;
    }

    /** The write is logged, and its acknowledgement waits for the mirror. */
    private void startHeldWrite(int offset, int length, byte[] data) {
        var _ = pair.startWrite(pair.north, offset, length, data);
        pair.scheduler.runFor(Duration.ofSeconds(1));
    }

    private byte[] createData(int byteCount) {
        byte[] data = new byte[byteCount];
        pair.scheduler.getRandom().nextBytes(data);
        return data;
    }

    private List<Long> listAllocatedBytes() {
        return pair.south.region().listNodes().stream()
                .map(node -> node.getVolume().getAllocatedBytes())
                .toList();
    }
}
