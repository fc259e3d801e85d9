package dev.custody.cli.report;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;

/** Draws labelled rows of coloured periods on one time axis, as SVG. Later spans of a row cover earlier ones. */
public record TimelineChart(String title, long startMillis, long endMillis, List<Row> rows) {
    private static final int MAX_ROW_COUNT = 50;
    private static final int LABEL_WIDTH = 220;
    private static final int MAX_LABEL_LENGTH = 30;
    private static final int PLOT_WIDTH = 780;
    private static final int ROW_HEIGHT = 20;
    private static final int BAR_HEIGHT = 14;
    private static final int TICK_COUNT = 4;

    /** Keeps a breach of seconds visible in a month. */
    private static final double MIN_BAR_WIDTH = 1.5;

    /** {@code color} is a CSS color. */
    public record Kind(String label, String color) {}

    public record Span(Kind kind, long startMillis, long endMillis) {}

    public record Row(String label, List<Span> spans) {}

    String formatHtml() {
        List<Row> shownRows = rows.subList(0, Math.min(rows.size(), MAX_ROW_COUNT));
        int axisY = shownRows.size() * ROW_HEIGHT;
        StringBuilder html = new StringBuilder("<h2>%s%s</h2>\n<p>"
                .formatted(
                        HtmlPage.escapeText(title),
                        shownRows.size() < rows.size()
                                ? " (the first %d of %d)".formatted(shownRows.size(), rows.size())
                                : ""));
        shownRows.stream()
                .flatMap(row -> row.spans().stream())
                .map(Span::kind)
                .distinct()
                .forEach(kind -> html.append("<span class=\"key\" style=\"background:%s\"></span>%s "
                        .formatted(kind.color(), HtmlPage.escapeText(kind.label()))));
        html.append(String.format(
                Locale.ROOT,
                "</p>\n<svg role=\"img\" aria-label=\"%s\" viewBox=\"0 0 %d %d\">\n",
                HtmlPage.escapeText(title),
                LABEL_WIDTH + PLOT_WIDTH + 2,
                axisY + ROW_HEIGHT));
        for (int rowIndex = 0; rowIndex < shownRows.size(); rowIndex++) {
            appendRow(html, shownRows.get(rowIndex), rowIndex * ROW_HEIGHT);
        }
        for (int tickIndex = 0; tickIndex <= TICK_COUNT; tickIndex++) {
            long timeMillis = startMillis + (endMillis - startMillis) * tickIndex / TICK_COUNT;
            html.append(String.format(
                    Locale.ROOT,
                    "<text x=\"%.1f\" y=\"%d\" text-anchor=\"%s\">%s</text>\n",
                    computeX(timeMillis),
                    axisY + BAR_HEIGHT,
                    tickIndex == TICK_COUNT ? "end" : "middle",
                    Instant.ofEpochMilli(timeMillis).truncatedTo(ChronoUnit.SECONDS)));
        }
        return html.append("</svg>\n").toString();
    }

    private void appendRow(StringBuilder html, Row row, int y) {
        String label = row.label().length() <= MAX_LABEL_LENGTH
                ? row.label()
                : "…" + row.label().substring(row.label().length() - MAX_LABEL_LENGTH);
        html.append(String.format(
                Locale.ROOT,
                "<text x=\"%d\" y=\"%d\" text-anchor=\"end\">%s</text>\n",
                LABEL_WIDTH - 8,
                y + BAR_HEIGHT - 2,
                HtmlPage.escapeText(label)));
        for (Span span : row.spans()) {
            double x = computeX(span.startMillis());
            html.append(String.format(
                    Locale.ROOT,
                    "<rect x=\"%.1f\" y=\"%d\" width=\"%.1f\" height=\"%d\" fill=\"%s\"><title>%s: %s to %s</title></rect>\n",
                    x,
                    y,
                    Math.max(MIN_BAR_WIDTH, computeX(span.endMillis()) - x),
                    BAR_HEIGHT,
                    span.kind().color(),
                    HtmlPage.escapeText(span.kind().label()),
                    Instant.ofEpochMilli(span.startMillis()),
                    Instant.ofEpochMilli(span.endMillis())));
        }
    }

    private double computeX(long timeMillis) {
        return LABEL_WIDTH + PLOT_WIDTH * (double) (timeMillis - startMillis) / Math.max(1, endMillis - startMillis);
    }
}
