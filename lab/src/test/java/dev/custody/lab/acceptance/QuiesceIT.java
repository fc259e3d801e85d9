package dev.custody.lab.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.ExitCode;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The freeze runs the shell code in the file "action", and both commands append to the file "SERVER.events". */
class QuiesceIT {
    private static final String SCRIPT = "cd \"$CUSTODY_PARAMETER_DIRECTORY\"; echo $0 >> $CUSTODY_SERVER.events";

    @RegisterExtension
    final TestCluster cluster = new TestCluster(ClusterOptions.DEFAULT.withExtraDrivers(Map.of(
            "sleeper",
            new Driver(
                    "process",
                    List.of("sleep", "1000"),
                    null,
                    null,
                    null,
                    List.of("sh", "-c", SCRIPT + "; . ./action", "freeze"),
                    List.of("sh", "-c", SCRIPT, "thaw"),
                    null))));

    @Test
    void thawsTwoServersOfOneHostAfterASuccessAFailureAndAKillWithAWipe() throws IOException {
        Path groupFile = cluster.writeGroupFile("""
                name: orders
                active_region: north
                servers:
                  - {name: db, driver: sleeper, hosts: {north: north-2}, parameters: {directory: "%1$s"},
                     disks: [{name: data, size: 1MiB}]}
                  - {name: web, driver: sleeper, hosts: {north: north-2}, parameters: {directory: "%1$s"},
                     disks: [{name: pages, size: 1MiB}]}
                """.formatted(cluster.getWorkingDirectory()));
        cluster.runCustody("group", "apply", "-f", groupFile.toString()).assertSuccess();
        cluster.runCustody("group", "wait", "orders", "--for", "protected").assertSuccess();
        Operator.awaitCondition("both servers run")
                .untilAsserted(() -> assertThat(
                                cluster.runCustody("server", "list").stdout().lines())
                        .filteredOn(line -> line.contains("running"))
                        .hasSize(2));

        createPoint("true").assertSuccess();
        awaitThawCount(1);
        assertThat(createPoint("exit 3").assertExitCode(ExitCode.ERROR).stdout())
                .contains("only crash-consistent", "exit code 3");
        awaitThawCount(2);
        assertThat(cluster.runCustodyJson("backup", "list", "orders").findValuesAsText("quiesced"))
                .containsExactlyInAnyOrder("true", "false");

        LocalNode host = cluster.getLocalCluster().readState().getNode("north-2");
        String killAndWipe = """
                until [ $(cat db.events web.events | grep -c freeze) = 6 ]; do sleep 0.1; done
                kill -KILL %d
                rm -rf '%s/servers'
                """.formatted(host.pid(), host.dataDirectory());
        assertThat(createPoint(killAndWipe).exitCode()).isNotEqualTo(ExitCode.DONE);
        awaitThawCount(3);
    }

    private CommandOutput createPoint(String freezeAction) throws IOException {
        Files.writeString(cluster.getWorkingDirectory().resolve("action"), freezeAction);
        return cluster.runCustody("backup", "create", "orders", "--quiesce");
    }

    private void awaitThawCount(int count) {
        for (String server : List.of("db", "web")) {
            Operator.awaitCondition("server=" + server + " is thawed")
                    .untilAsserted(
                            () -> assertThat(cluster.getWorkingDirectory().resolve(server + ".events"))
                                    .hasContent("freeze\nthaw\n".repeat(count)));
        }
    }
}
