package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.Json;
import dev.custody.cli.ExitCode;
import dev.custody.config.YamlFiles;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalNode;
import dev.custody.node.NodeConfiguration.Driver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Dependencies, probes and hooks as real processes, through the command line. */
class OrderedRecoveryIT {
    private static final String RECORD_EVENT =
            "echo \"%s $CUSTODY_REGION $CUSTODY_GROUP\" >> \"$CUSTODY_PARAMETER_DIRECTORY/events\"";
    private static final String SERVER_SCRIPT = "trap '%s; exit' TERM; %s; sleep 1000 & wait"
            .formatted(RECORD_EVENT.formatted("stop"), RECORD_EVENT.formatted("start"));

    /** Fails while a file names the server as broken. */
    private static final String PROBE_SCRIPT = """
            cd "$CUSTODY_PARAMETER_DIRECTORY"
            if [ -e "broken-$CUSTODY_GROUP" ]; then echo no quorum; exit 3; fi
            grep -qx "start $CUSTODY_REGION $CUSTODY_GROUP" events &&
            """ + RECORD_EVENT.formatted("ready");

    @RegisterExtension
    final TestCluster cluster = new TestCluster(ClusterOptions.DEFAULT.withExtraDrivers(Map.of(
            "tier",
            new Driver(
                    "process",
                    List.of("sh", "-c", SERVER_SCRIPT),
                    "30s",
                    List.of("sh", "-c", PROBE_SCRIPT),
                    "10s",
                    null,
                    null,
                    null))));

    @Test
    void refusesBadGraphsFailsOverInOrderAndOverridesAFailedDependency() throws IOException {
        Path hookFile = addHook();
        assertThat(runApply(Map.of("web", "db")).stderr())
                .contains("group \"db\" is neither in the file nor in region");
        runApply(Map.of("ldap", "", "db", "ldap", "web", "db")).assertSuccess();
        assertThat(runApply(Map.of("ldap", "web")).stderr()).contains("cycle: db -> ldap -> web -> db");
        cluster.runCustody("group", "wait", "--all", "--for", "protected").assertSuccess();

        cluster.runCustody("drill", "start", "db", "web", "--start-servers", "--yes", "--request-id", "rehearsal")
                .assertSuccess();
        cluster.runCustody("drill", "stop", "--all", "--yes").assertSuccess();
        assertThat(pollEvents())
                .endsWith(
                        "start south db.drill",
                        "ready south db.drill",
                        "start south web.drill",
                        "ready south web.drill",
                        "stop south web.drill",
                        "stop south db.drill");

        cluster.runCustody("failover", "--all", "--to", SOUTH, "--yes", "--request-id", "move")
                .assertSuccess();
        assertThat(pollEvents())
                .containsExactly(
                        "stop north web",
                        "stop north db",
                        "stop north ldap",
                        "start south ldap",
                        "ready south ldap",
                        "start south db",
                        "ready south db",
                        "start south web",
                        "ready south web");
        Operator.awaitCondition("the hooks have run")
                .untilAsserted(() -> assertThat(hookFile)
                        .content()
                        .contains("south db.drill true", "south web false move main south-"));

        checkReports();

        Files.createFile(cluster.getWorkingDirectory().resolve("broken-ldap"));
        cluster.runCustody("group", "wait", "--all", "--for", "protected").assertSuccess();
        CommandOutput failure =
                cluster.runCustody("failover", "--all", "--to", "north", "--yes", "--request-id", "back");
        assertThat(failure.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(failure.stdout()).contains("start_after ldap: server main", "exit code 3: no quorum");
        assertThat(cluster.runCustody("status").stdout()).contains("start_after db -> ldap: server main");

        cluster.runCustody("server", "start", "db", "--force", "--yes").assertSuccess();
        cluster.runCustody("server", "start", "web").assertSuccess();
        assertThat(pollEvents())
                .endsWith("start north ldap", "start north db", "ready north db", "start north web", "ready north web");
        assertThat(cluster.runCustody("report", "rto", "back").stdout())
                .contains("started without waiting for ldap", "2 of 3 groups recorded as ready");
    }

    private void checkReports() throws IOException {
        JsonNode web = readJson("report", "rto", "move", "--json").requiredAt("/groups/2");
        assertThat(Stream.of("stop", "active", "start", "ready")
                        .map(step -> web.required(step + "_millis").longValue()))
                .isSorted()
                .doesNotContain(0L);
        assertThat(web.required("snapshot_age_seconds").toString()).isEqualTo("0.0");
        assertThat(cluster.runCustody("report", "rto", "rehearsal").stdout())
                .contains("2 of 2 groups recorded as ready");
        assertThat(cluster.runCustody("report", "rto", "absent").exitCode()).isEqualTo(ExitCode.ERROR);

        JsonNode compliance =
                readJson("report", "rpo", "web", "--since", "1h", "--json").requiredAt("/groups/0");
        assertThat(compliance.required("within_rpo_seconds").doubleValue()).isPositive();
        assertThat(compliance.required("unknown_seconds").doubleValue()).isGreaterThan(1_800);
        Path csvFile = cluster.getWorkingDirectory().resolve("rpo.csv");
        cluster.runCustody("report", "rpo", "--all", "--since", "35d", "-o", csvFile.toString())
                .assertSuccess();
        assertThat(Files.readAllLines(csvFile)).hasSize(4).last().asString().startsWith("web,60,");
    }

    private JsonNode readJson(String... arguments) throws IOException {
        CommandOutput output = cluster.runCustody(arguments);
        output.assertSuccess();
        return Json.MAPPER.readTree(output.stdout());
    }

    private Path addHook() throws IOException {
        Path hookFile = cluster.getWorkingDirectory().resolve("hooks");
        Path script = Files.writeString(
                cluster.getWorkingDirectory().resolve("hook.sh"),
                "echo $CUSTODY_REGION $CUSTODY_GROUP $CUSTODY_DRILL $CUSTODY_REQUEST_ID $CUSTODY_SERVER_0_NAME $CUSTODY_SERVER_0_HOST >> "
                        + hookFile);
        for (LocalNode node : cluster.getLocalCluster().readState().nodes()) {
            Path file = cluster.getLocalCluster().getLayout().getConfigurationFile(node.name());
            ObjectNode configuration = YamlFiles.read(file, ObjectNode.class);
            configuration
                    .putObject("hooks")
                    .putObject("dns")
                    .putArray("command")
                    .add("sh")
                    .add(script.toString());
            YamlFiles.write(file, configuration);
        }
        return hookFile;
    }

    private List<String> pollEvents() throws IOException {
        Path eventFile = cluster.getWorkingDirectory().resolve("events");
        List<String> events = Files.readAllLines(eventFile);
        Files.writeString(eventFile, "");
        return events;
    }

    private CommandOutput runApply(Map<String, String> dependencies) throws IOException {
        StringBuilder text = new StringBuilder("groups:\n");
        dependencies.forEach((name, dependency) -> text.append(
                "  - {name: %s, active_region: north, start_after: [%s], servers: [{name: main, driver: tier, parameters: {directory: '%s'}, disks: [{name: data, size: 1MiB}]}]}%n"
                        .formatted(name, dependency, cluster.getWorkingDirectory())));
        Path groupFile = Files.writeString(cluster.getWorkingDirectory().resolve("groups.yaml"), text);
        return cluster.runCustody("group", "apply", "-f", groupFile.toString());
    }
}
