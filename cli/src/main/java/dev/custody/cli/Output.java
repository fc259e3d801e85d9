package dev.custody.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option and the output streams. Every command includes it with {@code @Mixin}. */
public final class Output {
    @Option(names = "--json", description = "Print the result as one JSON document.")
    private boolean json;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    private final Set<String> printedWarnings = ConcurrentHashMap.newKeySet();
    private boolean hasPrintedResult;

    public boolean isJson() {
        return json;
    }

    /** Prints the command's only result on stdout: {@code document} with {@code --json}, and otherwise {@code text}. */
    public void printResult(Object document, Supplier<String> text) {
        hasPrintedResult = true;
        printLine(
                command.commandLine().getOut(),
                json ? JsonDocuments.formatDocument(document) : text.get().stripTrailing());
    }

    /** Throws if a write to stdout has failed, as on a full volume. */
    public void checkResultWritten() throws IOException {
        if (command.commandLine().getOut().checkError()) {
            throw new IOException("the result is incomplete, because a write to the standard output has failed");
        }
    }

    /** With {@code --json}, gives a command that was refused or cut short before its result a document too. */
    public void printMissingResult(String message) {
        if (json && !hasPrintedResult) {
            printResult(Map.of("message", message), () -> message);
        }
    }

    /** Prints on stderr. */
    public void printProgress(String line) {
        printLine(command.commandLine().getErr(), line);
    }

    public void printWarning(String message) {
        printedWarnings.add(message);
        printProgress("warning: " + message);
    }

    public void printWarningOnce(String message) {
        if (!printedWarnings.contains(message)) {
            printWarning(message);
        }
    }

    private static void printLine(PrintWriter writer, String line) {
        writer.println(line);
        writer.flush();
    }
}
