package dev.custody.lab.scenarios;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.GroupFile;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.orders.OrderClient;
import dev.custody.lab.orders.OrderRecords;
import dev.custody.node.NodeConfiguration.Driver;
import dev.custody.servers.process.ManagedProcess;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;

/** A group of the highest priority with two real server processes: an order server, and one that can delay its exit. */
final class ManagedGroup {
    static final String NAME = "orders";

    /** After SIGTERM it creates the file {@code stopping}, and exits once there is no file {@code hold}. */
    private static final String HOLDING_SCRIPT = """
            import os, pathlib, signal, time
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
            pathlib.Path("ready-%d" % os.getpid()).touch()
            signal.sigwait([signal.SIGTERM])
            pathlib.Path("stopping").touch()
            while os.path.exists("hold"):
                time.sleep(0.05)
            os.remove("stopping")
            """;

    static final Map<String, Driver> DRIVERS = Map.of(
            "holding",
            new Driver(
                    "process", List.of("/usr/bin/python3", "-c", HOLDING_SCRIPT), Scenario.TIMEOUT.toSeconds() + "s"));

    private static final String ORDER_SERVER = "entry";
    private static final String HOLDING_SERVER = "holding";
    private static final int ORDER_COUNT = 5;

    private final Scenario scenario;
    private final GroupModel model;

    /** Creates the group. The cluster needs {@link #DRIVERS}. */
    ManagedGroup(Scenario scenario) {
        this.scenario = scenario;
        applyDefinition(NORTH, true);
        scenario.waitUntilMirrored(NORTH, List.of(NAME));
        model = new GroupModel(scenario, NAME);
    }

    void applyDefinition(String region, boolean splitMirroring) {
        List<GroupFile.Server> servers = List.of(
                GroupModel.defineServer("1GiB"),
                defineServer(ORDER_SERVER, 1, ClusterOptions.ORDER_ENTRY_DRIVER),
                defineServer(HOLDING_SERVER, 2, "holding"));
        scenario.applyGroups(
                region,
                List.of(new GroupFile.Group(
                        NAME,
                        NORTH,
                        1,
                        null,
                        null,
                        null,
                        servers,
                        null,
                        null,
                        null,
                        splitMirroring,
                        null,
                        null,
                        null,
                        null)));
    }

    GroupModel getModel() {
        return model;
    }

    /** Starts a client of the order server in north. */
    OrderClient startOrderClient() {
        return OrderClient.start(scenario.getLocalCluster(), NORTH, NAME, ORDER_SERVER);
    }

    static void waitForOrders(OrderClient client) throws IOException {
        OrderClient.waitForOrders(List.of(client), ORDER_COUNT, Scenario.TIMEOUT);
    }

    List<Long> listServerPids(String region) throws IOException {
        return scenario.getLocalCluster().listManagedServers(region).stream()
                .map(ManagedProcess::pid)
                .sorted()
                .toList();
    }

    /** Waits until north's holding server handles SIGTERM, and returns its working directory. */
    Path waitForHoldingServer() {
        var directory = new AtomicReference<Path>();
        Scenario.waitUntilAsserted(() -> assertThat(scenario.getLocalCluster().listManagedServers(NORTH))
                .filteredOn(server -> server.serverName().equals(HOLDING_SERVER))
                .singleElement()
                .satisfies(server -> {
                    assertThat(server.workingDirectory().resolve("ready-" + server.pid()))
                            .exists();
                    directory.set(server.workingDirectory());
                }));
        return directory.get();
    }

    /** Keeps a stand-down of north in its stop phase until the result is closed. */
    StopHold holdStop() throws IOException {
        return new StopHold(Files.createFile(waitForHoldingServer().resolve("hold")));
    }

    void assertOrdersInBackup(String backupId, List<String> acknowledgedOrders) throws IOException {
        try (NbdClient disk = scenario.connectExport(NORTH, 0, "backup:%s/%s".formatted(backupId, ORDER_SERVER))) {
            assertThat(OrderRecords.readOrders(disk::read, disk.getSizeBytes()))
                    .doesNotHaveDuplicates()
                    .containsSubsequence(acknowledgedOrders);
        }
    }

    private static GroupFile.Server defineServer(String name, int bootOrder, String driver) {
        return new GroupFile.Server(name, bootOrder, driver, null, null, List.of(new GroupFile.Disk(name, "1GiB")));
    }

    record StopHold(Path holdFile) implements Closeable {
        void waitUntilStopping() {
            Scenario.waitUntilAsserted(
                    () -> assertThat(holdFile.resolveSibling("stopping")).exists());
        }

        @Override
        public void close() throws IOException {
            Files.deleteIfExists(holdFile);
        }
    }
}
