package dev.custody.cli;

import dev.custody.cli.client.ClientWarmUp;
import dev.custody.config.ProductVersion;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code custody} command. Its subcommands come from {@link CommandProvider}s. */
@Command(
        name = "custody",
        description = "Two-region disaster recovery for block devices.",
        versionProvider = Main.VersionProvider.class,
        synopsisSubcommandLabel = "COMMAND",
        footer = "%nExit codes: 0 done, 1 error, 2 usage, 3 refused, 4 timeout or interrupted.")
public final class Main {
    private static final int HELP_COLUMN_COUNT = 110;
    private static final int HELP_OPTION_COLUMN_COUNT = 26;
    private static final Duration INTERRUPT_GRACE = Duration.ofSeconds(2);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean versionRequested;

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"custody " + ProductVersion.readVersion()};
        }
    }

    private Main() {}

    public static void main(String[] arguments) {
        CompletableFuture<Integer> exitCode = new CompletableFuture<>();
        if (selectCommandClasses(moveLeadingOptions(arguments)).stream()
                .allMatch(Interruptible.class::isAssignableFrom)) {
            ClientWarmUp.startWarmUp();
            interruptOnShutdown(Thread.currentThread(), exitCode);
        }
        try {
            exitCode.complete(runCommand(
                    new PrintWriter(System.out, true, StandardCharsets.UTF_8),
                    new PrintWriter(System.err, true, StandardCharsets.UTF_8),
                    arguments));
        } finally {
            exitCode.complete(ExitCode.ERROR);
        }
        System.exit(exitCode.join());
    }

    /** Runs one command line in this process and returns its {@link ExitCode}. It may be called concurrently. */
    public static int runCommand(PrintWriter stdout, PrintWriter stderr, String... arguments) {
        List<String> orderedArguments = moveLeadingOptions(arguments);
        CommandLine commandLine = new CommandLine(new Main());
        selectCommandClasses(orderedArguments)
                .forEach(commandClass -> addCommand(commandLine, commandClass, orderedArguments));
        ErrorReporter errorReporter = new ErrorReporter(stderr);
        int exitCode = commandLine
                .setOut(stdout)
                .setErr(stderr)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(HELP_COLUMN_COUNT)
                .setUsageHelpLongOptionsMaxWidth(HELP_OPTION_COLUMN_COUNT)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, UnitConverters::parseDuration)
                .registerConverter(Instant.class, text -> UnitConverters.parseTime(text, Instant.now()))
                .setParameterExceptionHandler((exception, _) -> errorReporter.reportUsageError(exception))
                .setExecutionExceptionHandler((exception, _, _) -> errorReporter.reportFailure(exception))
                .execute(orderedArguments.toArray(String[]::new));
        stdout.flush();
        stderr.flush();
        return exitCode;
    }

    /** Returns the model of all commands. */
    public static CommandLine createCommandTree() {
        CommandLine commandLine = new CommandLine(new Main());
        selectCommandClasses(List.of()).forEach(commandLine::addSubcommand);
        return commandLine;
    }

    /** Lets {@code --config} and {@code --json}, which belong to the subcommand, also be written before it. */
    private static List<String> moveLeadingOptions(String[] arguments) {
        int commandIndex = 0;
        while (commandIndex < arguments.length && arguments[commandIndex].matches("--json|--config(=.*)?")) {
            commandIndex += arguments[commandIndex].equals("--config") ? 2 : 1;
        }
        List<String> ordered = new ArrayList<>(List.of(arguments));
        // The arguments after "--" are names, or belong to the command that `backup run` starts.
        int endIndex = ordered.contains("--") ? ordered.indexOf("--") : ordered.size();
        Collections.rotate(ordered.subList(0, endIndex), commandIndex < endIndex ? -commandIndex : 0);
        return ordered;
    }

    /** picocli inspects every registered command at start-up, so only the one named is registered, if there is one. */
    private static List<Class<?>> selectCommandClasses(List<String> arguments) {
        List<Class<?>> allClasses = new ArrayList<>();
        ServiceLoader.load(CommandProvider.class).forEach(provider -> allClasses.addAll(provider.listCommandClasses()));
        allClasses.sort(Comparator.comparing(Main::getCommandName));
        List<Class<?>> namedClasses = allClasses.stream()
                .filter(commandClass ->
                        !arguments.isEmpty() && getCommandName(commandClass).equals(arguments.getFirst()))
                .toList();
        return namedClasses.isEmpty() ? allClasses : namedClasses;
    }

    /** For the same reason, a command that only groups subcommands is replaced by one with just the named subcommand. */
    private static void addCommand(CommandLine root, Class<?> commandClass, List<String> arguments) {
        String name = getCommandName(commandClass);
        Class<?> subcommandClass = Arrays.stream(
                        commandClass.getAnnotation(Command.class).subcommands())
                .filter(candidate -> arguments.size() > 1
                        && arguments.subList(0, 2).equals(List.of(name, getCommandName(candidate))))
                .findFirst()
                .orElse(null);
        if (subcommandClass == null || Callable.class.isAssignableFrom(commandClass)) {
            root.addSubcommand(commandClass);
        } else {
            root.addSubcommand(new CommandLine(CommandSpec.create().name(name)).addSubcommand(subcommandClass));
        }
    }

    private static String getCommandName(Class<?> commandClass) {
        return commandClass.getAnnotation(Command.class).name();
    }

    /** The hook halts, because the JVM would otherwise exit with 128 plus the signal's number. */
    private static void interruptOnShutdown(Thread commandThread, CompletableFuture<Integer> exitCode) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (!exitCode.isDone()) {
                commandThread.interrupt();
                exitCode.completeOnTimeout(ExitCode.INCOMPLETE, INTERRUPT_GRACE.toMillis(), TimeUnit.MILLISECONDS);
                Runtime.getRuntime().halt(exitCode.join());
            }
        }));
    }
}
