package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.createView;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.RpoHistoryList;
import dev.custody.model.CustodyState;
import dev.custody.model.Protection;
import dev.custody.model.RpoHistory;
import dev.custody.model.RpoHistory.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class ChangedRpoReportTest {
    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory);
    }

    @Test
    @ExpectedToFail(
            value = "a recorded period has no RPO, so the report shows the present one",
            withExceptions = AssertionError.class)
    void reportsNoComplianceWithRpoThatPeriodHasExceeded() throws IOException {
        long startMillis = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
        RpoHistory history =
                RpoHistory.EMPTY.withSegment(new Segment(startMillis, startMillis + 60_000, 15_000, 60_000, null));
        var entry = new RpoHistoryList.Entry("orders", 5_000L, history);
        cluster.setGroups(List.of(createView("orders", CustodyState.ACTIVE, 1, Protection.PROTECTED, 0.0)), List.of());
        cluster.north.setHandler(
                "/v1/reports/rpo", _ -> new RpoHistoryList("north", startMillis + 120_000, List.of(entry), List.of()));
        cluster.south.setHandler(
                "/v1/reports/rpo", _ -> new RpoHistoryList("south", startMillis + 120_000, List.of(), List.of()));

        JsonNode row = cluster.runCommand("report rpo orders --since 2020-01-01T00:00 --until 2020-01-01T00:01 --json")
                .parseJson()
                .requiredAt("/groups/0");

        assertThat(row.required("rpo_seconds").asDouble() == 60
                        || row.required("breach_count").asInt() > 0)
                .as("the period's RPO or a breach, in %s", row)
                .isTrue();
    }
}
