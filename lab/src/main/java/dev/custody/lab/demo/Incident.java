package dev.custody.lab.demo;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.REGIONS;
import static dev.custody.lab.local.LocalCluster.SOUTH;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.demo.OrderReport.RegionCounts;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.Polling;
import dev.custody.lab.local.ScopedCluster;
import dev.custody.lab.orders.OrderClient;
import dev.custody.lab.orders.OrderRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The script of the demo. One client per group and region sends orders from the first step to the last. */
final class Incident {
    private static final List<String> GROUP_NAMES = List.of("air-freight", "road-freight", "sea-freight");
    private static final String SERVER_NAME = "entry";
    private static final String DISK_NAME = "orders";
    private static final int ORDER_COUNT_PER_STEP = 80;
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final StepPrinter printer;
    private final LocalCluster cluster;
    private final Path directory;
    private final CommandRunner commands;
    private final List<OrderClient> clients = new ArrayList<>();

    Incident(StepPrinter printer, LocalCluster cluster) {
        this.printer = printer;
        this.cluster = cluster;
        directory = cluster.getLayout().directory();
        commands = new CommandRunner(printer, cluster.getLayout());
    }

    OrderReport runIncident() throws IOException {
        try {
            createGroups();
            splitGroups();
            resyncGroups();
        } finally {
            clients.forEach(OrderClient::close);
        }
        destroySouth();
        return findOrders();
    }

    private void createGroups() throws IOException {
        printer.printStep("Create 3 groups in north, each with an order-entry server that writes through NBD");
        String groupFile =
                GROUP_NAMES.stream().map(Incident::formatGroup).collect(Collectors.joining("", "groups:\n", ""));
        Files.writeString(directory.resolve("groups.yaml"), groupFile);
        commands.showCommand("group apply -f $DIR/groups.yaml");
        startClients(NORTH);
        waitForOrders();
        commands.showCommand("group wait --all --for protected --timeout 2m");
        commands.showCommand("group list");
    }

    private static String formatGroup(String groupName) {
        return """
                  - name: %s
                    active_region: north
                    servers:
                      - {name: %s, driver: %s, disks: [{name: %s, size: 64GiB}]}
                """.formatted(groupName, SERVER_NAME, ClusterOptions.ORDER_ENTRY_DRIVER, DISK_NAME);
    }

    private void splitGroups() throws IOException {
        printer.printStep("Cut the link. Each region believes that the other has failed, and takes over");
        commands.showCommand("local link cut --dir $DIR");
        printer.printLine("Waiting until south notices the silence ...");
        waitUntil("south accepts a takeover", () -> commands.tryCommand("takeover --all --region south --dry-run"));
        commands.showCommand("takeover --all --region south --yes");
        commands.showCommand("takeover --all --region north --yes");

        printer.printStep("Split brain: both regions run the servers and acknowledge orders");
        startClients(SOUTH);
        waitForOrders();
        commands.showCommand("group list");

        printer.printStep("A resync is refused while the other region's custody cannot be read");
        commands.showRefusal("resync --all --stand-down south --yes");
        waitForOrders();
    }

    private void resyncGroups() throws IOException {
        printer.printStep("Heal the link. Each side's orders reach the other region, and neither overwrites the other");
        commands.showCommand("local link heal --dir $DIR");
        waitUntil(
                "the regions exchange their custody records",
                () -> commands.tryCommand("resync --all --stand-down south --dry-run"));
        waitForOrders();
        waitForPeerBranches();
        commands.showCommand("group list");
        commands.showCommand("group diff " + GROUP_NAMES.getFirst());

        printer.printStep("North holds the higher epoch, so it refuses to stand down");
        commands.showRefusal("resync --split --stand-down north --yes");

        printer.printStep(
                "Stand south down under load: its servers stop, its writes become backups, mirroring resumes");
        Deadline resyncTime = new Deadline(null);
        commands.showCommand("resync --split --stand-down south --yes");
        printer.printLine("Protected again %d ms after the command, which includes stopping the servers."
                .formatted(resyncTime.getElapsed().toMillis()));
        commands.showCommand("group list");
    }

    /** Returns once each region holds every order that the other had acknowledged before the call. */
    private void waitForPeerBranches() throws IOException {
        Deadline waitTime = new Deadline(null);
        waitUntil("each region holds the other's orders", () -> {
            double maxAgeSeconds = waitTime.getElapsed().toMillis() / 1e3;
            return commands.readJson("group list").findValues("peer_branch_age_seconds").stream()
                            .filter(age -> age.isNumber() && age.asDouble() < maxAgeSeconds)
                            .count()
                    == clients.size();
        });
    }

    private void destroySouth() throws IOException {
        printer.printStep("North gets its own copy of each backup, without a command. Then south is destroyed");
        waitUntil(
                "north stores every backup",
                () -> commands.readJson("backup list --region north")
                                .required("backups")
                                .size()
                        == GROUP_NAMES.size());
        commands.showCommand("backup list");
        List<LocalNode> nodes = cluster.listNodes(SOUTH);
        cluster.killNodes(nodes.stream().map(LocalNode::name).toList());
        for (LocalNode node : nodes) {
            ScopedCluster.deleteRecursively(node.dataDirectory());
        }
        printer.printLine("Killed south's nodes and deleted their data.");
    }

    private OrderReport findOrders() throws IOException {
        printer.printStep("In north alone, export the backups, read the disks, and look for every acknowledged order");
        Set<String> backupOrders = readBackupOrders();
        Set<String> survivingOrders = new HashSet<>();
        for (String groupName : GROUP_NAMES) {
            String exportName = groupName + "/" + DISK_NAME;
            try (var disk =
                    NbdClient.connect(cluster.listNodes(NORTH).getFirst().nbdUrl(), exportName)) {
                survivingOrders.addAll(OrderRecords.readOrders(disk::read, disk.getSizeBytes()));
            }
        }
        printer.printLine("Read %d orders from north's disks and %d from the exported images."
                .formatted(survivingOrders.size(), backupOrders.size()));
        return new OrderReport(REGIONS.stream()
                .map(region ->
                        RegionCounts.countOrders(region, listAcknowledgedOrders(region), survivingOrders, backupOrders))
                .toList());
    }

    private Set<String> readBackupOrders() throws IOException {
        Set<String> orders = new HashSet<>();
        for (JsonNode backup : commands.readJson("backup list").required("backups")) {
            String directoryName = "export-" + backup.required("group").asText();
            commands.showCommand("backup export %s --output-directory $DIR/%s"
                    .formatted(backup.required("id").asText(), directoryName));
            orders.addAll(
                    OrderRecords.readOrders(directory.resolve(directoryName).resolve(DISK_NAME + ".raw")));
        }
        return orders;
    }

    private void startClients(String region) {
        GROUP_NAMES.forEach(groupName -> clients.add(OrderClient.start(cluster, region, groupName, SERVER_NAME)));
    }

    /** Returns once every server has acknowledged {@link #ORDER_COUNT_PER_STEP} more orders. */
    private void waitForOrders() throws IOException {
        OrderClient.waitForOrders(clients, ORDER_COUNT_PER_STEP, STEP_TIMEOUT);
        printer.printLine("Orders acknowledged so far: north %d, south %d."
                .formatted(
                        listAcknowledgedOrders(NORTH).size(),
                        listAcknowledgedOrders(SOUTH).size()));
    }

    private List<String> listAcknowledgedOrders(String region) {
        return clients.stream()
                .filter(client -> client.getRegion().equals(region))
                .flatMap(client -> client.listAcknowledgedOrders().stream())
                .toList();
    }

    private static void waitUntil(String description, Polling.Condition condition) throws IOException {
        if (!Polling.waitUntil(STEP_TIMEOUT, POLL_INTERVAL, condition)) {
            throw new CommandException(ExitCode.INCOMPLETE, "timed out waiting until " + description);
        }
    }
}
