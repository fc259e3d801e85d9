package dev.custody.lab.bench;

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

class StormIT {
    @Test
    void verifiesAndScoresAStormInBothDirectionsWithOngoingWrites() throws IOException {
        JsonNode report = CommandOutput.runCustody(
                        "bench",
                        "storm",
                        "--groups=40",
                        "--split=30",
                        "--mirrored-bytes=32MiB",
                        "--survivor-bytes=16MiB",
                        "--loser-bytes=64MiB",
                        "--survivor=both",
                        "--write-rate=500KB",
                        "--link-rate=100mbit",
                        "--timeout=5m",
                        "--json")
                .assertSuccess()
                .parseJson();

        assertThat(report.required("verified").asBoolean()).isTrue();
        JsonNode score = report.required("score");
        long payloadBytes = score.requiredAt("/link_limit/payload_bytes").asLong();
        long ongoingBytes = score.required("ongoing_write_bytes").asLong();
        assertThat(ongoingBytes).isPositive();
        assertThat(payloadBytes).isBetween(16L << 20, (16L << 20) + ongoingBytes);
        assertThat(score.required("link_bytes").asLong())
                .as("the survivors' blocks cross the link once, and the losers' never")
                .isBetween(payloadBytes, (24L << 20) + ongoingBytes);
        assertThat(score.requiredAt("/protection_seconds/max").asDouble())
                .as("no run can beat the link")
                .isGreaterThan(score.requiredAt("/link_limit/last_seconds").asDouble());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        --split=101         | --split=101 must be between 1 and 100
        --write-sizes=5000  | --write-sizes=5000 must be a multiple of 4KiB
        --skew=NaN          | --skew=NaN must be between 0 and 10
        --disk-size=1MiB    | raise --disk-size
        --nodes=2           | nodes=2 must be between 3 and 20
        --link-rate=0bit    | must be at least 100kbit
        """)
    void refusesBadParametersBeforeItCreatesAnything(String option, String expectedError, @TempDir Path directory) {
        CommandOutput output = CommandOutput.runCustody("bench", "storm", option, "--dir=" + directory);

        assertThat(output.assertExitCode(ExitCode.ERROR).stderr()).contains(expectedError);
        assertThat(directory).isEmptyDirectory();
    }
}
