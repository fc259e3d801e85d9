package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.ExitCode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.orders.OrderClient;
import dev.custody.lab.orders.OrderRecords;
import dev.custody.node.NodeConfiguration.Driver;
import dev.custody.servers.process.ManagedProcess;
import dev.custody.servers.process.ProcessStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Real server processes under the process driver. */
class ManagedServersIT {
    private static final int ORDER_COUNT = 20;

    /** Appends a line when it is ready for SIGTERM, and one when it exits, after the delay that a parameter gives. */
    private static final String RECORDER_SCRIPT = """
            import os, signal, time
            def record_event(event):
                with open(os.environ["CUSTODY_PARAMETER_EVENT_FILE"], "a") as events:
                    print(event, os.environ["CUSTODY_REGION"], os.environ["CUSTODY_SERVER"], file=events)
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
            record_event("ready")
            signal.sigwait([signal.SIGTERM])
            time.sleep(float(os.environ["CUSTODY_PARAMETER_STOP_SECONDS"]))
            record_event("exit")
            """;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(ClusterOptions.DEFAULT.withExtraDrivers(
            Map.of("recorder", new Driver("process", List.of("/usr/bin/python3", "-c", RECORDER_SCRIPT), "30s"))));

    private final Operator operator = new Operator(cluster, "orders");

    @Test
    void startsInBootOrderAndStopsInReverseAcrossHosts() throws IOException {
        Path eventFile = Files.createFile(cluster.getWorkingDirectory().resolve("events"));
        // If all three got SIGTERM at once, these delays would make them exit in the wrong order.
        applyGroup(String.join(
                ", ",
                formatRecorder("web", 3, eventFile, "0.6"),
                formatRecorder("db", 1, eventFile, "0"),
                formatRecorder("app", 2, eventFile, "0.3")));
        waitForEvents(eventFile, 3);
        assertThat(listServersInStartOrder(NORTH)).containsExactly("db", "app", "web");
        assertThat(listServerPids(SOUTH)).isEmpty();

        operator.splitGroup(SOUTH);
        waitForEvents(eventFile, 6);
        assertThat(listServersInStartOrder(SOUTH)).containsExactly("db", "app", "web");
        List<Long> survivorPids = listServerPids(SOUTH);

        operator.resyncGroup(NORTH);
        assertThat(Files.readAllLines(eventFile))
                .hasSize(9)
                .endsWith("exit north web", "exit north app", "exit north db");
        assertThat(listServerPids(NORTH)).isEmpty();
        assertThat(listServerPids(SOUTH)).isEqualTo(survivorPids);
    }

    @Test
    void keepsOrdersThroughNodeRestartServerCrashAndFailover() throws IOException {
        applyGroup("{name: entry, driver: %s, disks: [{name: data, size: 1GiB}]}"
                .formatted(ClusterOptions.ORDER_ENTRY_DRIVER));
        LocalCluster localCluster = cluster.getLocalCluster();
        List<String> acknowledgedOrders = new ArrayList<>();
        try (var client = OrderClient.start(localCluster, NORTH, "orders", "entry")) {
            waitForOrders(client);
            List<Long> initialPids = listServerPids(NORTH);
            assertThat(initialPids).hasSize(1);

            localCluster.killNodes(
                    localCluster.listNodes(NORTH).stream().map(LocalNode::name).toList());
            assertThat(listServerPids(NORTH)).isEqualTo(initialPids);
            localCluster.startAllProcesses();
            waitForOrders(client);
            Operator.awaitCondition("the restarted node reports the server")
                    .until(() -> operator.getRegionStatus(NORTH)
                                    .required("running_servers")
                                    .size()
                            == 1);
            assertThat(listServerPids(NORTH)).isEqualTo(initialPids);

            // Only a node that has adopted the server notices its exit.
            ProcessHandle.of(initialPids.getFirst()).orElseThrow().destroyForcibly();
            waitForOrders(client);
            assertThat(listServerPids(NORTH)).hasSize(1).doesNotContainAnyElementsOf(initialPids);

            cluster.runCustody("release", "orders", "--region", NORTH, "--yes").assertSuccess();
            assertThat(listServerPids(NORTH)).isEmpty();
            acknowledgedOrders.addAll(client.listAcknowledgedOrders());
        }

        cluster.runCustody("takeover", "orders", "--region", SOUTH, "--yes").assertSuccess();
        try (var client = OrderClient.start(localCluster, SOUTH, "orders", "entry")) {
            waitForOrders(client);
            acknowledgedOrders.addAll(client.listAcknowledgedOrders());
        }
        try (NbdClient disk = cluster.connectExport(SOUTH, "orders/data")) {
            assertThat(OrderRecords.readOrders(disk::read, disk.getSizeBytes()))
                    .doesNotHaveDuplicates()
                    .containsSubsequence(acknowledgedOrders);
        }
    }

    @Test
    void refusesUnknownDriverAndReportsCrashedAndPausedServers() throws Exception {
        CommandOutput refusal = runApply("{name: db, driver: recordre, disks: [{name: db, size: 1MiB}]}");
        assertThat(refusal.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(refusal.stdout()).contains("unknown_driver", "recordre");

        Path eventFile = cluster.getWorkingDirectory().resolve("absent/events");
        CommandOutput crash = runApply(formatRecorder("db", 1, eventFile, "0"));
        assertThat(crash.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(crash.stdout()).containsPattern("orders +db +north-1 +crashed");

        operator.waitFor("protected");
        CommandOutput failover = cluster.runCustody("failover", "orders", "--to", SOUTH, "--yes");
        assertThat(failover.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(failover.stdout()).contains("servers_not_running", "active in south", "db on south-1: crashed");

        Files.createDirectory(eventFile.getParent());
        applyGroup(formatRecorder("db", 1, eventFile, "0.1"));
        assertThat(cluster.runCustodyJson("status").required("servers_not_running"))
                .isEmpty();

        long pid = listServerPids(SOUTH).getFirst();
        cluster.runProgram("sh", "-c", "kill -STOP " + pid).assertSuccess();
        Operator.awaitCondition("status shows the pause")
                .untilAsserted(() -> assertThat(cluster.runCustody("status").stdout())
                        .containsPattern("orders +db +south-1 +paused"));

        cluster.runProgram("sh", "-c", "kill -CONT " + pid).assertSuccess();
    }

    private void applyGroup(String servers) throws IOException {
        runApply(servers).assertSuccess();
        operator.waitFor("protected");
    }

    private CommandOutput runApply(String servers) throws IOException {
        Path file = cluster.writeGroupFile(
                "groups: [{name: orders, active_region: north, servers: [%s]}]".formatted(servers));
        return cluster.runCustody("group", "apply", "-f", file.toString());
    }

    /** Each boot order has its own host. */
    private static String formatRecorder(String name, int bootOrder, Path eventFile, String stopSeconds) {
        return """
                {name: %1$s, boot_order: %2$d, driver: recorder, hosts: {north: north-%2$d, south: south-%2$d},
                 parameters: {event_file: '%3$s', stop_seconds: '%4$s'}, disks: [{name: %1$s, size: 1MiB}]}
                """.formatted(name, bootOrder, eventFile, stopSeconds);
    }

    private static void waitForEvents(Path eventFile, int eventCount) {
        Operator.awaitCondition(eventCount + " server events")
                .until(() -> Files.readAllLines(eventFile).size() >= eventCount);
    }

    private static void waitForOrders(OrderClient client) throws IOException {
        OrderClient.waitForOrders(List.of(client), ORDER_COUNT, Operator.TIMEOUT);
    }

    private List<Long> listServerPids(String region) throws IOException {
        return cluster.getLocalCluster().listManagedServers(region).stream()
                .map(ManagedProcess::pid)
                .toList();
    }

    /** Start times have a resolution of 10 ms; within one tick, pids ascend. */
    private List<String> listServersInStartOrder(String region) throws IOException {
        record Start(long ticks, long pid, String serverName) {}
        List<Start> starts = new ArrayList<>();
        for (ManagedProcess server : cluster.getLocalCluster().listManagedServers(region)) {
            starts.add(
                    new Start(ProcessStatus.findProcess(server.pid()).startTicks(), server.pid(), server.serverName()));
        }
        return starts.stream()
                .sorted(Comparator.comparingLong(Start::ticks).thenComparingLong(Start::pid))
                .map(Start::serverName)
                .toList();
    }
}
