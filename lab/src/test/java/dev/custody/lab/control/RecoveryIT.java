package dev.custody.lab.control;

import static dev.custody.lab.control.NorthRegion.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.ExitCode;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.JavaCommands;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RecoveryIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final NorthRegion north = new NorthRegion(cluster, 6);

    @BeforeEach
    void writeGroups() throws IOException {
        north.createGroups();
        north.writeDisks("north-1", 1);
        north.awaitSettledReplicas(_ -> true);
    }

    @Test
    void regionRestartsWithoutLostNodeOnlyOnOperatorsOrder() throws IOException {
        // A kill during the mirror's commands can leave an entry that only north-1 has, which makes that a kept copy.
        cluster.runCustody("group", "wait", "--all", "--for=mirrored", "--timeout=3m")
                .assertSuccess();
        recoverRegion("--yes").assertExitCode(ExitCode.REFUSED);
        assertThat(recoverGroups("--lost=north-1", "--dry-run").assertSuccess().stdout())
                .contains("g0", "g5", "loses nothing");
        north.killNodes("north-1", "north-2", "north-3");
        north.startNodes("north-2", "north-3");

        CommandOutput plan = awaitCondition().until(() -> recoverRegion("--dry-run"), output -> output.exitCode() == 0);
        assertThat(plan.stdout()).contains("without the data of [north-1]");
        recoverRegion().assertExitCode(ExitCode.USAGE);
        cluster.runCustody("node", "list", "--region=north").assertExitCode(ExitCode.ERROR);
        awaitCondition()
                .untilAsserted(() -> assertThat(cluster.runCustody("status").stderr())
                        .contains("waiting for members [north-1]", "custody region recover --region north"));

        recoverRegion("--yes").assertSuccess();
        recoverGroups("--lost=north-9").assertExitCode(ExitCode.REFUSED);
        assertThat(recoverGroups("--lost=north-1").assertSuccess().stdout()).contains("g0", "g5", "loses nothing");

        north.assertDisksHold("north-2", 1);
        north.writeDisks("north-3", 2);
        north.startNodes("north-1");
        north.awaitSettledReplicas(replicas -> replicas.contains("north-1"));
        north.killNodes("north-2");
        north.assertDisksHold("north-1", 2);
    }

    @Test
    void singleSurvivingDiskIsUsedOnlyWithAcceptDataLoss() throws IOException {
        north.killNodes("north-1", "north-2", "north-3");
        north.detachDisk("north-1");
        north.detachDisk("north-2");
        north.startNodes("north-3");
        awaitCondition().until(() -> recoverRegion("--yes").stderr().contains("only members [north-3] answer"));
        north.startNodes("north-2");

        CommandOutput recovery = awaitCondition().until(() -> recoverRegion("--yes"), output -> output.exitCode() == 0);
        assertThat(recovery.stderr()).contains("Every change committed while [north-3] were down or behind is lost");
        awaitCondition()
                .untilAsserted(() -> assertThat(cluster.runCustody("status").stdout())
                        .contains("custody group recover --all --region north --lost north-1"));
        north.startNodes("north-1");
        awaitCondition()
                .untilAsserted(() -> assertThat(cluster.runCustody("status").stdout())
                        .contains("custody group recover --all --region north --lost north-1,north-2"));
        CommandOutput refusal = recoverGroups("--lost=north-1,north-2").assertExitCode(ExitCode.REFUSED);
        assertThat(refusal.stdout()).contains("north-3 holds the only in-sync copy", "--accept-data-loss");

        recoverGroups("--lost=north-1,north-2", "--accept-data-loss").assertSuccess();

        north.awaitSettledReplicas(replicas -> replicas.size() == 3);
        north.killNodes("north-3");
        north.assertDisksHold("north-1", 1);
    }

    @Test
    void regionRestartsUnaidedWithOneWipedDisk() throws IOException {
        north.killNodes("north-1", "north-2", "north-3");
        north.detachDisk("north-3");

        north.startNodes("north-1", "north-2", "north-3");

        north.assertDisksHold("north-3", 1);
    }

    @Test
    void secondProcessOfNodeExitsAndLeavesFirstRunning() throws IOException, InterruptedException {
        Path file = cluster.getLocalCluster().getLayout().getConfigurationFile("north-1");
        String[] command = JavaCommands.buildCliCommand("node", "run", "--config", file.toString())
                .toArray(String[]::new);

        CommandOutput secondProcess = cluster.runProgram(command).assertExitCode(ExitCode.ERROR);

        assertThat(secondProcess.stderr()).contains("is in use by another process");
        north.assertDisksHold("north-1", 1);
    }

    private CommandOutput recoverRegion(String... options) {
        return runInNorth(Stream.of("region", "recover"), options);
    }

    private CommandOutput recoverGroups(String... options) {
        return runInNorth(Stream.of("group", "recover", "--all", "--yes"), options);
    }

    private CommandOutput runInNorth(Stream<String> command, String... options) {
        return cluster.runCustody(Stream.of(command, Stream.of("--region=north", "--timeout=2m"), Stream.of(options))
                .flatMap(arguments -> arguments)
                .toArray(String[]::new));
    }
}
