package dev.custody.lab.bench.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.ExitCode;
import dev.custody.lab.harness.CommandOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteIT {
    @TempDir
    Path directory;

    @Test
    void measuresAndVerifiesRowsDuringASplitAndWithBackups() throws IOException {
        Path trace = Files.writeString(directory.resolve("trace.csv"), "op,size,lbn\n2a,1536,7\n2a,512,8\n28,8192,0\n");
        JsonNode runs = CommandOutput.runCustody(
                        "bench",
                        "write",
                        "--rows=random_write,forwarded_random_read,trace",
                        "--conditions=split,backups",
                        "--trace=" + trace,
                        "--backups=2",
                        "--disks=2",
                        "--disk-size=4MiB",
                        "--runtime=1s",
                        "--warm-up=0s",
                        "--repeat=1",
                        "--json")
                .assertSuccess()
                .parseJson()
                .required("runs");

        assertThat(runs)
                .extracting(run -> run.required("condition").asText() + " "
                        + run.required("row").asText())
                .containsExactly(
                        "split random_write",
                        "split forwarded_random_read",
                        "split trace",
                        "backups random_write",
                        "backups forwarded_random_read",
                        "backups trace");
        assertThat(runs.requiredAt("/0/client/written_bytes").asLong())
                .isEqualTo(4096 * runs.requiredAt("/0/client/request_count").asLong())
                .isPositive();
        assertThat(runs.requiredAt("/2/client/written_bytes").asLong()).isEqualTo(2048);
    }

    @Test
    void measuresAndVerifiesTheSustainedAndFleetRowsWithTls() throws IOException {
        JsonNode runs = CommandOutput.runCustody(
                        "bench",
                        "write",
                        "--tls",
                        "--rows=cold_random_read,sustained_random_write,fleet",
                        "--disks=2",
                        "--disk-size=4MiB",
                        "--sustained-disk-size=4MiB",
                        "--fleet-disks=4",
                        "--fleet-disk-size=1MiB",
                        "--fleet-rate=100",
                        "--runtime=1s",
                        "--warm-up=0s",
                        "--repeat=1",
                        "--json")
                .assertSuccess()
                .parseJson()
                .required("runs");

        assertThat(runs)
                .extracting(run -> run.required("row").asText())
                .containsExactly("cold_random_read", "sustained_random_write", "fleet");
        assertThat(runs.requiredAt("/0/client/request_count").asLong()).isPositive();
        assertThat(runs.requiredAt("/1/client/written_bytes").asLong())
                .isEqualTo(4096 * runs.requiredAt("/1/client/request_count").asLong())
                .isPositive();
        assertThat(runs.requiredAt("/2/client/request_count").asLong()).isPositive();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        --disks=1          | --disks=1 must be between 2 and 256
        --disk-size=5000KB | must be a multiple of 1MiB
        --runtime=500ms    | --runtime in seconds=0 must be between 1
        --rows=trace       | need each other
        """)
    void refusesBadParametersBeforeItCreatesAnything(String option, String expectedError) {
        CommandOutput output = CommandOutput.runCustody("bench", "write", option, "--dir=" + directory);

        assertThat(output.assertExitCode(ExitCode.ERROR).stderr()).contains(expectedError);
        assertThat(directory).isEmptyDirectory();
    }
}
