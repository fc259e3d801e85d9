package dev.custody.lab.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.ReleaseArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code custody demo} from the unpacked lab archive. */
class DemoIT {
    private static ReleaseArchive archive;

    @TempDir
    Path workingDirectory;

    private Path temporaryDirectory;

    @BeforeAll
    static void unpackArchive(@TempDir Path directory) throws IOException, InterruptedException {
        archive = ReleaseArchive.unpackLabInto(directory);
    }

    @BeforeEach
    void createTemporaryDirectory() throws IOException {
        temporaryDirectory = Files.createDirectory(workingDirectory.toRealPath().resolve("tmp"));
    }

    @Test
    void findsEveryOrderAndLeavesNothingBehind() throws Exception {
        CommandOutput output = CommandOutput.runProgram(workingDirectory, buildDemoCommand("--json"))
                .assertSuccess();

        JsonNode regions = output.parseJson().required("regions");
        assertThat(regions.findValuesAsText("region")).containsExactly("north", "south");
        assertThat(regions.findValuesAsText("missing_count")).containsExactly("0", "0");
        assertThat(regions.at("/0/on_surviving_disks_count").asInt())
                .isPositive()
                .isEqualTo(regions.at("/0/acknowledged_count").asInt());
        assertThat(regions.at("/1/in_backups_count").asInt())
                .isPositive()
                .isEqualTo(regions.at("/1/acknowledged_count").asInt());
        assertThat(output.stderr()).contains("peer_unreachable", "no_newer_custody");
        assertNothingRemains();
    }

    @Test
    void leavesNothingBehindWhenTerminated() throws Exception {
        Path outputFile = workingDirectory.resolve("output");
        Process demo = new ProcessBuilder(buildDemoCommand())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            Operator.awaitCondition("the servers take orders")
                    .until(() -> !demo.isAlive() || Files.readString(outputFile).contains("Orders acknowledged"));
            assertThat(listClusterProcesses())
                    .as("6 nodes, the link emulator and 3 servers; output:%n%s", Files.readString(outputFile))
                    .hasSize(10);
        } finally {
            demo.destroy();
        }

        assertThat(demo.waitFor(Operator.TIMEOUT)).isTrue();
        assertThat(demo.exitValue()).isNotZero();
        assertNothingRemains();
    }

    private String[] buildDemoCommand(String... options) {
        List<String> command = new ArrayList<>(List.of(
                "env",
                "CUSTODY_JAVA_OPTIONS=-Djava.io.tmpdir=" + temporaryDirectory,
                archive.getPath("bin/custody"),
                "demo"));
        command.addAll(List.of(options));
        return command.toArray(String[]::new);
    }

    private void assertNothingRemains() {
        assertThat(listClusterProcesses()).isEmpty();
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    /** Every process of a local cluster has its working directory inside the cluster's. */
    private List<ProcessHandle> listClusterProcesses() {
        return ProcessHandle.allProcesses().filter(this::isInTemporaryDirectory).toList();
    }

    private boolean isInTemporaryDirectory(ProcessHandle process) {
        try {
            return Files.readSymbolicLink(Path.of("/proc/" + process.pid() + "/cwd"))
                    .startsWith(temporaryDirectory);
        } catch (IOException _) {
            // The process has exited, or belongs to another user.
            return false;
        }
    }
}
