package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The split groups that the runbook does not name. In turn, both regions write to one, only north, and only south. */
record RunbookFleet(TestCluster cluster, int groupCount) {
    private static final int DISK_BYTES = 64 << 10;
    private static final List<List<String>> WRITING_REGIONS =
            List.of(List.of(NORTH, SOUTH), List.of(NORTH), List.of(SOUTH));

    String formatDefinitions() {
        return IntStream.range(0, groupCount)
                .mapToObj(index ->
                        "  - {name: %s, active_region: north, labels: {tier: web}, servers: [{name: db, disks: [{name: data, size: %d}]}]}%n"
                                .formatted(formatName(index), DISK_BYTES))
                .collect(joining());
    }

    void takeOverAndWrite() throws IOException {
        cluster.runCustody("takeover", "--selector", "tier=web", "--region", SOUTH, "--force")
                .assertSuccess();
        for (int index = 0; index < groupCount; index++) {
            for (String region : listWritingRegions(index)) {
                try (NbdClient disk = connectDisk(region, index)) {
                    disk.write(0, createContent(region, index));
                }
            }
        }
    }

    void checkSurvivorsAndExports(JsonNode backups, Path outputDirectory) throws IOException {
        Map<String, String> backupIds = backups.valueStream()
                .collect(toMap(
                        backup -> backup.required("group").asText(),
                        backup -> backup.required("id").asText()));
        for (int index = 0; index < groupCount; index++) {
            String survivor = getExpectedSurvivor(index);
            try (NbdClient disk = connectDisk(survivor, index)) {
                assertThat(disk.read(0, DISK_BYTES)).isEqualTo(createContent(survivor, index));
            }
            assertThat(outputDirectory.resolve(backupIds.get(formatName(index)), "data.raw"))
                    .hasBinaryContent(createContent(survivor.equals(NORTH) ? SOUTH : NORTH, index));
        }
    }

    long countSouthSurvivors() {
        return IntStream.range(0, groupCount)
                .filter(index -> getExpectedSurvivor(index).equals(SOUTH))
                .count();
    }

    private NbdClient connectDisk(String region, int index) throws IOException {
        return cluster.connectExport(region, formatName(index) + "/data");
    }

    private static String getExpectedSurvivor(int index) {
        return listWritingRegions(index).contains(SOUTH) ? SOUTH : NORTH;
    }

    private static List<String> listWritingRegions(int index) {
        return WRITING_REGIONS.get(index % WRITING_REGIONS.size());
    }

    private static byte[] createContent(String region, int index) {
        return listWritingRegions(index).contains(region)
                ? Payloads.createPayload((region + index).hashCode(), DISK_BYTES)
                : new byte[DISK_BYTES];
    }

    private static String formatName(int index) {
        return "web-" + index;
    }
}
