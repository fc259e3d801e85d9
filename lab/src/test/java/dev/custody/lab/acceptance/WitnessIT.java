package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.ExitCode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.ScopedCluster;
import dev.custody.model.Protection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The witness's life on real processes with TLS, through the CLI. */
class WitnessIT {
    private static final String GROUP = "orders";
    private static final byte[] BLOCK = new byte[4096];

    @RegisterExtension
    final TestCluster cluster = new TestCluster(ClusterOptions.DEFAULT.withTls(true));

    private final Operator operator = new Operator(cluster, GROUP);

    @Test
    void isolatedRegionHoldsItsWritesThroughAWipeOfTheWitness() throws IOException {
        assertThat(applyGroup("hold").assertExitCode(ExitCode.REFUSED).stdout()).contains("needs a witness");
        runLocalCommand("up", "--witness");
        applyGroup("hold").assertSuccess();
        cluster.runCustody("region", "pair", "--witness", "none").assertExitCode(ExitCode.REFUSED);
        awaitArmedStandby();

        try (NbdClient north = cluster.connectExport(NORTH, GROUP + "/data")) {
            operator.cutLink();
            north.write(0, BLOCK);
            runLocalCommand("witness", "cut", "--region", NORTH);
            Operator.awaitCondition("south takes over")
                    .until(() -> operator.getState(SOUTH).equals("active"));
            try (NbdClient south = cluster.connectExport(SOUTH, GROUP + "/data@2")) {
                south.write(0, BLOCK);
            }
            CompletableFuture<Void> heldWrite = north.writeAsync(0, BLOCK);
            // Each node asks the witness once a second, so the answering one may not have heard of the revocation yet.
            Operator.awaitCondition("status explains the hold")
                    .untilAsserted(() -> assertThat(cluster.runCustody("status").stdout())
                            .contains(
                                    "from north: unreachable",
                                    "it has revoked the lease of north",
                                    "held without a lease"));

            restartEmptyWitnessForNorthAlone();
            runLocalCommand("witness", "heal");
            awaitWitnessState(NORTH, "leased");
            assertThat(cluster.runCustodyJson("status").required("isolated_groups"))
                    .hasSize(1);

            operator.resyncGroup(NORTH);
            Operator.awaitCondition("the held write ends").until(heldWrite::isDone);
            assertThat(heldWrite).isCompletedExceptionally();
        }

        applyGroup("continue").assertSuccess();
        Operator.awaitCondition("the witness can be removed")
                .until(() -> cluster.runCustody("region", "pair", "--witness", "none")
                                .exitCode()
                        == ExitCode.DONE);
        awaitWitnessState(SOUTH, "none");
    }

    private void restartEmptyWitnessForNorthAlone() throws IOException {
        runLocalCommand("witness", "kill");
        ScopedCluster.deleteRecursively(cluster.getLocalCluster().getWitness().getDataDirectory());
        runLocalCommand("witness", "cut", "--region", SOUTH);
        runLocalCommand("witness", "start");
        runLocalCommand("witness", "heal", "--region", NORTH);
        awaitWitnessState(NORTH, "awaiting_peer");
        assertThat(cluster.runCustody("witness", "reset", "--region", NORTH, "--dry-run")
                        .assertSuccess()
                        .stdout())
                .contains("would serve region north");
    }

    /** The standby hears that the group is protected a moment after the active side. */
    private void awaitArmedStandby() {
        operator.waitFor("mirrored");
        var south = cluster.getLocalCluster().createClient().getRegion(SOUTH);
        Operator.awaitCondition("the standby knows that the group is protected")
                .until(() -> south.findGroup(GROUP)
                                .orElseThrow()
                                .group()
                                .status()
                                .peer()
                                .protection()
                        == Protection.PROTECTED);
    }

    private void awaitWitnessState(String region, String expectedState) {
        Operator.awaitCondition("the witness is %s for %s".formatted(expectedState, region))
                .until(() -> {
                    JsonNode state = cluster.runCustodyJson("status").at("/regions/%s/witness/state".formatted(region));
                    return state.asText().equals(expectedState);
                });
    }

    private CommandOutput applyGroup(String onIsolation) throws IOException {
        String yaml = """
                groups:
                  - {name: %s, active_region: north, auto_takeover: 10s, on_isolation: %s,
                     servers: [{name: db, disks: [{name: data, size: 1MiB}]}]}
                """.formatted(GROUP, onIsolation);
        return cluster.runCustody(
                "group", "apply", "-f", cluster.writeGroupFile(yaml).toString());
    }

    private void runLocalCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of("local"));
        command.addAll(List.of(arguments));
        command.add("--dir=" + cluster.getLocalCluster().getLayout().directory());
        CommandOutput.runCustody(command.toArray(String[]::new)).assertSuccess();
    }
}
