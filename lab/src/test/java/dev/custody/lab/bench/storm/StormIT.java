package dev.custody.lab.bench.storm;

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
import org.junit.jupiter.params.provider.ValueSource;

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
                        "--unsplit-write-rate=100KB",
                        "--loser-write-interval=500ms",
                        "--reference-duration=2s",
                        "--cold-cache",
                        "--no-split-mirroring",
                        "--link-rate=100mbit",
                        "--timeout=5m",
                        "--json")
                .assertSuccess()
                .parseJson();

        assertThat(report.required("verified").asBoolean()).isTrue();
        JsonNode score = report.required("score");
        long payloadBytes = score.requiredAt("/link_limit/payload_bytes").asLong();
        long ongoingBytes = score.required("ongoing_write_bytes").asLong();
        long unsplitBytes = score.requiredAt("/unsplit/write_bytes").asLong();
        assertThat(report.required("verified_disk_count").asInt()).isEqualTo(2 * (3 * 30 + 2 * 10));
        assertThat(ongoingBytes).isPositive();
        assertThat(score.requiredAt("/unsplit/link_limit/payload_bytes").asLong())
                .isBetween(1L, unsplitBytes);
        assertThat(score.requiredAt("/fencing/last_refused_seconds").asDouble())
                .isGreaterThan(
                        score.requiredAt("/fencing/last_accepted_seconds").asDouble());
        assertThat(score.requiredAt("/reference_write_latency_seconds/p99").asDouble())
                .isPositive();
        assertThat(payloadBytes).isBetween(16L << 20, (16L << 20) + ongoingBytes);
        assertThat(score.required("link_bytes").asLong())
                .as("the survivors' blocks cross the link once, and the losers' never")
                .isBetween(payloadBytes, (24L << 20) + ongoingBytes + unsplitBytes);
        assertThat(score.requiredAt("/protection_seconds/max").asDouble())
                .as("no run can beat the link")
                .isGreaterThan(score.requiredAt("/link_limit/last_seconds").asDouble());
    }

    @Test
    void sendsEachSideOnceAndVerifiesBothCopiesOfEveryBackup() throws IOException {
        // The link needs 7 s for each side, so the command finds partly staged branches.
        JsonNode report = CommandOutput.runCustody(
                        "bench",
                        "storm",
                        "--groups=8",
                        "--mirrored-bytes=4MiB",
                        "--survivor-bytes=32MiB",
                        "--loser-bytes=32MiB",
                        "--link-rate=40mbit",
                        "--decision-delay=4s",
                        "--await-copies",
                        "--timeout=5m",
                        "--json")
                .assertSuccess()
                .parseJson();

        assertThat(report.required("verified_disk_count").asInt()).isEqualTo(2 * 4 * 8);
        JsonNode score = report.required("score");
        assertThat(score.required("decision_delay_seconds").asDouble()).isGreaterThanOrEqualTo(4);
        assertThat(score.required("south_to_north_bytes").asLong()).isBetween(32L << 20, 40L << 20);
        assertThat(score.required("north_to_south_bytes").asLong()).isBetween(32L << 20, 40L << 20);
    }

    @Test
    void verifiesAFleetMixOnWarmNodesBesideIdleGroups() throws IOException {
        JsonNode report = CommandOutput.runCustody(
                        "bench",
                        "storm",
                        "--groups=20",
                        "--split=10",
                        "--data=fleet",
                        "--skew=0",
                        "--mirrored-bytes=0B",
                        "--survivor-bytes=32MiB",
                        "--loser-bytes=4MiB",
                        "--warm-up-bytes=4MiB",
                        "--cut-duration=1s",
                        "--link-rate=40mbit",
                        "--timeout=5m",
                        "--json")
                .assertSuccess()
                .parseJson();

        assertThat(report.required("verified_disk_count").asInt()).isEqualTo(2 * 3 * 10);
        assertThat(report.requiredAt("/phase_seconds/warm_up").asDouble()).isPositive();
        JsonNode score = report.required("score");
        assertThat(score.required("south_to_north_bytes").asLong()).isLessThan(32L << 20);
        assertThat(score.required("all_protected_seconds").asDouble())
                .isGreaterThan(score.requiredAt("/protection_seconds/max").asDouble());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void killsANodeThatHasDataToTransfer(boolean splitMirroring) throws IOException {
        // The link needs 7 s for the divergence, so the resync outlasts the delay.
        JsonNode score = CommandOutput.runCustody(
                        "bench",
                        "storm",
                        "--groups=8",
                        "--mirrored-bytes=4MiB",
                        "--survivor-bytes=32MiB",
                        "--loser-bytes=1MiB",
                        "--link-rate=40mbit",
                        "--kill-after=2s",
                        "--no-split-mirroring=" + !splitMirroring,
                        "--timeout=5m",
                        "--json")
                .assertSuccess()
                .parseJson()
                .required("score");

        assertThat(score.requiredAt("/node_kill/node").asText()).startsWith("south-");
        assertThat(score.requiredAt("/node_kill/unprotected_group_count").asInt())
                .isPositive();
        assertThat(score.requiredAt("/usage_by_region/south/cpu_seconds").asDouble())
                .isPositive();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        --split=101         | --split=101 must be between 1 and 100
        --write-sizes=5000  | --write-sizes=5000 must be a multiple of 4KiB
        --skew=NaN          | --skew=NaN must be between 0 and 10
        --disk-size=1MiB    | raise --disk-size
        --disks=99          | --disks=99 must be between 100 and 409600
        --written-disks=3   | --written-disks=3 must be between 1 and 2
        --warm-up-bytes=0B  | --warm-up-bytes=0 must be between 4096
        --nodes=2           | nodes=2 must be between 3 and 20
        --link-rate=0bit    | must be at least 100kbit
        """)
    void refusesBadParametersBeforeItCreatesAnything(String option, String expectedError, @TempDir Path directory) {
        CommandOutput output = CommandOutput.runCustody("bench", "storm", option, "--dir=" + directory);

        assertThat(output.assertExitCode(ExitCode.ERROR).stderr()).contains(expectedError);
        assertThat(directory).isEmptyDirectory();
    }
}
