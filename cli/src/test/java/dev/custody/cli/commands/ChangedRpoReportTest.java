package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.createView;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.Json;
import dev.custody.api.model.RpoHistoryList;
import dev.custody.model.CustodyState;
import dev.custody.model.Protection;
import dev.custody.model.RpoHistory;
import dev.custody.model.RpoHistory.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
        var entry = new RpoHistoryList.Entry("deleted", null, history, 0, Map.of(), List.of());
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

    /** North has recorded two deleted groups named orders, and south the present one, which has no label. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            orders              | orders true 1, orders true 2, orders false 0
            shop                | shop true 1
            --selector team=a   | orders true 1, orders true 2, shop true 1
            --selector team=b   | orders true 1
            """)
    void listsEachSelectedDeletedGroupInARowOfItsOwn(String selection, String expectedRows) throws IOException {
        Map<String, String> labels = Map.of("team", "a");
        var formerGroups = List.of(
                new RpoHistoryList.FormerGroup(0, null, createBreaches(1)),
                new RpoHistoryList.FormerGroup(1, labels, createBreaches(2)));
        var northEntries = List.of(
                new RpoHistoryList.Entry("orders", 5_000L, RpoHistory.EMPTY, 3, Map.of(), formerGroups),
                new RpoHistoryList.Entry("shop", 5_000L, createBreaches(1), 0, labels, List.of()));
        var southEntry = new RpoHistoryList.Entry("orders", 5_000L, RpoHistory.EMPTY, 3, Map.of(), List.of());
        boolean selectsShop = selection.equals("shop");
        cluster.setGroups(
                selectsShop
                        ? List.of()
                        : List.of(createView("orders", CustodyState.ACTIVE, 1, Protection.PROTECTED, 0.0)),
                List.of());
        List<RpoHistoryList.Entry> selectedEntries = northEntries.stream()
                .filter(entry -> selection.startsWith("--") || entry.group().equals(selection))
                .toList();
        cluster.north.setHandler("/v1/reports/rpo", _ -> new RpoHistoryList("north", 0, selectedEntries, List.of()));
        cluster.south.setHandler(
                "/v1/reports/rpo",
                _ -> new RpoHistoryList("south", 0, selectsShop ? List.of() : List.of(southEntry), List.of()));

        List<String> rows = new ArrayList<>();
        cluster.runCommand("report rpo %s --since 2020-01-01 --json".formatted(selection))
                .parseJson()
                .required("groups")
                .forEach(row -> rows.add("%s %s %s"
                        .formatted(
                                row.required("group").asText(),
                                row.required("deleted"),
                                row.required("breach_count"))));

        assertThat(String.join(", ", rows)).isEqualTo(expectedRows);
    }

    /** North runs release 0.4.0, which reports no incarnation and no labels. South knows of the name's deletion at epoch 3. */
    @ParameterizedTest
    @CsvSource({"orders, false", "--all, false", "--all, true"})
    void keepsTheRecordOfARegionThatIsNotUpgraded(String selection, boolean isDeleted) throws IOException {
        RpoHistory breaches = createBreaches(1);
        ObjectNode northEntry =
                Json.MAPPER.valueToTree(new RpoHistoryList.Entry("orders", 5_000L, breaches, 0, null, List.of()));
        northEntry.withArray("/history/recorded").forEach(period -> ((ObjectNode) period).putNull("incarnation"));
        var northEntries = List.of(Json.MAPPER.convertValue(northEntry, RpoHistoryList.Entry.class));
        var southEntries = isDeleted
                ? List.<RpoHistoryList.Entry>of()
                : List.of(new RpoHistoryList.Entry("orders", 5_000L, RpoHistory.EMPTY, 3, Map.of(), List.of()));
        cluster.setGroups(
                isDeleted
                        ? List.of()
                        : List.of(createView("orders", CustodyState.ACTIVE, 4, Protection.PROTECTED, 0.0)),
                List.of());
        cluster.north.setHandler("/v1/reports/rpo", _ -> new RpoHistoryList("north", 0, northEntries, List.of()));
        cluster.south.setHandler("/v1/reports/rpo", _ -> new RpoHistoryList("south", 0, southEntries, List.of()));

        FakeCluster.Result result = cluster.runCommand("report rpo %s --since 2020-01-01 --json".formatted(selection));

        assertThat(result.exitCode()).as(result.stderr()).isZero();
        assertThat(result.parseJson().required("groups")).singleElement().satisfies(row -> {
            assertThat(row.required("deleted").asBoolean()).isEqualTo(isDeleted);
            assertThat(row.required("breach_count").asInt()).isEqualTo(1);
        });
    }

    private static RpoHistory createBreaches(int breachCount) {
        RpoHistory history = RpoHistory.EMPTY;
        for (int index = 0; index < breachCount; index++) {
            long startMillis = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli() + 60_000L * index;
            history = history.withSegment(Segment.createEmpty(startMillis, 5_000, RpoHistory.Cause.PAUSED)
                    .extendTo(startMillis + 30_000, 35_000));
        }
        return history;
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
        var entry = new RpoHistoryList.Entry("orders", 5_000L, history, 0, Map.of(), List.of());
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
