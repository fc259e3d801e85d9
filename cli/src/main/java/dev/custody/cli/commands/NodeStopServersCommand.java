package dev.custody.cli.commands;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.client.Deadline;
import dev.custody.node.NodeConfiguration;
import dev.custody.servers.process.HostShutdown;
import dev.custody.servers.process.ProcessDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "stop-servers",
        description = "Shut down this machine's managed servers, and start none until it reboots.")
final class NodeStopServersCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Covers the node's polling, and the kill that follows a stop grace. */
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(15);

    record Document(List<String> runningServers) {}

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's configuration file.")
    private Path configurationFile;

    @Option(names = "--cancel", description = "Let the servers start again.")
    private boolean cancel;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        NodeConfiguration configuration = NodeConfiguration.load(configurationFile);
        var shutdown = new HostShutdown(configuration.dataDirectory());
        if (cancel) {
            shutdown.cancelShutdown();
            output.printResult(new Document(listServers(configuration)), () -> "managed servers may start");
            return ExitCode.DONE;
        }
        shutdown.beginShutdown();
        var deadline = new Deadline(configuration.findLongestStopGrace().plus(KILL_TIMEOUT));
        while (!listServers(configuration).isEmpty() && !deadline.hasExpired()) {
            deadline.sleepFor(POLL_INTERVAL);
        }
        List<String> names = listServers(configuration);
        output.printResult(
                new Document(names),
                () -> names.isEmpty()
                        ? "no managed server runs"
                        : "still running: %s; check that the node runs".formatted(String.join(", ", names)));
        return names.isEmpty() ? ExitCode.DONE : ExitCode.INCOMPLETE;
    }

    private static List<String> listServers(NodeConfiguration configuration) throws IOException {
        return ProcessDriver.listManagedProcesses(configuration.dataDirectory()).stream()
                .map(process -> process.groupName() + "/" + process.serverName())
                .distinct()
                .toList();
    }
}
