package dev.custody.lab.acceptance;

import static dev.custody.lab.acceptance.OrderGuest.countOrders;
import static dev.custody.lab.acceptance.OrderGuest.waitForOrders;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.SmallVolumes;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.operations.NodeProbes;
import dev.custody.node.NodeConfiguration.Driver;
import dev.custody.servers.process.ManagedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A Linux guest under the qemu driver, with disks that were imported by standard tools. */
class VirtualMachineIT {
    private static final String HOST = "north-1";

    @Order(1)
    @RegisterExtension
    final TestCluster cluster = new TestCluster(ClusterOptions.DEFAULT
            .withTls(true)
            .withExtraDrivers(Map.of(
                    "vm", new Driver("qemu", List.of("qemu-system-x86_64", "-nodefaults", "-no-reboot"), "3m"))));

    @Order(2)
    @RegisterExtension
    final SmallVolumes volumes = new SmallVolumes(cluster);

    private final Operator operator = new Operator(cluster, "orders");
    private final OrderGuest guest = new OrderGuest(cluster, operator);

    @Test
    void bootsSurvivesARestartOfItsNodeAndFlushesIntoTheBackup() throws Exception {
        ManagedProcess machine = startMachine();
        Path console = machine.workingDirectory().resolve("db.console");
        waitForOrders(console, 12);

        LocalCluster localCluster = cluster.getLocalCluster();
        localCluster.killNodes(List.of(HOST));
        long countAtKill = countOrders(console);
        localCluster.startAllProcesses();
        waitForOrders(console, countAtKill + 5);
        assertThat(listMachines(NORTH)).containsExactly(machine);

        operator.splitGroup(SOUTH);
        waitForOrders(console, countOrders(console) + 5);
        String backupId = operator.resyncGroup(NORTH, "protected");

        assertThat(listMachines(NORTH)).isEmpty();
        assertThat(listMachines(SOUTH)).hasSize(1);
        int orderCount = (int) countOrders(console);
        assertThat(Files.readString(console))
                .contains("unmounted after " + orderCount)
                .doesNotContain("write failed", "I/O error");
        guest.checkOrders(backupId, orderCount);
    }

    /** The orders after the tenth are only in the guest's memory until it shuts down. */
    @Test
    void keepsItsMemoryThroughMigrations() throws Exception {
        Path sourceConsole = startMachine().workingDirectory().resolve("db.console");
        waitForOrders(sourceConsole, 12);

        cluster.runCustody("server", "migrate", "orders/db", "--to-host", "north-2")
                .assertSuccess();
        Operator.awaitCondition("the source has exited")
                .until(() -> listMachines(NORTH).size() == 1);
        Path targetConsole = listMachines(NORTH).getFirst().workingDirectory().resolve("db.console");
        assertThat(targetConsole).isNotEqualTo(sourceConsole);
        waitForOrders(targetConsole, 3);
        cluster.runCustody("server", "migrate", "orders/db", "--to-host", HOST).assertSuccess();
        waitForOrders(sourceConsole, countOrders(sourceConsole) + 3);

        operator.splitGroup(SOUTH);
        String backupId = operator.resyncGroup(NORTH, "protected");
        String consoles = Files.readString(sourceConsole) + Files.readString(targetConsole);
        assertThat(consoles).doesNotContain("write failed", "I/O error").containsOnlyOnce("unmounted after ");
        guest.checkOrders(backupId, Integer.parseInt(consoles.replaceAll("(?s).*unmounted after (\\d+).*", "$1")));
    }

    @Test
    void reconnectsAfterItsNodeRestartsWithARotatedAuthority() throws Exception {
        ManagedProcess machine = startMachine();
        Path console = machine.workingDirectory().resolve("db.console");
        waitForOrders(console, 1);

        for (String step : List.of("add-ca", "renew", "retire-ca")) {
            cluster.runCustody("credentials", step).assertSuccess();
        }
        LocalCluster localCluster = cluster.getLocalCluster();
        localCluster.killNodes(List.of(HOST));
        long countAtKill = countOrders(console);
        localCluster.startAllProcesses();

        waitForOrders(console, countAtKill + 5);
        assertThat(listMachines(NORTH)).containsExactly(machine);
        assertThat(console).content().doesNotContain("write failed", "I/O error");
    }

    @Test
    void isReportedAsPausedWithoutSpaceAndResumesWhenSpaceReturns() throws Exception {
        volumes.moveNodes();
        ManagedProcess machine = startMachine();
        Path console = machine.workingDirectory().resolve("db.console");
        waitForOrders(console, 1);

        List<LocalNode> nodes = cluster.getLocalCluster().listNodes(NORTH);
        for (LocalNode node : nodes) {
            volumes.leaveFreeBytes(node, SmallVolumes.RESERVED_BYTES / 8);
        }
        Operator.awaitCondition("the machine is reported as paused").untilAsserted(() -> {
            JsonNode status = operator.getRegionStatus(NORTH);
            assertThat(status.required("servers_not_running").toString()).contains("paused", "no space");
            assertThat(status.required("running_servers")).isEmpty();
        });
        try (var probes = new NodeProbes(cluster.getLocalCluster())) {
            Operator.awaitCondition("the metric counts the machine")
                    .until(() -> probes.sumMetric(NORTH, "custody_not_running_servers", "paused") == 1);
        }
        long countAtPause = countOrders(console);
        for (LocalNode node : nodes) {
            volumes.freeSpace(node);
        }

        waitForOrders(console, countAtPause + 5);
        Operator.awaitCondition("the machine is reported as running")
                .until(() -> operator.getRegionStatus(NORTH)
                        .required("servers_not_running")
                        .isEmpty());
        assertThat(listMachines(NORTH)).containsExactly(machine);
        assertThat(console).content().doesNotContain("write failed", "I/O error");
    }

    /** The names of the further disks share their first 20 characters. */
    @Test
    void bootsWithMoreDisksThanTheRootBusHoldsAndGivesEachItsOwnSerial() throws Exception {
        applyGroup("");
        guest.importDisks(false);
        applyGroup(
                "driver: vm,",
                IntStream.rangeClosed(1, 30)
                        .mapToObj(number -> ", {name: postgres-tablespace-%d, size: 1MiB}".formatted(number))
                        .collect(Collectors.joining()));
        ManagedProcess machine = listMachines(NORTH).getFirst();

        waitForOrders(machine.workingDirectory().resolve("db.console"), 1);
        String commandLine = Files.readString(Path.of("/proc/" + machine.pid() + "/cmdline"));
        assertThat(Pattern.compile("serial=([^,]{1,20}),")
                        .matcher(commandLine)
                        .results()
                        .map(match -> match.group(1)))
                .hasSize(32)
                .doesNotHaveDuplicates()
                .startsWith("system", "data", "postgres-tablespace-");
    }

    private ManagedProcess startMachine() throws IOException, InterruptedException {
        applyGroup("");
        guest.importDisks(false);
        applyGroup("driver: vm, parameters: {memory: 128MiB, cpus: '1'},");
        return listMachines(NORTH).getFirst();
    }

    private void applyGroup(String driverSettings) throws IOException {
        applyGroup(driverSettings, "");
    }

    private void applyGroup(String driverSettings, String furtherDisks) throws IOException {
        Path file = cluster.writeGroupFile("""
                groups: [{name: orders, active_region: north, servers: [{name: db, %s hosts: {north: %s},
                  disks: [{name: system, size: 64MiB}, {name: data, size: 64MiB}%s]}]}]
                """.formatted(driverSettings, HOST, furtherDisks));
        cluster.runCustody("group", "apply", "-f", file.toString()).assertSuccess();
        // A running guest keeps the lag above 0. The snapshot with this spec also holds every earlier write.
        var client = cluster.getLocalCluster().createClient();
        var expectedSpec =
                client.getRegion(NORTH).findGroup("orders").orElseThrow().spec();
        Operator.awaitCondition("the standby has the spec")
                .untilAsserted(() -> assertThat(
                                client.getRegion(SOUTH).findGroup("orders").map(detail -> detail.spec()))
                        .contains(expectedSpec));
        operator.waitFor("protected");
    }

    private List<ManagedProcess> listMachines(String region) throws IOException {
        return cluster.getLocalCluster().listManagedServers(region);
    }
}
