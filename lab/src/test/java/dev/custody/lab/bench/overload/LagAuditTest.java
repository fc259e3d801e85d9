package dev.custody.lab.bench.overload;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Write N is acknowledged at N s, for N below 100. The link is cut just after write 80, and the RPO is 60 s. */
class LagAuditTest {
    private static final List<TimeWindow> WRITE_TIMES = LongStream.range(0, 100)
            .mapToObj(second -> new TimeWindow(SECONDS.toNanos(second) - 1, SECONDS.toNanos(second)))
            .toList();

    @ParameterizedTest
    @CsvSource(textBlock = """
            # mirroredCount, claimedSeconds, expectedLagSeconds, expectedViolation
            81, 80,  0,
            20, 20, 60,
            19, 19, 61, exceeds the RPO
            50, 51, 30, understated the age
            """)
    void measuresLagUpToCut(
            int mirroredCount, long claimedSeconds, double expectedLagSeconds, String expectedViolation) {
        var audit = new LagAudit(SECONDS.toNanos(80) + 1, Duration.ofSeconds(60));

        audit.addGroup("orders", WRITE_TIMES, mirroredCount, SECONDS.toNanos(claimedSeconds));

        assertThat(audit.getMaxLagSeconds()).isEqualTo(expectedLagSeconds);
        if (expectedViolation == null) {
            assertThat(audit.listViolations()).isEmpty();
        } else {
            assertThat(audit.listViolations()).singleElement().asString().contains(expectedViolation);
        }
    }
}
