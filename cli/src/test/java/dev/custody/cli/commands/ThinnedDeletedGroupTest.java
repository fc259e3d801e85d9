package dev.custody.cli.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.Json;
import dev.custody.api.model.RegionStatus;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ThinnedDeletedGroupTest {
    @Test
    void namesDeletedGroupWhosePointsAreThinned() throws IOException {
        RegionStatus status = Json.MAPPER.readValue("""
                {"region": "north", "ensemble": {"members": []}, "nodes_by_version": {}, "space_by_node": {},
                 "maintenance_end_millis_by_node": {}, "missing_replicas": [], "awaited_nodes": [],
                 "failing_disk_nodes": [], "kept_copies": {}, "blocked_drains": {}, "group_count_by_stall": {},
                 "thinned_deleted_groups": ["orders"]}""", RegionStatus.class);

        assertThat(RegionHealthReport.formatRegion(status))
                .contains("deleted groups are missing in north (thinned)", "orders");
    }
}
