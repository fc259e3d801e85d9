package dev.custody.cli.plan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.custody.api.model.GroupView;
import dev.custody.api.model.PlanRow;
import dev.custody.cli.plan.PlanEstimate.Choice;
import dev.custody.config.InvalidFileException;
import dev.custody.model.ClientEntries;
import dev.custody.model.CustodyState;
import dev.custody.model.Protection;
import dev.custody.model.RequestRates;
import dev.custody.model.WriteRestriction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

final class PlanFileTest {
    private static final List<String> GROUP_NAMES = List.of("orders", "007", "7", "1e5", "mar-1", "true");

    private Path file;
    private String text;
    private ResyncPlan original;

    @BeforeEach
    void writePlan(@TempDir Path directory) throws IOException {
        file = directory.resolve("plan.csv");
        text = writeNewPlan();
        original = PlanReader.readPlan(file);
    }

    static Stream<Named<UnaryOperator<String>>> listHarmlessChanges() {
        return Stream.of(
                named("byte-order mark", text -> "\uFEFF" + text),
                named("LF", text -> text.replace("\r\n", "\n")),
                named("CR", text -> text.replace("\r\n", "\r")),
                named("semicolons", text -> text.replace(',', ';')),
                named("tabs", text -> text.replace(',', '\t')),
                named("quotes", text -> mapLines(text, line -> '"' + line.replace(",", "\",\"") + '"')),
                named("spaces", text -> text.replace(",", " ,\u00A0")),
                named("title and totals", text -> "sep=,\nIncident 7\n\n" + text + ",,\nTotal,,12\n"),
                named("extra column", text -> mapLines(text, line -> "\"a, \"\"note\"\"\nmore\"," + line)),
                named("reversed columns", text -> mapLines(text, PlanFileTest::reverseCells)),
                named("sorted rows", PlanFileTest::reverseRows),
                named(
                        "letter case",
                        text -> text.replace("group,keep", "Group,KEEP").replace("orders,south", "Orders,SOUTH")),
                named(
                        "numbers",
                        text -> text.replace(",200000000000,", ",2E+11,").replace(",2,", ",2.00,")),
                named("dates", text -> text.replace("1970-01-01T00:00:01Z", "1/1/70 0:00")));
    }

    @ParameterizedTest
    @MethodSource("listHarmlessChanges")
    void readsTheSameRequestAfter(UnaryOperator<String> change) throws IOException {
        assertThat(change.apply(text)).isNotEqualTo(text);

        ResyncPlan plan = readText(change.apply(text));

        assertThat(plan.rows()).containsExactlyInAnyOrderElementsOf(original.rows());
        assertThat(plan.deriveRequestId()).isEqualTo(original.deriveRequestId());
    }

    @Test
    void readsTheEncodingsOfExcel() throws IOException {
        Files.writeString(file, "\uFEFF" + text.replace(',', '\t'), UTF_16LE);
        assertThat(PlanReader.readPlan(file)).isEqualTo(original);

        Files.writeString(file, mapLines(text, line -> line + ",gepr\u00FCft"), ISO_8859_1);
        assertThat(PlanReader.readPlan(file)).isEqualTo(original);
    }

    static Stream<Arguments> listErrors() {
        return Stream.of(
                arguments("orders,south", "orders,sotuh", "plan.csv:2: the survivor is \"sotuh\""),
                arguments("orders,south", "orders,", "plan.csv:2: the survivor is \"\""),
                arguments("[007],south", "7,south", "plan.csv:3: the group is \"7\", but the key belongs to \"007\""),
                arguments("orders/north/active/1", "orders/north/active/3", "plan.csv:2: the key is missing or has"),
                arguments("orders,south,", "orders,south,\"", "plan.csv:2: a quotation mark is not closed"),
                arguments("group,keep,written_only_in", "group,keep,keep", "two columns are named keep"),
                arguments(",key\r", ",identifier\r", "no header row has the columns"),
                arguments(",south,", ",skip,", "no row names a region to keep"));
    }

    @Test
    void refusesStrayQuoteWithCarriageReturnLineEnds() {
        assertThatThrownBy(() -> readText(
                        text.replace("orders,south,", "orders,south,\"").replace("\r\n", "\r")))
                .hasMessageContaining("a quotation mark is not closed");
    }

    @ParameterizedTest
    @MethodSource("listErrors")
    void namesTheLineAndCause(String target, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> readText(text.replace(target, replacement)))
                .isInstanceOf(InvalidFileException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void rejectsARepeatedGroup() {
        assertThatThrownBy(() -> readText(text + text)).hasMessageContaining(":9: group \"orders\" is also on line 2");
    }

    @Test
    void derivesTheTakeoverFromAnEditedRow() throws IOException {
        ResyncPlan plan = readText(text.replace("orders,south", "orders,north").replace("[7],south", "[7],Skip"));

        assertThat(plan.rows())
                .filteredOn(PlanRow::needsTakeover)
                .extracting(PlanRow::group)
                .containsExactly("orders");
        assertThat(plan.rows()).extracting(PlanRow::group).containsExactly("orders", "007", "1e5", "mar-1", "true");
        assertThat(plan.skippedRowCount()).isOne();
        assertThat(plan.deriveRequestId()).isNotEqualTo(original.deriveRequestId());
    }

    @Test
    void givesANewPlanANewRequestId() throws IOException {
        assertThat(readText(writeNewPlan()).deriveRequestId()).isNotEqualTo(original.deriveRequestId());
    }

    @Test
    void writesNoCellThatASpreadsheetWouldEvaluateOrRename() {
        assertThat(text.split("[,;\t\r\n ]")).noneMatch(cell -> cell.matches("[=+@\"-].*"));
        assertThat(text.lines().skip(1).map(line -> line.split(",", 2)[0]))
                .containsExactly("orders", "[007]", "[7]", "[1e5]", "[mar-1]", "[true]");
        assertThat(text)
                .contains(
                        ",take over north then stand down south,200000000000,200000000000,200,stand down north,4096,4096,1,");
    }

    private String writeNewPlan() throws IOException {
        var regions = new TreeMap<>(Map.of("north", createStatus(1, 200_000_000_000L), "south", createStatus(2, 4096)));
        new PlanWriter(new PlanEstimate(Map.of("north", 1_000_000_000L, "south", 1_000_000_000L)))
                .writePlan(
                        file,
                        GROUP_NAMES.stream()
                                .map(name -> new Choice(new SplitGroup(name, regions), "south"))
                                .toList());
        return Files.readString(file);
    }

    private ResyncPlan readText(String content) throws IOException {
        return PlanReader.readPlan(Files.writeString(file, content));
    }

    private static GroupView.Status createStatus(long epoch, long divergedBytes) {
        Map<String, String> labels = Map.of("owner", "=1+1;=HYPERLINK(\"x\"), -2\n@SUM(A1)");
        return new GroupView.Status(
                CustodyState.ACTIVE,
                epoch,
                true,
                Protection.SPLIT,
                null,
                null,
                null,
                WriteRestriction.NONE,
                null,
                divergedBytes,
                divergedBytes,
                0,
                new UUID(0, 7),
                null,
                5,
                labels,
                List.of("db"),
                List.of(),
                ClientEntries.NONE,
                0L,
                1_000L,
                null,
                0,
                false,
                null,
                RequestRates.NONE);
    }

    private static String mapLines(String text, UnaryOperator<String> change) {
        return text.lines().map(change).collect(joining("\n"));
    }

    private static String reverseCells(String line) {
        return String.join(",", List.of(line.split(",", -1)).reversed());
    }

    private static String reverseRows(String text) {
        List<String> lines = text.lines().toList();
        return lines.getFirst() + "\n"
                + String.join("\n", lines.subList(1, lines.size()).reversed());
    }
}
