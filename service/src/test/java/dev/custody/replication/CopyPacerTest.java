package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A writer has an unlimited number of entries waiting. A tick lasts 250 ms. */
class CopyPacerTest {
    private static final long ENTRY_BYTES = 4096;
    private static final long MIB_ENTRY_COUNT = 256;

    private final CopyPacer pacer =
            new CopyPacer((previousIndex, endIndex) -> (endIndex - previousIndex) * ENTRY_BYTES, () -> 1L << 40, 0, 0);

    @Test
    void commitsHalfOfWhatTheCopyConfirms() {
        pacer.recordProgress(1, 2 << 20, 0);

        assertThat(pacer.computeMaxCommitIndex(2)).isEqualTo(MIB_ENTRY_COUNT);
    }

    @Test
    void commitsLittleDuringAPauseOfSeconds() {
        assertThat(pacer.computeMaxCommitIndex(11)).isZero();
        assertThat(pacer.computeMaxCommitIndex(12)).isPositive();
        assertThat(pacer.computeMaxCommitIndex(32)).isLessThan(MIB_ENTRY_COUNT);
    }

    @Test
    void doesNotChargeAPauseToLaterProgress() {
        long commitIndex = pacer.computeMaxCommitIndex(40);

        pacer.recordProgress(41, 2 << 20, commitIndex);

        assertThat(pacer.computeMaxCommitIndex(41)).isEqualTo(commitIndex + MIB_ENTRY_COUNT);
    }

    @Test
    @ExpectedToFail(
            value = "every entry waits until the copy has repaid the previous one",
            withExceptions = AssertionError.class)
    void commitsEntriesWithoutBlocksWhileALargeWriteIsRepaid() {
        long[] endOffsets = {0, 32 << 20, (32 << 20) + 100, (32 << 20) + 100 + ENTRY_BYTES};
        var mixedPacer = new CopyPacer(
                (previousIndex, endIndex) -> endOffsets[(int) endIndex] - endOffsets[(int) previousIndex],
                () -> 3,
                0,
                0);

        mixedPacer.recordProgress(1, 1 << 20, 0);

        assertThat(mixedPacer.computeMaxCommitIndex(2)).isEqualTo(2);
    }

    @Test
    void liftsTheLimitOnceTheCopyHasStopped() {
        assertThat(pacer.computeMaxCommitIndex(60)).isEqualTo(Long.MAX_VALUE);
    }
}
