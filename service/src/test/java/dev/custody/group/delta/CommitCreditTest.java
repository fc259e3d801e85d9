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
        # chunkCount, latencyMillis, expectedCreditMib
         1,      0, 56
         1,    100, 24
        40,   2000, 44
        40,  20000,  8
        """)
    void followsTheRateOverTheLatencyOfABurstOfCommits(int chunkCount, long latencyMillis, long expectedCreditMib) {
        var credit = new CommitCredit();
        List<CommitCredit.StagedChunk> chunks = Stream.generate(() -> credit.recordStaging(0, MIB))
                .limit(chunkCount)
                .toList();

        chunks.forEach(chunk -> credit.recordCommit(latencyMillis, chunk));

        assertThat(credit.getCreditBytes()).isEqualTo(expectedCreditMib * MIB);
    }
}
