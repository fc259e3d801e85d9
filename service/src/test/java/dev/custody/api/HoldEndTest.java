package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HoldEndTest {
    private static final long NOW_MILLIS = 5_000;

    @ParameterizedTest
    @CsvSource(textBlock = """
            # action,      untilMillis, seconds, expectedError
            HOLD_BACKUP,   65000, ,
            HOLD_BACKUP,   65001, ,   max_hold_duration
            HOLD_BACKUP,   -9223372036854775808, , max_hold_duration
            HOLD_BACKUP,   ,      60,
            HOLD_BACKUP,   ,      61, max_hold_duration
            HOLD_BACKUP,   ,      0,  max_hold_duration
            HOLD_BACKUP,   ,      9223372036854775807, max_hold_duration
            HOLD_BACKUP,   6000,  1,  exclude each other
            UNHOLD_BACKUP, ,      1,  only to action hold_backup
            """)
    void acceptsOnlyOneEndWithinTheLimit(JobAction action, Long untilMillis, Long seconds, String expectedError) {
        JobTarget target = JobTarget.describeHold(true, untilMillis, seconds);

        Throwable error =
                catchThrowable(() -> JobRequests.checkHoldEnd(action, target, Duration.ofMinutes(1), NOW_MILLIS));

        if (expectedError == null) {
            assertThat(error).isNull();
        } else {
            assertThat(error).hasMessageContaining(expectedError);
        }
    }
}
