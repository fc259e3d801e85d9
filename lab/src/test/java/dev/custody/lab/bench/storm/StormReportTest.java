package dev.custody.lab.bench.storm;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.bench.storm.workload.DiskWrite;
import dev.custody.lab.bench.storm.workload.Side;
import dev.custody.lab.bench.storm.workload.StormFixtures;
import dev.custody.lab.bench.storm.workload.WorkloadGenerator;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scores invented observations of one split group, in which the command is at 100 s and the storm ends at 110 s. */
class StormReportTest {
    private static final long SECOND = 1_000_000_000;

    private static final List<EstimateSampler.Estimate> ESTIMATES = List.of(
            new EstimateSampler.Estimate("north", 102 * SECOND, new EstimateSampler.Progress(2, 1, 10.0, 5.0, 20.0)),
            new EstimateSampler.Estimate("north", 103 * SECOND, new EstimateSampler.Progress(2, 1, null, null, null)),
            new EstimateSampler.Estimate("north", 109 * SECOND, new EstimateSampler.Progress(2, 1, 3.0, 2.0, 4.0)));

    private final WorkloadGenerator generator = StormFixtures.createGenerator(
            "--groups=1", "--write-rate=1MB", "--write-sizes=4KiB", "--written-disks=1", "--loser-write-interval=1s");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        # standbyWriteCount | fencedSeconds | expectedMismatch
        0 | 101 | lacks a write of ageSeconds=61.0
        3 |     | was never fenced
        3 | 99  | refused a write before the resync command
        """)
    void givesNoScoreIfTheAuditFails(int standbyWriteCount, Long fencedSeconds, String expectedMismatch) {
        StormReport report = evaluateStorm(standbyWriteCount, fencedSeconds);

        assertThat(report.mismatches()).singleElement().asString().contains(expectedMismatch);
        assertThat(report.verified()).isFalse();
        assertThat(report.score()).isNull();
    }

    @Test
    void countsOnlyTheWritesThatProtectionNeeds() {
        StormReport report = evaluateStorm(1, 103L);
        StormScore score = report.score();

        assertThat(score.audit().maxLostAgeSeconds()).isEqualTo(59);
        assertThat(score.linkLimit().payloadBytes())
                .isEqualTo(BLOCK_BYTES
                        * DiskWrite.countDistinctBlocks(
                                generator.generateWorkload(0).listWritesSinceFork(Side.SURVIVOR, 2)));
        assertThat(score.estimateRanges()).isEqualTo(new EstimateRanges(2, 1, 1, 4, 1));
        assertThat(score.estimateErrorRatio().max())
                .as("of the estimate 8 s before the end")
                .isEqualTo(0.25);
        assertThat(score.fencing()).isEqualTo(new StormScore.Fencing(1, 3));
        assertThat(score.writeLatencySeconds().p99())
                .as("of the only write after the command")
                .isEqualTo(3);
        assertThat(score.maxWriteLatencyBySecond()).containsExactly(0.0, 0.0, 3.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0);
        assertThat(score.p99WriteLatencyByWindow()).containsExactly(3.0);
        assertThat(report.targets())
                .contains(
                        new StormTarget("last_fence_seconds", 3, 2, false),
                        new StormTarget("write_latency_p99_ratio", 1.5, 2, true));
    }

    @Test
    void separatesLatenciesBeforeAndAfterTheCommand() {
        var survivorLog = new WriteLog(toNanos(90, 99, 102), toNanos(95, 101, 105), null);
        StormScore score = evaluateStorm(survivorLog, 3, 103L).score();

        assertThat(score.decisionDelayWriteLatencySeconds().max()).isEqualTo(2);
        assertThat(score.writeLatencySeconds().max()).isEqualTo(3);
    }

    private StormReport evaluateStorm(int standbyWriteCount, Long fencedSeconds) {
        var survivorLog = new WriteLog(toNanos(48, 50, 102), toNanos(49, 51, 105), null);
        return evaluateStorm(survivorLog, standbyWriteCount, fencedSeconds);
    }

    private StormReport evaluateStorm(WriteLog survivorLog, int standbyWriteCount, Long fencedSeconds) {
        var loserLog =
                new WriteLog(toNanos(90, 101), toNanos(91, 102), fencedSeconds == null ? null : fencedSeconds * SECOND);
        var sample = new ProtectionSampler.Sample(109 * SECOND, 110 * SECOND, false, 0);
        var record = new StormRecord(
                new double[] {2},
                new TimedResync(
                        99 * SECOND,
                        100 * SECOND,
                        101 * SECOND,
                        110 * SECOND,
                        null,
                        Map.of(0, sample),
                        ESTIMATES,
                        List.of()),
                new ServerLogs(Map.of(0, survivorLog), Map.of(0, loserLog), 110 * SECOND),
                new Verification(List.of(), Map.of(0, standbyWriteCount), 6, 0),
                null);
        return StormReport.evaluateStorm(generator, record, Map.of());
    }

    private static long[] toNanos(long... seconds) {
        return Arrays.stream(seconds).map(value -> value * SECOND).toArray();
    }
}
