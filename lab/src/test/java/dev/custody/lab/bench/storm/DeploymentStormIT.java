package dev.custody.lab.bench.storm;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.ExitCode;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.link.LinkControl;
import dev.custody.lab.local.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Acts as the operator of a storm on an existing deployment, with two load hosts and a node lost in each region. */
class DeploymentStormIT {
    private static final List<Integer> PARTITION_INDEXES = List.of(0, 1);

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void verifiesAndScoresThePartitionsOfAStorm() throws IOException {
        LinkControl link = cluster.connectLink();
        runPhase("create", 0).assertSuccess();
        runOnLoadHosts("load");
        link.cutLink();
        runOnLoadHosts("split");
        Future<?> servers = ParallelTasks.startTask(() -> runOnLoadHosts("serve"));
        Future<?> resync = ParallelTasks.startTask(() -> runPhase("resync", 0).assertSuccess());
        awaitFiles("serve-0-of-2.ready", "serve-1-of-2.ready", "resync-0-of-2.ready");
        // Each group takes a point whose time is after its first write by more than the tolerated clock offset.
        Polling.sleepFor(Duration.ofSeconds(7));
        cluster.getLocalCluster().killNodes(List.of("north-2", "south-3"));
        link.healLink();
        ParallelTasks.awaitTask(resync);
        link.cutLink();
        ParallelTasks.awaitTask(servers);
        assertThat(runPhase("report", 0).assertExitCode(ExitCode.ERROR).stderr())
                .contains("verify-0-of-2.json.gz is missing");
        runOnLoadHosts("verify");

        JsonNode report = runPhase("report", 0).assertSuccess().parseJson();
        assertThat(report.required("verified").asBoolean()).isTrue();
        assertThat(report.required("verified_disk_count").asInt()).isEqualTo(3 * 20 + 2 * 10);
        assertThat(report.required("verified_recovery_point_count").asInt()).isBetween(1, 12);
        assertThat(report.requiredAt("/score/link_limit/payload_bytes").asLong())
                .isGreaterThan(8 << 20);
        assertThat(report.requiredAt("/score/fencing/last_refused_seconds").asDouble())
                .isPositive();
        assertThat(runPhase("report", 0, "--seed=2")
                        .assertExitCode(ExitCode.ERROR)
                        .stderr())
                .contains("was written with other options");
    }

    private void runOnLoadHosts(String phase) throws IOException {
        ParallelTasks.runForEach(
                PARTITION_INDEXES,
                PARTITION_INDEXES.size(),
                partitionIndex -> runPhase(phase, partitionIndex).assertSuccess());
    }

    private CommandOutput runPhase(String phase, int partitionIndex, String... extraOptions) {
        Stream<String> arguments = Stream.of(
                "bench",
                "storm",
                "--groups=12",
                "--split=8",
                "--disks=30",
                "--mirrored-bytes=8MiB",
                "--survivor-bytes=8MiB",
                "--loser-bytes=4MiB",
                "--survivor=both",
                "--write-rate=500KB",
                "--unsplit-write-rate=200KB",
                "--loser-write-interval=200ms",
                "--recovery-point-interval=5s",
                "--timeout=5m",
                "--json",
                "--dir=" + cluster.getWorkingDirectory(),
                "--phase=" + phase,
                "--partition-index=" + partitionIndex,
                "--partition-count=" + PARTITION_INDEXES.size());
        return cluster.runCustody(
                Stream.concat(arguments, Stream.of(extraOptions)).toArray(String[]::new));
    }

    private void awaitFiles(String... fileNames) throws IOException {
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(2),
                        () -> Stream.of(fileNames)
                                .map(cluster.getWorkingDirectory()::resolve)
                                .allMatch(Files::exists)))
                .as("the phases are ready for the heal")
                .isTrue();
    }
}
