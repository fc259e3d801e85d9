package dev.custody.cli.report;

import dev.custody.cli.Output;
import dev.custody.config.TextFiles;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code -o} option. Every report includes it with {@code @Mixin}. */
public final class ReportOptions {
    private @Nullable Path file;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "Write FILE.csv, or FILE.html as a self-contained page, in place of the tables.")
    void setFile(Path newFile) {
        if (!hasExtension(newFile, ".csv") && !hasExtension(newFile, ".html")) {
            throw new ParameterException(
                    command.commandLine(), "--output \"%s\" must end with .csv or .html".formatted(newFile));
        }
        file = newFile;
    }

    /** {@code document} is the result with {@code --json}. */
    public void printReport(Output output, Object document, Report report) {
        Path outputFile = file;
        if (outputFile == null) {
            output.printResult(document, report::formatText);
            return;
        }
        String content =
                hasExtension(outputFile, ".csv") ? report.csvTable().formatCsv() : HtmlPage.formatReport(report);
        TextFiles.replaceFile(outputFile, content.getBytes(StandardCharsets.UTF_8));
        output.printResult(document, () -> String.join("\n", report.summary()) + "\nwrote " + outputFile);
    }

    private static boolean hasExtension(Path path, String extension) {
        return path.toString().toLowerCase(Locale.ROOT).endsWith(extension);
    }
}
