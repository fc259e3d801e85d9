package dev.custody.lab.security;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.SharedCluster;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.orders.OrderClient;
import dev.custody.security.CredentialDirectory;
import dev.custody.security.NbdUrls;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What users and their tools can do on a cluster with TLS, and what the audit trail then says. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TlsClientsIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final TestCluster CLUSTER = new TestCluster(ClusterOptions.DEFAULT.withTls(true));

    @RegisterExtension
    static final SharedCluster SHARED = new SharedCluster(CLUSTER);

    @Test
    void qemuWritesWhatLibnbdReadsWithinTheGroupsOfTheirCertificate() throws Exception {
        CLUSTER.createGroup("web-1", NORTH, "16MiB", "data");
        CLUSTER.createGroup("payroll", NORTH, "16MiB", "data");
        URI server = issueNbdClient("hypervisor", "web-*");
        byte[] content = new byte[16 << 20];
        new Random(1).nextBytes(content);
        Files.write(CLUSTER.getWorkingDirectory().resolve("in.raw"), content);

        writeWithQemu(server, "web-1/data").assertSuccess();
        CLUSTER.runProgram("nbdcopy", NbdUrls.formatExportUrl(server, "web-1/data"), "out.raw")
                .assertSuccess();

        assertThat(CLUSTER.getWorkingDirectory().resolve("out.raw")).hasBinaryContent(content);
        assertThat(listExports(server)).containsExactly("web-1/data");
        assertThat(writeWithQemu(server, "payroll/data").assertExitCode(1).stderr())
                .contains("does not allow group \"payroll\"");
        assertThat(CLUSTER.runProgram("nbdinfo", "nbd://" + server.getAuthority() + "/web-1/data")
                        .assertExitCode(1)
                        .stderr())
                .as("how libnbd reports NBD_REP_ERR_TLS_REQD")
                .contains("Operation not supported");
    }

    @Test
    void importsImagesWithTheManualsCommands() throws Exception {
        CLUSTER.createGroup("orders", NORTH, "4MiB", "db-data", "db-log");
        URI server = issueNbdClient("importer", "orders");
        byte[] content = new byte[4 << 20];
        new Random(2).nextBytes(content);
        Files.write(CLUSTER.getWorkingDirectory().resolve("log.raw"), content);
        CLUSTER.runProgram("qemu-img", "convert", "-O", "qcow2", "log.raw", "db.qcow2")
                .assertSuccess();
        Matcher example = Pattern.compile("(?s)## Importing an image.*?```sh\nhost=[^\n]*(.*?)```")
                .matcher(Files.readString(Path.of("../docs/reference/nbd.md")));
        assertThat(example.find()).isTrue();

        CLUSTER.runProgram(
                        "env",
                        "host=" + server.getHost(),
                        "port=" + server.getPort(),
                        "certificates=" + NbdUrls.findTlsDirectory(server),
                        "sh",
                        "-ec",
                        example.group(1))
                .assertSuccess();

        for (String exportName : List.of("orders/db-data", "orders/db-log")) {
            try (NbdClient disk = NbdClient.connect(server, exportName)) {
                assertThat(disk.read(0, content.length)).isEqualTo(content);
            }
        }
    }

    @Test
    void managedServerReachesItsDisk() throws IOException {
        Path file = CLUSTER.writeGroupFile("""
                groups: [{name: managed, active_region: north,
                          servers: [{name: entry, driver: order-entry, disks: [{name: data, size: 1GiB}]}]}]
                """);
        CLUSTER.runCustody("group", "apply", "-f", file.toString()).assertSuccess();

        try (var orders = OrderClient.start(CLUSTER.getLocalCluster(), NORTH, "managed", "entry")) {
            await().atMost(TIMEOUT).until(() -> !orders.listAcknowledgedOrders().isEmpty());
        }
    }

    @Test
    void viewerCanReadButNotChange() throws IOException {
        CLUSTER.createGroup("viewed", NORTH, "1MiB", "data");
        CLUSTER.runCustody("credentials", "create", "--viewer=dashboard").assertSuccess();
        String option = writeClientConfiguration(
                CLUSTER.getLocalCluster().getLayout().getTokenFile(),
                getCredentials().getTokenFile("dashboard"));

        await().atMost(TIMEOUT)
                .until(() -> CommandOutput.runCustody("status", option).exitCode() == 0);
        await().atMost(TIMEOUT)
                .untilAsserted(
                        () -> assertThat(CommandOutput.runCustody("release", "viewed", "--region=north", "-y", option)
                                        .assertExitCode(1)
                                        .stderr())
                                .contains("token dashboard is a viewer's"));
    }

    @Test
    void clientExplainsAnUntrustedServer() throws IOException {
        Path other = CLUSTER.getWorkingDirectory().resolve("other-ca");
        CommandOutput.runCustody("credentials", "create", "--viewer=x", "--dir=" + other)
                .assertSuccess();
        String option = writeClientConfiguration(
                getCredentials().getAuthoritiesFile(), new CredentialDirectory(other).getAuthoritiesFile());

        assertThat(CommandOutput.runCustody("status", option).assertExitCode(1).stderr())
                .contains("is not accepted; check ca_file");
    }

    /** It runs last, because it kills a node. */
    @Test
    @Order(Integer.MAX_VALUE)
    void auditTrailNamesWhoChangedCustodyAndSurvivesTheLossOfANode() throws Exception {
        CLUSTER.createGroup("ledger", NORTH, "1MiB", "data");
        String creationId = CLUSTER.runCustodyJson("group", "history", "ledger")
                .at("/events/0/request_id")
                .asText();
        runChange("t1", "takeover", "ledger", "--region=south", "--force");
        String backupId = runChange("r1", "resync", "ledger", "--stand-down=north")
                .at("/results/0/backup_id")
                .asText();
        runChange("r2", "release", "ledger", "--region=south");
        runChange("t2", "takeover", "ledger", "--region=north");
        assertBackupIsLimitedToItsGroup(backupId);
        CLUSTER.getLocalCluster()
                .killNodes(List.of(CLUSTER.getGroupStatus("ledger")
                        .at("/regions/south/primary")
                        .asText()));

        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(listEvents("--group=ledger"))
                        .containsExactlyInAnyOrder(
                                NORTH + " local create " + creationId + " done",
                                SOUTH + " local takeover t1 done",
                                NORTH + " local begin_stand_down r1 started",
                                NORTH + " local stand_down r1 done",
                                SOUTH + " local release r2 started",
                                SOUTH + " local release r2 done",
                                NORTH + " local takeover t2 done",
                                SOUTH + " (automatic) become_standby t2 done"));
        assertThat(listEvents("--request-id=r1", "--action=submit_job"))
                .contains(NORTH + " local submit_job r1 accepted");
        assertThat(CLUSTER.runCustody("audit", "list", "--action=stand_down").stdout())
                .contains(backupId);
    }

    private static void assertBackupIsLimitedToItsGroup(String backupId) throws Exception {
        String export = "backup:" + backupId + "/data";
        URI allowed = issueNbdClient("restorer", "ledger");
        URI refused = issueNbdClient("other", "ledg");

        assertThat(listExports(allowed)).containsExactly(export, "fork:" + backupId + "/data", "ledger/data");
        assertThat(listExports(refused)).isEmpty();
        assertThatThrownBy(() -> NbdClient.connect(refused, export)).hasMessageContaining("does not allow group");
        try (NbdClient backup = NbdClient.connect(allowed, export)) {
            assertThat(backup.read(0, 512)).containsOnly(0);
        }
    }

    private static JsonNode runChange(String requestId, String... arguments) throws IOException {
        return CLUSTER.runCustodyJson(Stream.concat(Stream.of(arguments), Stream.of("-y", "--request-id=" + requestId))
                .toArray(String[]::new));
    }

    private static List<String> listEvents(String... filters) throws IOException {
        return CLUSTER.runCustodyJson(Stream.concat(Stream.of("audit", "list"), Stream.of(filters))
                        .toArray(String[]::new))
                .required("events")
                .valueStream()
                .map(event -> Stream.of("region", "actor", "action", "request_id", "outcome")
                        .map(field -> event.required(field).asText())
                        .collect(Collectors.joining(" ")))
                .toList();
    }

    private static URI issueNbdClient(String name, String groups) {
        CLUSTER.runCustody("credentials", "create", "--nbd-client=" + name + "=" + groups)
                .assertSuccess();
        return NbdUrls.createServerUrl(
                CLUSTER.getLocalCluster().listNodes(NORTH).getFirst().nbdUrl().getAuthority(),
                getCredentials().getNbdClientDirectory(name));
    }

    private static List<String> listExports(URI server) throws Exception {
        return CLUSTER.runProgram("nbdinfo", "--list", "--json", "--no-content", server.toString())
                .assertSuccess()
                .parseJson()
                .findValuesAsText("export-name");
    }

    private static CommandOutput writeWithQemu(URI server, String exportName) throws Exception {
        return CLUSTER.runProgram(
                "qemu-img",
                "convert",
                "-n",
                "--object",
                "tls-creds-x509,id=tls,endpoint=client,dir=" + NbdUrls.findTlsDirectory(server),
                "--target-image-opts",
                "in.raw",
                "driver=nbd,host=%s,port=%d,export=%s,tls-creds=tls"
                        .formatted(server.getHost(), server.getPort(), exportName));
    }

    /** Returns the option for a copy of the client configuration with one path replaced. */
    private static String writeClientConfiguration(Path original, Path replacement) throws IOException {
        String text = Files.readString(CLUSTER.getLocalCluster().getLayout().getClientConfigurationFile());
        return "--config="
                + Files.writeString(
                        Files.createTempFile(CLUSTER.getWorkingDirectory(), "client-", ".yaml"),
                        text.replace(original.toString(), replacement.toString()));
    }

    private static CredentialDirectory getCredentials() {
        return CLUSTER.getLocalCluster().getLayout().getCredentials();
    }
}
