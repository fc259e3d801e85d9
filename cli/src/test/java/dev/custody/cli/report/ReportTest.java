package dev.custody.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.RpoHistory;
import dev.custody.model.RpoHistory.Cause;
import dev.custody.model.RpoHistory.Period;
import dev.custody.model.RpoHistory.Segment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
        orders | =HYPERLINK(1) | orders,'=HYPERLINK(1),-1.5
        007    | a;=1+1        | [007],"a,=1+1",-1.5
        mar-1  | @SUM(A1)      | [mar-1],'@SUM(A1),-1.5
        """)
    void writesNoCellThatASpreadsheetEvaluates(String name, String note, String expectedLine) {
        var table = new ReportTable<>("", List.of(0))
                .addName("group", _ -> name)
                .addText("note", _ -> note)
                .addNumber("age", "seconds", _ -> -1.5, String::valueOf);

        assertThat(table.formatCsv().lines()).containsExactly("group,note,age_seconds", expectedLine);
    }

    @Test
    void keepsMarkupAsTextInThePage() {
        String text = "\"><script>alert(1)</script>";
        var table = new ReportTable<>(text, List.of(0)).addText("note", _ -> text);
        var chart = new TimelineChart(
                text,
                0,
                1,
                List.of(new TimelineChart.Row(
                        text, List.of(new TimelineChart.Span(new TimelineChart.Kind(text, "red"), 0, 1)))));

        assertThat(HtmlPage.formatReport(new Report(text, List.of(text), chart, List.of(table), table)))
                .doesNotContain("<script")
                .contains("<td>&quot;&gt;&lt;script&gt;", "<rect");
    }

    @Test
    void countsEitherRegionsBreachAndNoTimeWithoutARecord() {
        RpoHistory north = RpoHistory.EMPTY
                .withSegment(new Segment(0, 400, 0, 60, null, null))
                .withSegment(new Segment(400, 500, 160, 60, Cause.PEER_UNREACHABLE, null));
        RpoHistory south = RpoHistory.EMPTY
                .withSegment(new Segment(350, 600, 0, 60, Cause.SPLIT, null))
                .withSegment(new Segment(600, 700, 0, 60, null, null))
                .withSegment(new Segment(900, 5_000, 0, 60, null, null));

        var compliance = RpoCompliance.mergeHistories("orders", new Period(100, 1_100), List.of(north, south));

        assertThat(compliance.breaches())
                .containsExactly(
                        new RpoHistory.Breach(350, 600, 160, 60, List.of(Cause.SPLIT, Cause.PEER_UNREACHABLE), 1));
        assertThat(compliance.measureUnknownMillis()).isEqualTo(200);
        assertThat(compliance.computeWithinPercent()).isEqualTo(55.0);
        assertThat(RpoCompliance.mergeHistories("orders", new Period(100, 1_100), List.of())
                        .computeWithinPercent())
                .isZero();
    }
}
