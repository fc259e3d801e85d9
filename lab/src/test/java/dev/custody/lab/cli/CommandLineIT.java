package dev.custody.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.ExitCode;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The conventions that scripts rely on, against real nodes: bad input, exit codes and JSON shapes. */
class CommandLineIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @BeforeEach
    void createGroup() throws IOException {
        cluster.createGroup("orders", "north", "1GiB", "data");
    }

    @Test
    void badInputGetsClearErrorAndChangesNothing() throws IOException {
        JsonNode specBefore = parseJson("group show orders", ExitCode.DONE).required("spec");
        String servers = "servers: [{name: server, disks: [{name: data, size: 1GiB}]}]";
        Map<String, String> messageByEntry = Map.of(
                "{name: x, active_region: north",
                "invalid YAML",
                "{name: ../x, active_region: north, " + servers + "}",
                "\"../x\" is invalid",
                "{name: billing, active_region: north, " + servers + "}",
                "defined twice",
                "{name: x, " + servers + "}",
                "active_region is required");
        for (Map.Entry<String, String> entry : messageByEntry.entrySet()) {
            assertError(applyGroupFile(entry.getKey()), entry.getValue());
        }
        CommandOutput shrink = applyGroupFile("{name: orders, " + servers.replace("1GiB", "1MiB") + "}");
        assertThat(shrink.assertExitCode(ExitCode.REFUSED).stdout()).contains("invalid_spec_change");

        for (String commandLine : List.of(
                "group list missing",
                "group show missing",
                "group diff missing",
                "group history missing",
                "group wait missing --for protected",
                "backup list missing",
                "backup show missing",
                "job show missing",
                "takeover orders missing --region south --force",
                "resync missing --stand-down north --yes")) {
            assertError(runCommand(commandLine), "missing");
        }
        assertError(runCommand("group show ../x"), "\"../x\" is invalid");
        assertError(runCommand("release --selector tier=gold --region north"), "match");

        assertThat(parseJson("group list", ExitCode.DONE).required("groups")).hasSize(1);
        assertThat(parseJson("group show orders", ExitCode.DONE).required("spec"))
                .isEqualTo(specBefore);
        assertThat(parseJson("job list", ExitCode.DONE).required("jobs")).isEmpty();
    }

    @Test
    void incidentHasDocumentedExitCodesAndJson() throws IOException {
        JsonNode group = cluster.getGroupStatus("orders");
        assertFields(group, "name protection lag_seconds age_seconds regions");
        assertFields(
                group.requiredAt("/regions/south"),
                "state epoch split_brain_risk diverged_bytes primary replicas in_sync_replicas");
        JsonNode refusal = parseJson("takeover orders --region south", ExitCode.REFUSED);
        assertFields(refusal, "request_id results");
        assertFields(refusal.requiredAt("/results/0"), "group outcome reason backup_id");
        runCommand("group wait orders --for split --timeout 100ms").assertExitCode(ExitCode.INCOMPLETE);

        runCommand("takeover orders --region south --force").assertSuccess();
        runCommand("resync orders --stand-down north").assertExitCode(ExitCode.USAGE);
        runCommand("resync orders --stand-down north --dry-run").assertSuccess();
        assertThat(cluster.getGroupStatus("orders").required("protection").asText())
                .isEqualTo("split");

        String resync = "resync orders --stand-down north --yes --request-id incident-1";
        JsonNode results = parseJson(resync, ExitCode.DONE).required("results");
        assertThat(parseJson(resync, ExitCode.DONE).required("results")).isEqualTo(results);
        assertThat(parseJson("job show incident-1", ExitCode.DONE).required("results"))
                .isEqualTo(results);
        assertThat(parseJson("release orders --region north --request-id incident-1", ExitCode.REFUSED)
                        .requiredAt("/results/0/reason")
                        .asText())
                .isEqualTo("request_id_conflict");

        JsonNode backups = parseJson("backup list orders", ExitCode.DONE).required("backups");
        assertThat(backups).hasSize(1);
        assertFields(backups.get(0), "id group region epoch fork_snapshot diverged_bytes differing_bytes request_id");
        assertThat(backups.requiredAt("/0/id")).isEqualTo(results.requiredAt("/0/backup_id"));
    }

    @Test
    void commandsWorkWithoutFirstNodeAndWithoutRegion() throws IOException {
        runCommand("local node pause north-1").assertSuccess();
        runCommand("takeover orders --region north").assertSuccess();

        for (String nodeName : List.of("north-1", "north-2", "north-3")) {
            runCommand("local node kill " + nodeName).assertSuccess();
        }
        CommandOutput listing = runCommand("group list --json").assertSuccess();
        assertThat(listing.stderr()).contains("region north did not answer");
        assertThat(listing.parseJson().requiredAt("/groups/0/regions/north").isNull())
                .isTrue();
        assertError(runCommand("release orders --region north"), "region north did not answer");
        runCommand("takeover orders --region south --force").assertSuccess();
    }

    @Test
    void cancelledResyncChangesNothingAndIsFinal() throws IOException {
        runCommand("takeover orders --region south --force").assertSuccess();
        // The group cannot pass its point of no return while its region's primary gets no answer from the peer.
        runCommand("local link cut").assertSuccess();
        String resync = "resync orders --stand-down north --yes --request-id incident-1";

        // On a slow machine an attempt can be refused with peer_unreachable first. The next round retries it.
        JsonNode results = await().atMost(Duration.ofMinutes(3))
                .until(
                        () -> {
                            runCommand(resync + " --no-wait").assertSuccess();
                            return parseJson("job cancel incident-1", ExitCode.DONE)
                                    .required("results");
                        },
                        outcomes -> outcomes.requiredAt("/0/outcome").asText().equals("cancelled"));

        assertThat(parseJson("job watch incident-1", ExitCode.INCOMPLETE).required("results"))
                .isEqualTo(results);
        runCommand("local link heal").assertSuccess();
        assertThat(runCommand(resync).assertExitCode(ExitCode.INCOMPLETE).stdout())
                .contains("needs a new request ID");
        assertThat(cluster.getGroupStatus("orders")
                        .requiredAt("/regions/north/state")
                        .asText())
                .isEqualTo("active");
        assertThat(parseJson("backup list", ExitCode.DONE).required("backups")).isEmpty();
    }

    /** Applies a file with a valid new group, followed by {@code secondGroup}. */
    private CommandOutput applyGroupFile(String secondGroup) throws IOException {
        String content = """
            groups:
              - {name: billing, active_region: south, servers: [{name: db, disks: [{name: data, size: 1GiB}]}]}
              - %s
            """.formatted(secondGroup);
        return cluster.runCustody("group", "apply", "--file=" + cluster.writeGroupFile(content));
    }

    private CommandOutput runCommand(String commandLine) {
        return cluster.runCustody(commandLine.split(" "));
    }

    private JsonNode parseJson(String commandLine, int expectedExitCode) throws IOException {
        return runCommand(commandLine + " --json")
                .assertExitCode(expectedExitCode)
                .parseJson();
    }

    private static void assertError(CommandOutput output, String expectedMessage) {
        output.assertExitCode(ExitCode.ERROR);
        assertThat(output.stderr()).contains("error: ", expectedMessage).doesNotContain("\tat ");
        assertThat(output.stdout()).isEmpty();
    }

    private static void assertFields(JsonNode object, String expectedNames) {
        assertThat(object.fieldNames()).toIterable().contains(expectedNames.split(" "));
    }
}
