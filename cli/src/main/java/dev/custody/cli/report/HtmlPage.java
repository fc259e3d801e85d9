package dev.custody.cli.report;

import java.util.List;
import java.util.stream.Collectors;

/** Formats a report as one page without scripts or external resources. */
final class HtmlPage {
    private static final String HEAD = """
            <!DOCTYPE html>
            <html lang="en">
            <meta charset="utf-8">
            <meta name="viewport" content="width=device-width">
            <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
            <style>
            body { max-width: 1200px; margin: 32px auto; padding: 0 16px; font: 14px/1.45 system-ui, sans-serif; color: #1a212b }
            table { border-collapse: collapse; font-variant-numeric: tabular-nums }
            th, td { padding: 4px 16px 4px 0; border-bottom: 1px solid #dde1e7; text-align: left; vertical-align: top }
            th { font-size: 12px; color: #586373 }
            svg { width: 100%; font-size: 11px }
            .key { display: inline-block; width: 12px; height: 12px; margin: 0 4px -1px 12px; print-color-adjust: exact }
            </style>
            """;

    private HtmlPage() {}

    static String formatReport(Report report) {
        StringBuilder html = new StringBuilder(HEAD);
        html.append("<title>%1$s</title>\n<h1>%1$s</h1>\n".formatted(escapeText(report.title())));
        report.summary().forEach(line -> html.append("<p>%s</p>\n".formatted(escapeText(line))));
        if (report.chart() != null) {
            html.append(report.chart().formatHtml());
        }
        for (ReportTable<?> table : report.listFilledTables()) {
            html.append("<h2>%s</h2>\n<table>\n".formatted(escapeText(table.getTitle())));
            html.append(formatRow("th", table.listHeaders()));
            table.listTextRows().forEach(cells -> html.append(formatRow("td", cells)));
            html.append("</table>\n");
        }
        return html.append("</html>\n").toString();
    }

    static String escapeText(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;");
    }

    private static String formatRow(String tag, List<String> cells) {
        return cells.stream()
                .map(cell -> "<%1$s>%2$s</%1$s>".formatted(tag, escapeText(cell)))
                .collect(Collectors.joining("", "<tr>", "</tr>\n"));
    }
}
