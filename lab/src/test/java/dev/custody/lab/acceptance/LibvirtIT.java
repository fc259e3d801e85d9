package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.Json;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A Linux guest under the libvirt driver, which syncs an ext4 file about ten times a second. */
class LibvirtIT {
    private static final String LONG_TESTS_PROPERTY = "custody.longLibvirtTests";
    private static final String DOMAIN_NAME = "db@orders";
    private static final Pattern UNMOUNT_LINE = Pattern.compile("unmounted after (\\d+)");
    private static final String TEMPLATE =
            "<domain type='qemu'><memory unit='MiB'>64</memory><os><type machine='q35'>hvm</type></os><features><acpi/></features>"
                    + "<devices><interface type='user'><model type='virtio'/></interface></devices></domain>";

    @Order(1)
    @RegisterExtension
    final LibvirtDaemons daemons = new LibvirtDaemons();

    @Order(2)
    @RegisterExtension
    final TestCluster cluster = new TestCluster(ClusterOptions.DEFAULT.withTls(true));

    private final Operator operator = new Operator(cluster, "orders");
    private final OrderGuest guest = new OrderGuest(cluster, operator);

    @Test
    void survivesKillsOfGatewayAndDaemonMigratesAndStopsWithItsHost() throws Exception {
        startGuest();
        String definition = daemons.runVirsh("north-1", "dumpxml", DOMAIN_NAME)
                .assertSuccess()
                .stdout();
        assertThat(definition).contains("<memory unit='KiB'>131072</memory>", "orders/data@1/", "<mac address='02:");

        daemons.stopDaemon("north-1");
        cluster.getLocalCluster().killNodes(List.of("north-1"));
        cluster.getLocalCluster().startAllProcesses();
        awaitNewOrders();
        daemons.startDaemon("north-1");
        migrateGuest("north-2");
        assertThat(daemons.runVirsh("north-2", "domstate", DOMAIN_NAME).stdout())
                .startsWith("running");
        CommandOutput.runCustody(
                        "node",
                        "stop-servers",
                        "--config",
                        getConfigurationFile("north-2").toString())
                .assertSuccess();

        Operator.awaitCondition("the start is refused")
                .untilAsserted(
                        () -> assertThat(cluster.runCustody("server", "list").stdout())
                                .contains("the host is shutting down"));
        checkOrders(1);
        CommandOutput.runCustody(
                        "node",
                        "stop-servers",
                        "--cancel",
                        "--config",
                        getConfigurationFile("north-2").toString())
                .assertSuccess();
        awaitNewOrders();
    }

    /** Prints the longest gap between two orders in each step. */
    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    @EnabledIfSystemProperty(named = LONG_TESTS_PROPERTY, matches = "true")
    void survivesMigrationsAndRestartsAndFailsOverAndBack() throws Exception {
        startGuest();
        LocalCluster nodes = cluster.getLocalCluster();
        for (int number = 1; number <= 10; number++) {
            String host = number % 2 == 1 ? "north-2" : "north-1";
            printLongestGap("migration " + number, () -> migrateGuest(host));
        }
        printLongestGap("migration and a kill of the primary", this::killPrimaryDuringMigration);
        for (LocalNode node : nodes.listNodes(NORTH)) {
            operator.waitFor("protected");
            Operator.awaitCondition("all replicas are in sync")
                    .until(() -> operator.getRegionStatus(NORTH)
                                    .required("in_sync_replicas")
                                    .size()
                            == 3);
            printLongestGap("restart of " + node.name(), () -> {
                ProcessHandle process = ProcessHandle.of(node.pid()).orElseThrow();
                process.destroy();
                process.onExit().join();
                nodes.startAllProcesses();
                awaitNewOrders();
            });
        }
        for (String region : List.of(SOUTH, NORTH)) {
            operator.waitFor("protected");
            cluster.runCustody("failover", "orders", "--to", region, "--yes").assertSuccess();
            awaitNewOrders();
        }
        CommandOutput.runCustody(
                        "node",
                        "stop-servers",
                        "--config",
                        getConfigurationFile("north-1").toString())
                .assertSuccess();
        checkOrders(3);
    }

    /** The steps of docs/operating/libvirt.md. */
    @Test
    @EnabledIfSystemProperty(named = LONG_TESTS_PROPERTY, matches = "true")
    void importsRunningDomainWithBlockCopy() throws Exception {
        defineDrivers();
        applyGroup("");
        guest.buildBootImage();
        guest.createDataImage(true);
        Path directory = cluster.getWorkingDirectory();
        Files.copy(OrderGuest.BOOT_IMAGE, directory.resolve("system.raw"));
        cluster.runProgram("truncate", "--size=64M", "system.raw").assertSuccess();
        Path console = directory.resolve("old.console");
        Path domain = Files.writeString(directory.resolve("old.xml"), """
                <domain type='qemu'><name>old</name><memory unit='MiB'>128</memory><os><type machine='q35'>hvm</type></os><features><acpi/></features><devices>
                <disk type='file'><driver type='raw'/><source file='%1$s/system.raw'/><target dev='vda'/></disk>
                <disk type='file'><driver type='raw'/><source file='%1$s/data.raw'/><target dev='vdb'/></disk>
                <serial type='file'><source path='%2$s'/></serial></devices></domain>
                """.formatted(directory, console));
        daemons.runVirsh("north-1", "create", domain.toString()).assertSuccess();
        OrderGuest.waitForOrders(console, 5);

        Path socket = cluster.getLocalCluster()
                .listNodes(NORTH)
                .getFirst()
                .dataDirectory()
                .resolve("gateway/nbd.sock");
        for (var disk : Map.of("vda", "system", "vdb", "data").entrySet()) {
            Path target = Files.writeString(directory.resolve("disk.xml"), """
                    <disk type='network'><driver type='raw' discard='unmap' detect_zeroes='unmap'/>
                    <source protocol='nbd' name='orders/%s@1'><host transport='unix' socket='%s'/></source></disk>
                    """.formatted(disk.getValue(), socket));
            daemons.runVirsh(
                            "north-1",
                            "blockcopy",
                            "old",
                            disk.getKey(),
                            "--xml",
                            target.toString(),
                            "--reuse-external",
                            "--transient-job",
                            "--wait",
                            "--pivot")
                    .assertSuccess();
        }
        OrderGuest.waitForOrders(console, OrderGuest.countOrders(console) + 5);
        daemons.runVirsh("north-1", "shutdown", "old").assertSuccess();
        Operator.awaitCondition("the domain has ended")
                .until(() ->
                        daemons.runVirsh("north-1", "list", "--name").stdout().isBlank());
        applyGroup("driver: vm, parameters: {memory: 128MiB},");
        awaitNewOrders();
        CommandOutput.runCustody(
                        "node",
                        "stop-servers",
                        "--config",
                        getConfigurationFile("north-1").toString())
                .assertSuccess();

        assertThat(Files.readString(console) + readConsoles()).doesNotContain("write failed", "I/O error");
        guest.checkOrders(createBackup(), (int) OrderGuest.countOrders(console), (int) countOrders());
    }

    private void killPrimaryDuringMigration() throws Exception {
        String primary = operator.getRegionStatus(NORTH).required("primary").asText();
        String target = primary.equals("north-2") ? "north-3" : "north-2";
        cluster.runCustody("server", "migrate", "orders/db", "--to-host", target, "--no-wait")
                .assertSuccess();
        cluster.getLocalCluster().killNodes(List.of(primary));
        cluster.getLocalCluster().startAllProcesses();
        awaitNewOrders();
        Operator.awaitCondition("the migration has ended")
                .untilAsserted(() -> assertThat(
                                cluster.runCustodyJson("server", "list").findValuesAsText("phase"))
                        .isNotEmpty()
                        .doesNotContain("pending"));
        System.out.printf(
                "primary=%s: %s", primary, cluster.runCustody("server", "list").stdout());
    }

    private interface Step {
        void runStep() throws Exception;
    }

    private void printLongestGap(String description, Step step) throws Exception {
        var lastCount = new AtomicLong();
        var lastOrderNanos = new AtomicLong(System.nanoTime());
        var longestGapNanos = new AtomicLong();
        try (ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor()) {
            var _ = sampler.scheduleWithFixedDelay(
                    () -> {
                        long count = countOrders();
                        if (lastCount.getAndSet(count) != count) {
                            long nowNanos = System.nanoTime();
                            longestGapNanos.accumulateAndGet(nowNanos - lastOrderNanos.getAndSet(nowNanos), Math::max);
                        }
                    },
                    0,
                    10,
                    TimeUnit.MILLISECONDS);
            step.runStep();
        }
        System.out.printf("%s: longest gap %.2f s%n", description, longestGapNanos.get() / 1e9);
    }

    private void startGuest() throws Exception {
        defineDrivers();
        applyGroup("");
        guest.importDisks(true);
        applyGroup("driver: vm, parameters: {memory: 128MiB, cpus: '1'},");
        awaitNewOrders();
    }

    private void defineDrivers() throws IOException {
        for (String host : List.of("north-1", "north-2", "north-3", "south-1")) {
            String driver = Json.MAPPER.writeValueAsString(Map.of(
                    "type", "libvirt", "command", daemons.startDaemon(host), "template", TEMPLATE, "stop_grace", "3m"));
            Path file = getConfigurationFile(host);
            Files.writeString(file, Files.readString(file).replace("drivers:\n", "drivers:\n  vm: " + driver + "\n"));
        }
    }

    private void applyGroup(String driverSettings) throws IOException {
        Path file = cluster.writeGroupFile("""
                groups: [{name: orders, active_region: north, servers: [{name: db, %s hosts: {north: north-1, south: south-1},
                          disks: [{name: system, size: 64MiB}, {name: data, size: 64MiB}]}]}]
                """.formatted(driverSettings));
        Operator.awaitCondition("the nodes have reread their drivers")
                .untilAsserted(() -> cluster.runCustody("group", "apply", "-f", file.toString(), "--dry-run")
                        .assertSuccess());
        cluster.runCustody("group", "apply", "-f", file.toString()).assertSuccess();
    }

    private void migrateGuest(String host) {
        Operator.awaitCondition("the migration would be accepted")
                .untilAsserted(
                        () -> cluster.runCustody("server", "migrate", "orders/db", "--to-host", host, "--dry-run")
                                .assertSuccess());
        cluster.runCustody("server", "migrate", "orders/db", "--to-host", host).assertSuccess();
        awaitNewOrders();
    }

    /** Every boot must have ended with an unmount, and the disk must have all their orders. */
    private void checkOrders(int bootCount) throws Exception {
        String consoles = readConsoles();
        List<Integer> counts = UNMOUNT_LINE
                .matcher(consoles)
                .results()
                .map(match -> Integer.valueOf(match.group(1)))
                .toList();
        assertThat(consoles).doesNotContain("write failed", "I/O error");
        assertThat(counts).hasSize(bootCount);
        guest.checkOrders(
                createBackup(), counts.stream().mapToInt(Integer::intValue).toArray());
    }

    private String createBackup() throws IOException {
        return cluster.runCustodyJson("backup", "create", "orders")
                .findValue("backup_id")
                .asText();
    }

    private void awaitNewOrders() {
        long count = countOrders();
        Operator.awaitCondition("the guest accepts orders").until(() -> countOrders() >= count + 5);
    }

    private long countOrders() {
        return readConsoles().lines().filter(line -> line.contains("accepted ")).count();
    }

    private String readConsoles() {
        return Stream.of(NORTH, SOUTH)
                .flatMap(region -> cluster.getLocalCluster().listNodes(region).stream())
                .map(node -> node.dataDirectory().resolve("servers/orders/db.console"))
                .filter(Files::exists)
                .map(file -> Assertions.contentOf(file.toFile()))
                .collect(Collectors.joining());
    }

    private Path getConfigurationFile(String host) {
        return cluster.getLocalCluster().getLayout().getConfigurationFile(host);
    }
}
