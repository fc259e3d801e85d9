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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class ChangedRpoReportTest {
    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory);
    }

    @Test
    void reportOfAllGroupsIncludesOneThatWasDeletedSince() throws IOException {
        long startMillis = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
        RpoHistory history =
                RpoHistory.EMPTY.withSegment(Segment.createEmpty(startMillis, 5_000, RpoHistory.Cause.PAUSED)
                        .extendTo(startMillis + 30_000, 35_000));
        var entry = new RpoHistoryList.Entry("deleted", null, history);
        cluster.setGroups(List.of(createView("orders", CustodyState.ACTIVE, 1, Protection.PROTECTED, 0.0)), List.of());
        cluster.north.setHandler(
                "/v1/reports/rpo",
                request -> new RpoHistoryList(
                        "north",
                        startMillis,
                        request.body().path("all").asBoolean() ? List.of(entry) : List.of(),
                        List.of()));
        cluster.south.setHandler(
                "/v1/reports/rpo", _ -> new RpoHistoryList("south", startMillis, List.of(), List.of()));

        JsonNode rows = cluster.runCommand("report rpo --all --since 2020-01-01 --json")
                .parseJson()
                .required("groups");

        assertThat(rows.findValuesAsText("group")).containsExactly("deleted", "orders");
        assertThat(rows.findValuesAsText("breach_count")).containsExactly("1", "0");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # sinceMinute, untilMinute, expectedRpoSeconds, expectedMinRpoSeconds
            1, 2, 60.0, 60.0
            2, 3, 5.0,  5.0
            1, 3, 60.0, 5.0
            0, 3, null, null
            4, 5, null, null
            """)
    void reportsTheRposOfTheWindowInsteadOfThePresentOne(
            int sinceMinute, int untilMinute, String expectedRpoSeconds, String expectedMinRpoSeconds)
            throws IOException {
        long startMillis = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
        RpoHistory history = RpoHistory.EMPTY
                .withSegment(Segment.createEmpty(startMillis, 60_000, null)
                        .extendTo(startMillis + 60_000, 0)
                        .withoutPeaks())
                .withSegment(
                        Segment.createEmpty(startMillis + 60_000, 60_000, null).extendTo(startMillis + 120_000, 15_000))
                .withSegment(
                        Segment.createEmpty(startMillis + 120_000, 5_000, null).extendTo(startMillis + 180_000, 0));
        var entry = new RpoHistoryList.Entry("orders", 5_000L, history);
        cluster.setGroups(List.of(createView("orders", CustodyState.ACTIVE, 1, Protection.PROTECTED, 0.0)), List.of());
        cluster.north.setHandler(
                "/v1/reports/rpo", _ -> new RpoHistoryList("north", startMillis + 120_000, List.of(entry), List.of()));
        cluster.south.setHandler(
                "/v1/reports/rpo", _ -> new RpoHistoryList("south", startMillis + 120_000, List.of(), List.of()));

        JsonNode row = cluster.runCommand("report rpo orders --since 2020-01-01T00:0%d --until 2020-01-01T00:0%d --json"
                        .formatted(sinceMinute, untilMinute))
                .parseJson()
                .requiredAt("/groups/0");

        assertThat(row.required("rpo_seconds")).hasToString(expectedRpoSeconds);
        assertThat(row.required("min_rpo_seconds")).hasToString(expectedMinRpoSeconds);
    }
}
