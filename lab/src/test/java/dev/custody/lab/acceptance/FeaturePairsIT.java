package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.ExitCode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.SharedCluster;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.orders.OrderClient;
import dev.custody.lab.orders.OrderRecords;
import dev.custody.model.Names;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The pairs that the simulator lacks: every operation through HTTP jobs and TLS, on strict groups with a real managed
 * server, and a lost ZooKeeper quorum in the middle of a plan. Each test continues from the previous one.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FeaturePairsIT {
    private static final int BLOCK_BYTES = 4096;
    private static final TestCluster CLUSTER = new TestCluster(ClusterOptions.DEFAULT.withTls(true));

    @RegisterExtension
    static final SharedCluster SHARED_CLUSTER = new SharedCluster(CLUSTER);

    private final LocalCluster processes = CLUSTER.getLocalCluster();

    @Test
    @Order(1)
    void completesPlanThroughLostQuorumOfLosingRegion() throws IOException {
        applyGroups(1);
        completeCommand("takeover --all --region south --force");
        writeBlock(NORTH, 1);
        writeBlock(SOUTH, 2);
        Path planFile = CLUSTER.getWorkingDirectory().resolve("plan.csv");
        completeCommand("resync plan --all --keep south -o " + planFile);
        completeCommand("mirror pause --all");
        completeCommand("resync apply %s --yes --no-wait --request-id plan".formatted(planFile));
        Operator.awaitCondition("north has stood down")
                .until(() -> listBackupValues("--created-by plan", "id").size() == 2);

        processes.killNodes(List.of("north-2", "north-3"));
        CommandOutput hold = runCommand("backup hold --created-by plan --request-id hold --timeout 5s");
        assertThat(hold.exitCode()).as("%s", hold).isNotZero();
        CommandOutput watch = runCommand("job watch plan --timeout 5s");
        assertThat(watch.exitCode()).as("%s", watch).isNotZero();
        writeBlock(SOUTH, 3);
        runCommand("mirror resume --all").assertExitCode(ExitCode.INCOMPLETE);
        processes.startAllProcesses();

        completeCommand("job watch plan --timeout 3m");
        completeCommand("backup hold --created-by plan --request-id hold");
        assertThat(listBackupValues("--created-by plan", "held")).containsExactly("true", "true");
    }

    @Test
    @Order(2)
    void keepsOrdersThroughBulkCopyDrillServerMoveAndFailover() throws IOException {
        List<String> acknowledgedOrders;
        try (var client = OrderClient.start(processes, SOUTH, "orders", "entry")) {
            OrderClient.waitForOrders(List.of(client), 5, Operator.TIMEOUT);
            completeCommand("backup copy --created-by plan --to south");
            completeCommand("backup verify --created-by plan");
            completeCommand("group wait plain --for mirrored --timeout 3m");
            completeCommand("drill start plain --yes");
            applyGroups(2);
            OrderClient.waitForOrders(List.of(client), 5, Operator.TIMEOUT);
            completeCommand("failover --all --to north --yes");
            acknowledgedOrders = client.listAcknowledgedOrders();
        }

        checkBlock(Names.formatDrillName("plain"), 3);
        completeCommand("drill stop plain --yes");
        try (NbdClient disk = CLUSTER.connectExport(NORTH, "orders/data")) {
            assertThat(OrderRecords.readOrders(disk::read, disk.getSizeBytes()))
                    .doesNotHaveDuplicates()
                    .containsSubsequence(acknowledgedOrders);
        }
    }

    @Test
    @Order(3)
    void refusesRestoreUnderTlsClientButNotUnderManagedServer() throws IOException {
        String restore = "backup restore %s --in-place --region north --yes";
        String plainId = listBackupValues("plain", "id").getFirst();
        try (NbdClient _ = CLUSTER.connectExport(NORTH, "plain/data")) {
            assertThat(runCommand(restore.formatted(plainId))
                            .assertExitCode(ExitCode.REFUSED)
                            .stdout())
                    .contains("clients_attached");
            completeCommand(restore.formatted(listBackupValues("orders", "id").getFirst()));
        }
        Operator.awaitCondition("the closed connection is no longer listed")
                .untilAsserted(() -> completeCommand(restore.formatted(plainId) + " --dry-run"));
        completeCommand(restore.formatted(plainId));

        checkBlock("plain", 1);
        assertThat(processes.listManagedServers(NORTH)).hasSize(1);
    }

    @Test
    @Order(4)
    void recoversGroupsThatOneJobDeleted() throws IOException {
        completeCommand("group wait --all --for protected --timeout 3m");
        writeBlock(NORTH, 4);
        completeCommand("group delete --all --yes --request-id deletion");
        assertThat(processes.listManagedServers(NORTH)).isEmpty();
        completeCommand("backup hold --created-by deletion");
        for (String groupName : List.of("orders", "plain")) {
            String backupId =
                    listBackupValues(groupName + " --created-by deletion", "id").getFirst();
            completeCommand("backup restore %s --as-group %s --start-servers".formatted(backupId, groupName));
        }

        completeCommand("group wait --all --for protected --timeout 3m");
        checkBlock("plain", 4);
        assertThat(processes.listManagedServers(NORTH)).hasSize(1);
    }

    private static void applyGroups(int hostNumber) throws IOException {
        Path groupFile = CLUSTER.writeGroupFile("""
                groups:
                - {name: plain, active_region: north, rpo_policy: strict, servers: [{name: db, disks: [{name: data, size: %2$dMiB}]}]}
                - name: orders
                  active_region: north
                  rpo_policy: strict
                  servers:
                  - {name: entry, driver: %1$s, hosts: {north: north-%2$d, south: south-%2$d}, disks: [{name: data, size: 1GiB}]}
                """.formatted(ClusterOptions.ORDER_ENTRY_DRIVER, hostNumber));
        completeCommand("group apply -f " + groupFile);
        completeCommand("group wait --all --for protected --timeout 3m");
    }

    private static void writeBlock(String region, int seed) throws IOException {
        try (NbdClient disk = CLUSTER.connectExport(region, "plain/data")) {
            disk.write(0, Payloads.createPayload(seed, BLOCK_BYTES));
        }
    }

    private static void checkBlock(String groupName, int expectedSeed) throws IOException {
        try (NbdClient disk = CLUSTER.connectExport(NORTH, groupName + "/data")) {
            assertThat(disk.read(0, BLOCK_BYTES)).isEqualTo(Payloads.createPayload(expectedSeed, BLOCK_BYTES));
        }
    }

    private static List<String> listBackupValues(String selection, String fieldName) throws IOException {
        return completeCommand("backup list --json " + selection)
                .parseJson()
                .required("backups")
                .valueStream()
                .map(backup -> backup.required(fieldName).asText())
                .toList();
    }

    private static CommandOutput completeCommand(String commandLine) {
        return runCommand(commandLine).assertSuccess();
    }

    private static CommandOutput runCommand(String commandLine) {
        return CLUSTER.runCustody(commandLine.split(" ", -1));
    }
}
