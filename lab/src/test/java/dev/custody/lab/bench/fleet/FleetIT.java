package dev.custody.lab.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.lab.harness.CommandOutput;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The benchmark fails by itself unless every operation succeeds and the data is right. */
class FleetIT {
    @Test
    void measuresAndVerifiesAFleet() throws IOException {
        JsonNode fleet = CommandOutput.runCustody(
                        "bench", "fleet", "--groups=40", "--idle=1s", "--timeout=5m", "--json")
                .assertSuccess()
                .parseJson()
                .requiredAt("/fleets/0");

        assertThat(fleet.required("written_disk_count").asInt()).isEqualTo(300);
        assertThat(fleet.requiredAt("/large_split/group_count").asInt()).isEqualTo(36);
        assertThat(fleet.required("idle_cpu_percents")).hasSize(6);
        assertThat(fleet.requiredAt("/while_writing/descriptor_count").asInt()).isPositive();
    }

    @Test
    void countsScatteredBlocksOfABackupExactly() throws IOException {
        JsonNode result = CommandOutput.runCustody(
                        "bench", "fleet", "--scattered-blocks=30000", "--timeout=5m", "--json")
                .assertSuccess()
                .parseJson();

        assertThat(result.required("block_count").asInt()).isEqualTo(30_000);
    }
}
