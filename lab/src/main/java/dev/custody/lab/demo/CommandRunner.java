package dev.custody.lab.demo;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.Json;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Main;
import dev.custody.lab.local.ClusterLayout;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;

/** Runs real {@code custody} command lines in this process. A line is split at spaces, and $DIR is expanded. */
final class CommandRunner {
    private static final String DIRECTORY_VARIABLE = "$DIR";

    private record Result(String commandLine, int exitCode, String stdout, String stderr) {
        void checkExitCode(int expectedExitCode) {
            if (exitCode != expectedExitCode) {
                throw new CommandException("custody %s: exitCode=%d, expected %d%n%s"
                        .formatted(commandLine, exitCode, expectedExitCode, stderr.strip()));
            }
        }
    }

    private final StepPrinter printer;
    private final ClusterLayout layout;

    CommandRunner(StepPrinter printer, ClusterLayout layout) {
        this.printer = printer;
        this.layout = layout;
    }

    /** Prints a command and its standard output. Throws unless it succeeds. */
    void showCommand(String commandLine) {
        printAndRun(commandLine).checkExitCode(ExitCode.DONE);
    }

    /** Prints a command and its standard output. Throws unless it is refused. */
    void showRefusal(String commandLine) {
        printAndRun(commandLine).checkExitCode(ExitCode.REFUSED);
    }

    /** Prints nothing, and returns whether the command succeeded. */
    boolean tryCommand(String commandLine) {
        return runCommand(commandLine).exitCode() == ExitCode.DONE;
    }

    JsonNode readJson(String commandLine) throws IOException {
        Result result = runCommand(commandLine + " --json");
        result.checkExitCode(ExitCode.DONE);
        return Json.MAPPER.readTree(result.stdout());
    }

    private Result printAndRun(String commandLine) {
        printer.printLine("$ custody " + commandLine);
        Result result = runCommand(commandLine);
        result.stdout().lines().forEach(line -> printer.printLine("  " + line));
        return result;
    }

    private Result runCommand(String commandLine) {
        List<String> arguments = new ArrayList<>();
        for (String word : commandLine.split(" ", -1)) {
            arguments.add(word.replace(DIRECTORY_VARIABLE, layout.directory().toString()));
        }
        if (!arguments.getFirst().equals("local")) {
            arguments.add("--config=" + layout.getClientConfigurationFile());
        }
        var stdout = new StringWriter();
        var stderr = new StringWriter();
        int exitCode =
                Main.runCommand(new PrintWriter(stdout), new PrintWriter(stderr), arguments.toArray(String[]::new));
        return new Result(commandLine, exitCode, stdout.toString(), stderr.toString());
    }
}
