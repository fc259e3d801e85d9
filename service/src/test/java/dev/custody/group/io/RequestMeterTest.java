package dev.custody.group.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.RequestRates;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RequestMeterTest {
    private static final long START_MILLIS = -12_345;

    @ParameterizedTest
    @CsvSource(textBlock = """
        # loadMillis, idleMillis, expectedRequestsPerSecond
        500,   0,       0
        3500,  0,       100
        30000, 0,       100
        30000, 4000,    60
        30000, 10000,   0
        30000, 9000000, 0
        """)
    void averagesTheLastTenCompleteSeconds(long loadMillis, long idleMillis, int expectedRequestsPerSecond) {
        var meter = new RequestMeter(START_MILLIS);
        for (long elapsedMillis = 0; elapsedMillis < loadMillis; elapsedMillis += 10) {
            meter.recordRequest(START_MILLIS + elapsedMillis, 512);
            meter.recordReply(START_MILLIS + elapsedMillis, elapsedMillis % 20 == 0 ? 0 : 500);
        }

        assertThat(meter.computeRates(START_MILLIS + loadMillis + idleMillis))
                .isEqualTo(new RequestRates(
                        expectedRequestsPerSecond,
                        512L * expectedRequestsPerSecond,
                        expectedRequestsPerSecond == 0 ? 0 : 0.25));
    }
}
