package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.ReleaseArchive;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell blocks of docs/operating/runbook.md as they are written, with the packaged command. */
class RunbookIT {
    private static final Path RUNBOOK = Path.of("../docs/operating/runbook.md");
    private static final Pattern SHELL_BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");
    private static final Pattern EXAMPLE_BACKUP_ID = Pattern.compile("BACKUP=(\\w+)\\.\\S+");
    private static final String FIRST_LISTED_BACKUP_ID = "BACKUP=\\$(custody backup list $1 | sed -n '2s/ .*//p')";
    private static final int BLOCK_BYTES = 4096;

    /** Set it to 600 for the runbook's own incident. */
    private static final int SPLIT_GROUP_COUNT = Integer.getInteger("runbook.groupCount", 9);

    /** There is no terminal, so the function confirms in the operator's place. */
    private static final String PRELUDE = """
            export CUSTODY_CONFIG=$2
            launcher=$1
            custody() {
              case "$1 $2" in "resync apply" | "backup restore" | failover*) set -- "$@" --yes ;; esac
              "$launcher" "$@"
            }
            """;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final RunbookFleet fleet = new RunbookFleet(cluster, SPLIT_GROUP_COUNT - 3);
    private ReleaseArchive archive;

    @Test
    void resolvesTheIncidentRecoversTheOrdersUndoesAChoiceAndFailsBack(@TempDir Path archiveDirectory)
            throws Exception {
        archive = ReleaseArchive.unpackInto(archiveDirectory);
        stageIncident();

        assertThat(runSection(1).stdout()).contains("done: %d of %1$d groups protected".formatted(SPLIT_GROUP_COUNT));
        JsonNode backups = cluster.runCustodyJson("backup", "list").required("backups");
        assertThat(backups).hasSize(SPLIT_GROUP_COUNT);
        assertThat(backups.findValuesAsText("held")).containsOnly("true");
        fleet.checkSurvivorsAndExports(backups, getFile("lost"));
        assertThat(cluster.runCustodyJson("group", "list").findValuesAsText("protection"))
                .containsOnly("protected");
        assertBlock(NORTH, "reports", NORTH);
        assertBlock(SOUTH, "billing", SOUTH);

        assertThat(runSection(2).stdout().replace("\"", "").lines().filter(line -> line.startsWith("orders,")))
                .containsExactly("orders,insert,yes,{id:2},,{id:2,item:north},{id:2,item:south}");

        runSection(3);
        assertBlock(SOUTH, "billing", NORTH);

        writeBlock(SOUTH, "billing", "after the restore");
        assertThat(runSection(4).stdout())
                .contains("failover in south: %d done".formatted(2 + fleet.countSouthSurvivors()), "Downtime");
        assertBlock(NORTH, "billing", "after the restore");
        assertThat(cluster.runCustodyJson("group", "list").findValues(NORTH))
                .extracting(side -> side.required("state").asText())
                .containsOnly("active");
        cluster.runCustody("group", "verify", "--all").assertSuccess();

        splitInvoices();
        loseSurvivorDuringResync();
        assertThat(runSection(5).stdout()).contains("The later writes of north are in backup billing.");
        assertBlock(NORTH, "billing", "before the loss");

        cluster.getLocalCluster()
                .killNodes(cluster.getLocalCluster().listNodes(SOUTH).stream()
                        .map(LocalNode::name)
                        .toList());
        assertThat(runSection(6).stdout()).contains("peer_branch");
        assertBlock(NORTH, "invoices-south", SOUTH);
        assertBlock(NORTH, "invoices", NORTH);
    }

    private void splitInvoices() throws IOException {
        cluster.runCustody("takeover", "invoices", "--region", SOUTH, "--force").assertSuccess();
        writeBlock(NORTH, "invoices", NORTH);
        writeBlock(SOUTH, "invoices", SOUTH);
        Operator.awaitCondition("north holds south's write")
                .until(() -> cluster.getGroupStatus("invoices")
                                .at("/regions/south/peer_branch_age_seconds")
                                .asDouble(-1)
                        == 0);
        assertThat(cluster.runCustody("status").assertSuccess().stdout())
                .contains("Written in south since the fork: 4.0 KiB, of which the other region lacks 0 B.");
        JsonNode cost = cluster.runCustodyJson(
                        "resync",
                        "plan",
                        "invoices",
                        "--keep",
                        SOUTH,
                        "-o",
                        getFile("invoices.csv").toString())
                .requiredAt("/totals/south");
        assertThat(cost.required("required_bytes").asLong()).isEqualTo(BLOCK_BYTES);
        assertThat(cost.required("remaining_bytes").asLong()).isZero();
    }

    /** South's changes need 80 s on the slowed link, so north is still at the fork when it is cut off. */
    private void loseSurvivorDuringResync() throws IOException {
        cluster.runCustody("backup", "unhold", "--created-by", "incident-7").assertSuccess();
        for (JsonNode backup :
                cluster.runCustodyJson("backup", "list", "billing").required("backups")) {
            cluster.runCustody("backup", "delete", backup.required("id").asText(), "--yes")
                    .assertSuccess();
        }
        cluster.runCustody("takeover", "billing", "--region", SOUTH, "--force").assertSuccess();
        writeBlock(NORTH, "billing", "before the loss");
        cluster.connectLink().updateSettings(new LinkSettings(LinkSettings.DEFAULT.rttMillis(), 100_000));
        try (NbdClient disk = cluster.connectExport(SOUTH, "billing/data")) {
            disk.write(0, Payloads.createPayload(1, 1 << 20));
        }
        cluster.runCustody("resync", "billing", "--stand-down", NORTH, "--until", "stood-down", "--yes")
                .assertSuccess();
        cluster.connectLink().cutLink();
    }

    private void stageIncident() throws Exception {
        Path groupFile = cluster.writeGroupFile("""
                groups:
                  - {name: orders, active_region: north, labels: {database: sqlite}, servers: [{name: db, disks: [{name: db-data, size: 16MiB}]}]}
                  - {name: billing, active_region: north, servers: [{name: db, disks: [{name: data, size: 1MiB}]}]}
                  - {name: reports, active_region: north, labels: {tier: batch}, servers: [{name: db, disks: [{name: data, size: 1MiB}]}]}
                  - {name: invoices, active_region: north, servers: [{name: db, disks: [{name: data, size: 1MiB}]}]}
                """ + fleet.formatDefinitions());
        cluster.runCustody("group", "apply", "-f", groupFile.toString()).assertSuccess();
        writeOrders(NORTH, "before");
        cluster.runCustody("group", "wait", "--all", "--for", "mirrored").assertSuccess();
        cluster.connectLink().cutLink();
        cluster.runCustody("takeover", "orders", "billing", "reports", "--region", SOUTH, "--force")
                .assertSuccess();
        fleet.takeOverAndWrite();
        for (String region : List.of(NORTH, SOUTH)) {
            writeBlock(region, "billing", region);
            writeBlock(region, "reports", region);
            writeOrders(region, region);
        }
        cluster.connectLink().healLink();
    }

    /** Both sides give ID 2 to their own order. North's is only in the write-ahead log, as after a power loss. */
    private void writeOrders(String region, String newestItem) throws Exception {
        Files.createDirectories(getFile(newestItem + "/orders"));
        runProgram(
                "sqlite3",
                newestItem + "/orders/orders.db",
                "PRAGMA journal_mode=WAL",
                "CREATE TABLE orders(id INTEGER PRIMARY KEY, item TEXT UNIQUE); INSERT INTO orders(item) VALUES ('before')",
                "PRAGMA wal_checkpoint(TRUNCATE)",
                ".dbconfig no_ckpt_on_close " + (region.equals(NORTH) ? "on" : "off"),
                "INSERT OR IGNORE INTO orders(item) VALUES ('%s')".formatted(newestItem));
        runProgram("mke2fs", "-q", "-t", "ext4", "-d", newestItem, newestItem + ".img", "16M");
        runProgram("nbdcopy", "--flush", newestItem + ".img", cluster.getExportUrl(region, "orders/db-data"));
    }

    private CommandOutput runSection(int number) throws Exception {
        String section = Files.readString(RUNBOOK).split("\n## ", -1)[number];
        assertThat(section).startsWith(number + ". ");
        String script = SHELL_BLOCK
                .matcher(section)
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
        script = EXAMPLE_BACKUP_ID
                .matcher(script)
                .replaceFirst(FIRST_LISTED_BACKUP_ID)
                .replace("/opt/custody", archive.root().toString());
        Path configurationFile = cluster.getLocalCluster().getLayout().getClientConfigurationFile();
        return runProgram(
                "bash",
                "-ec",
                PRELUDE + script,
                "runbook",
                archive.getPath("bin/custody"),
                configurationFile.toString());
    }

    private void writeBlock(String region, String groupName, String content) throws IOException {
        try (NbdClient disk = cluster.connectExport(region, groupName + "/data")) {
            disk.write(0, Payloads.createPayload(content.hashCode(), BLOCK_BYTES));
        }
    }

    private void assertBlock(String region, String groupName, String expectedContent) throws IOException {
        try (NbdClient disk = cluster.connectExport(region, groupName + "/data")) {
            assertThat(disk.read(0, BLOCK_BYTES))
                    .isEqualTo(Payloads.createPayload(expectedContent.hashCode(), BLOCK_BYTES));
        }
    }

    private CommandOutput runProgram(String... command) throws Exception {
        return cluster.runProgram(command).assertSuccess();
    }

    private Path getFile(String relativePath) {
        return cluster.getWorkingDirectory().resolve(relativePath);
    }
}
