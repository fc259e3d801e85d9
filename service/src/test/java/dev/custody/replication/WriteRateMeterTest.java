package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteRateMeterTest {
    @ParameterizedTest
    @CsvSource({"5, 0", "20, 1000"})
    void reportsOnlySustainedWrites(int writingMinutes, long expectedMaxRate) {
        var meter = new WriteRateMeter();
        long maxRate = 0;
        for (int minute = 1; minute < 40; minute++) {
            if (minute > 3 && minute <= 3 + writingMinutes) {
                meter.recordWrite(60_000);
            }
            maxRate = Math.max(maxRate, meter.measureRate(Duration.ofMinutes(minute)));
        }

        assertThat(maxRate).isEqualTo(expectedMaxRate);
        assertThat(meter.measureRate(Duration.ofMinutes(40))).isZero();
    }
}
