package dev.custody.lab.bench.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.ExitCode;
import dev.custody.lab.harness.CommandOutput;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadBenchIT {
    @Test
    void holdsObjectiveForSeveralWritersWhenLinkDropsToOneThird() throws IOException {
        JsonNode report = CommandOutput.runCustody(
                        "bench",
                        "overload",
                        "--scenario=link_drop",
                        "--heavy=3",
                        "--light=8",
                        "--rpo=12s",
                        "--duration=10s",
                        "--link-rate=24mbit",
                        "--json")
                .assertSuccess()
                .parseJson();

        assertThat(report.required("verified").asBoolean()).isTrue();
        assertThat(report.required("measured_lag_seconds").asDouble())
                .isPositive()
                .isLessThanOrEqualTo(12);
        assertThat(report.requiredAt("/reported/max_lag_seconds").asDouble()).isLessThanOrEqualTo(12);
        assertThat(report.requiredAt("/reported/sample_counts").fieldNames())
                .toIterable()
                .as("congestion never looks like a cut")
                .contains("protected")
                .doesNotContain("peer_unreachable");
        assertThat(report.required("heavy_writers"))
                .hasSize(3)
                .allSatisfy(writer -> assertThat(writer.requiredAt("/settled_bytes_per_second/mean")
                                .asDouble())
                        .isLessThan(writer.requiredAt("/workload/offered_bytes_per_second")
                                .asDouble()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        --heavy=0         | --heavy=0 must be between 1 and 1000
        --load-factor=NaN | --load-factor=NaN must be above 0
        --data=fleet      | --data must be random, database, postgres or sqlite
        --rpo=1s          | --rpo=1000ms must be between 3s and 24h
        --duration=0s     | --duration=0ms must be between 3s and 24h
        --link-rate=0bit  | must be at least 100kbit
        """)
    void refusesBadParametersBeforeItCreatesAnything(String option, String expectedError, @TempDir Path directory) {
        CommandOutput output = CommandOutput.runCustody("bench", "overload", option, "--dir=" + directory);

        assertThat(output.assertExitCode(ExitCode.ERROR).stderr()).contains(expectedError);
        assertThat(directory).isEmptyDirectory();
    }
}
