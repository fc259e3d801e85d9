package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.RpoHistoryList;
import dev.custody.model.RpoHistory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportRoutesTest {
    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @Test
    void listsADeletedGroupThatIsSelectedByName() {
        api.createGroups("orders");
        api.region.getGroup("orders").deleted = true;
        api.region.getGroup("orders").rpoHistory = RpoHistory.EMPTY.withSegment(
                RpoHistory.Segment.createEmpty(0, 60_000, null).extendTo(2_000, 0));

        assertThat(api.post(
                                "/v1/reports/rpo?since_millis=1000&ignore_missing=true",
                                "{'names': ['orders']}",
                                RpoHistoryList.class)
                        .groups())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"1000, 1", "3000, 0"})
    void listsADeletedGroupThatHasARecordInThePeriod(long sinceMillis, int expectedGroupCount) {
        api.createGroups("orders");
        api.region.getGroup("orders").deleted = true;
        api.region.getGroup("orders").rpoHistory = RpoHistory.EMPTY.withSegment(
                RpoHistory.Segment.createEmpty(0, 60_000, null).extendTo(2_000, 0));

        assertThat(api.post("/v1/reports/rpo?since_millis=" + sinceMillis, "{'all': true}", RpoHistoryList.class)
                        .groups())
                .hasSize(expectedGroupCount);
    }
}
