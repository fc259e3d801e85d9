package dev.custody.cli.commands;

import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.model.ServerLogs;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "logs", description = "Print the end of a managed server's output on its current host.")
final class ServerLogsCommand extends ClusterCommand {
    /** A guest must not be able to send escape sequences to an operator's terminal. */
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\n\\t]]");

    @Mixin
    private ServerReference server;

    @Option(names = "--serial", description = "Print a virtual machine's serial console instead.")
    private boolean printsSerialConsole;

    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        ServerLogs logs = server.locateRegion(cluster).readServerLogs(server.getGroupName(), server.getServerName());
        String text = printsSerialConsole ? logs.serialConsole() : logs.output();
        output.printResult(logs, () -> CONTROL_CHARACTER.matcher(text).replaceAll(""));
        return ExitCode.DONE;
    }
}
