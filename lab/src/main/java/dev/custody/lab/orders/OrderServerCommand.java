package dev.custody.lab.orders;

import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.servers.process.ServerEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** A managed server for the demo and the tests. It writes its port to {@code SERVER.port} in its working directory. */
@Command(
        name = "order-server",
        hidden = true,
        description = "Run an order-entry server on the first disk that the process driver passes.")
public final class OrderServerCommand implements Callable<Integer> {
    @Mixin
    private Output output;

    static Path getPortFile(Path workingDirectory, String serverName) {
        return workingDirectory.resolve(serverName + ".port");
    }

    @Override
    public Integer call() throws IOException {
        String serverName = getVariable(ServerEnvironment.SERVER);
        String greeting = OrderServer.formatGreeting(
                getVariable(ServerEnvironment.REGION), getVariable(ServerEnvironment.GROUP), serverName);
        URI diskUrl = URI.create(getVariable(ServerEnvironment.getDiskUrlVariable(0)));
        Path portFile = getPortFile(Path.of(""), serverName);
        var stopped = new CompletableFuture<Void>();
        try (var server = new OrderServer(new OrderLog(diskUrl), greeting)) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server, stopped), "order-server-stop"));
            Path temporaryFile = Files.writeString(Path.of(portFile + ".tmp"), server.getPort() + "\n");
            Files.move(temporaryFile, portFile, StandardCopyOption.ATOMIC_MOVE);
            output.printProgress("accepting orders: port=%d, disk=%s".formatted(server.getPort(), diskUrl));
            server.serveClients();
            Files.delete(portFile);
            output.printProgress("stopped");
        } finally {
            stopped.complete(null);
        }
        return ExitCode.DONE;
    }

    /** Runs on SIGTERM, and delays the exit of the JVM until the orders in progress have been answered. */
    private static void stopServer(OrderServer server, CompletableFuture<Void> stopped) {
        try {
            server.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        stopped.join();
    }

    private static String getVariable(String name) {
        String value = System.getenv(name);
        if (value == null) {
            throw new CommandException(
                    name + " is not set: order-server is started by a process driver, for a server with a disk");
        }
        return value;
    }
}
