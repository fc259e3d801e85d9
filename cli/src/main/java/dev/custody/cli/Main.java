package dev.custody.cli;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code custody} command. */
@Command(
        name = "custody",
        description = "Two-region disaster recovery for block devices.",
        synopsisSubcommandLabel = "COMMAND",
        footer = "%nExit codes: 0 done, 1 error, 2 usage, 3 refused, 4 timeout or interrupted.")
public final class Main {
    private static final List<Class<?>> BUILT_IN_COMMANDS = List.of();

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    private Main() {}

    public static void main(String[] arguments) {
        System.exit(runCommand(
                new PrintWriter(System.out, true, StandardCharsets.UTF_8),
                new PrintWriter(System.err, true, StandardCharsets.UTF_8),
                arguments));
    }

    /** Runs one command line in this process and returns its {@link ExitCode}. It may be called concurrently. */
    public static int runCommand(PrintWriter stdout, PrintWriter stderr, String... arguments) {
        CommandLine commandLine = new CommandLine(new Main());
        selectCommandClasses(arguments).forEach(commandLine::addSubcommand);
        ErrorReporter errorReporter = new ErrorReporter(stderr);
        int exitCode = commandLine
                .setOut(stdout)
                .setErr(stderr)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, UnitConverters::parseDuration)
                .setParameterExceptionHandler((exception, _) -> errorReporter.reportUsageError(exception))
                .setExecutionExceptionHandler((exception, _, _) -> errorReporter.reportFailure(exception))
                .execute(arguments);
        stdout.flush();
        stderr.flush();
        return exitCode;
    }

    /** picocli inspects every registered command at start-up, so only the one named is registered, if there is one. */
    private static List<Class<?>> selectCommandClasses(String[] arguments) {
        List<Class<?>> allClasses = new ArrayList<>(BUILT_IN_COMMANDS);
        ServiceLoader.load(CommandProvider.class).forEach(provider -> allClasses.addAll(provider.listCommandClasses()));
        List<Class<?>> namedClasses = allClasses.stream()
                .filter(commandClass -> arguments.length > 0
                        && commandClass.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        return namedClasses.isEmpty() ? allClasses : namedClasses;
    }
}
