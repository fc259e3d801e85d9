package dev.custody.runtime.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlowPrimitivesTest {
    @Test
    void tokenBucketCoversOverdraftFirstAndLimitsBurst() {
        var bucket = new TokenBucket(1_000);
        bucket.chargeTokens(500);

        bucket.refillTokens(1_030, 10, 20);
        assertThat(bucket.getTokenBytes()).isEqualTo(-200);

        bucket.refillTokens(9_000, 5, 20);
        assertThat(bucket.getTokenBytes()).isEqualTo(100);
    }

    @ParameterizedTest
    @CsvSource({"5, 2, 38", "25, 10, 30", "25, 40, 100", "100, 10, 0"})
    void dutyCyclePausesInProportionToStep(int busyPercent, long stepMillis, long expectedPauseMillis) {
        assertThat(new DutyCycle(busyPercent, 100).computePauseMillis(stepMillis))
                .isEqualTo(expectedPauseMillis);
    }

    @Test
    void rateEstimatorCountsOnlyBytesWithinInterval() {
        var estimator = new RateEstimator(2_000);
        estimator.addBytes(0, 100);
        estimator.addBytes(1_500, 40);

        assertThat(estimator.getBytesPerSecond(1_999)).isEqualTo(70);
        assertThat(estimator.sumBytesByPeriod(1_999, 500)).containsExactly(40L, 0L, 0L, 100L);
        assertThat(estimator.getBytesPerSecond(2_000)).isEqualTo(20);
    }
}
