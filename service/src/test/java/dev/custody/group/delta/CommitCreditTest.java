package dev.custody.group.delta;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitCreditTest {
    private static final int MIB = 1 << 20;

    @ParameterizedTest
    @CsvSource(textBlock = """
        # chunkCount, firstLatencyMillis, lastLatencyMillis, expectedCreditMib
         2,    0,     0, 56
         2,  100,   100, 46
        20,  500,  2500, 24
        20,  500, 25000,  6
        20, 8000,  8000, 29
         2, 8000,  8000,  8
        """)
    void followsTheRateOverTheLatencyOfABurstOfCommits(
            int chunkCount, long firstLatencyMillis, long lastLatencyMillis, long expectedCreditMib) {
        var credit = new CommitCredit();
        List<CommitCredit.StagedChunk> chunks = Stream.generate(() -> credit.recordStaging(0, MIB))
                .limit(chunkCount)
                .toList();

        credit.recordCommit(firstLatencyMillis, chunks.getFirst());
        chunks.stream().skip(1).forEach(chunk -> credit.recordCommit(lastLatencyMillis, chunk));

        assertThat(credit.getCreditBytes()).isEqualTo(expectedCreditMib * MIB);
    }
}
