package dev.custody.cli.commands;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.client.Deadline;
import dev.custody.model.ServerStopText;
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

    record Document(List<String> runningServers, List<String> killedServers) {}

    private record Server(String groupName, String name) {}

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
            output.printResult(
                    new Document(formatNames(listServers(configuration)), List.of()),
                    () -> "managed servers may start");
            return ExitCode.DONE;
        }
        List<Server> initialServers = listServers(configuration);
        shutdown.beginShutdown();
        List<Server> remainingServers = waitForStops(configuration);
        var document = new Document(
                formatNames(remainingServers),
                formatNames(initialServers.stream()
                        .filter(server -> !remainingServers.contains(server)
                                && shutdown.wasKilled(server.groupName(), server.name()))
                        .toList()));
        output.printResult(document, () -> formatText(document));
        return remainingServers.isEmpty() ? ExitCode.DONE : ExitCode.INCOMPLETE;
    }

    /** Servers stop in stages, so the timeout restarts at each exit. It allows for one server that cannot be killed, and the next stage. */
    private static List<Server> waitForStops(NodeConfiguration configuration) throws IOException {
        Duration timeout =
                configuration.findLongestStopGrace().plus(KILL_TIMEOUT).multipliedBy(2);
        var deadline = new Deadline(timeout);
        List<Server> servers = listServers(configuration);
        while (!servers.isEmpty() && !deadline.hasExpired()) {
            deadline.sleepFor(POLL_INTERVAL);
            int previousCount = servers.size();
            servers = listServers(configuration);
            if (servers.size() < previousCount) {
                deadline = new Deadline(timeout);
            }
        }
        return servers;
    }

    private static String formatText(Document document) {
        String state = document.runningServers().isEmpty()
                ? "no managed server runs"
                : "still running: %s; check that the node runs".formatted(String.join(", ", document.runningServers()));
        return document.killedServers().isEmpty()
                ? state
                : state + "; " + ServerStopText.KILLED_PREFIX + String.join(", ", document.killedServers());
    }

    private static List<String> formatNames(List<Server> servers) {
        return servers.stream()
                .map(server -> server.groupName() + "/" + server.name())
                .toList();
    }

    private static List<Server> listServers(NodeConfiguration configuration) throws IOException {
        return ProcessDriver.listManagedProcesses(configuration.dataDirectory()).stream()
                .map(process -> new Server(process.groupName(), process.serverName()))
                .distinct()
                .toList();
    }
}
