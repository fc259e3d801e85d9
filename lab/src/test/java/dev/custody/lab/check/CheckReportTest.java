package dev.custody.lab.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.custody.lab.check.history.Event;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckReportTest {
    @ParameterizedTest
    @CsvSource({
        "true, ' WITNESSED_TAKEOVER SINGLE_WRITER HONEST_BRANCH_AGE'",
        "false, ' GUARDED_AUTO_TAKEOVER WITNESSED_TAKEOVER SINGLE_WRITER HONEST_BRANCH_AGE BOUNDED_LAG TRANSPARENT_FAILOVER'"
    })
    void reportsUntestedPromisesAsSkipped(boolean faultsRecorded, String expectedPromises) {
        CheckReport report =
                CheckReport.checkHistory(List.of(new Event.Start(1, 0, faultsRecorded, 6000, null, false, false)));

        List<String> skippedPromises = report.formatText()
                .lines()
                .filter(line -> line.contains(": skipped"))
                .map(line -> line.substring(0, line.indexOf(':')))
                .toList();

        assertEquals(
                "NO_LATE_WRITE NO_STALE_WRITE FENCED_HANDOVER EXACT_RESTORE GUARDED_RESTORE ISOLATED_CLONE SECOND_COPY EXACT_POINT KEPT_POINT CLEAN_RESIZE SAFE_REMOVAL LOSSLESS_FAILOVER"
                        + expectedPromises,
                String.join(" ", skippedPromises));
    }
}
