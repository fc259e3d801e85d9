package dev.custody.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.GroupSpec.RpoPolicy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SpecDifferenceTest {
    private static final DiskSpec LOG_DISK = new DiskSpec("log", 512);
    private static final ServerSpec DB = new ServerSpec(
            "db", 1, "vm", Map.of("cpus", "2"), Map.of(), List.of(new DiskSpec("data", 64L << 20), LOG_DISK));
    private static final ServerSpec APP = new ServerSpec("app", 2, null, Map.of(), Map.of(), List.of());
    private static final GroupSpec SPEC =
            new GroupSpec("orders", 5, 60_000, RpoPolicy.ENFORCE, Map.of("tier", "gold"), List.of(DB, APP));

    @Test
    void listsEachChangedKeyWithTheGroupsOwnFirst() {
        var server = new ServerSpec(
                "db",
                3,
                null,
                Map.of("cpus", "4"),
                Map.of("north", "north-2"),
                List.of(LOG_DISK, new DiskSpec("data", (64L << 20) + 512)));
        var changed = new GroupSpec(
                "orders", 1, 86_400_000, RpoPolicy.REPORT, Map.of(), List.of(APP, server), 90_000L, false);

        assertThat(SpecDifference.compareSpecs(SPEC, SPEC)).isEmpty();
        assertThat(SpecDifference.compareSpecs(SPEC, changed))
                .containsExactly(
                        new SpecDifference("priority", "5", "1"),
                        new SpecDifference("rpo", "1m", "24h"),
                        new SpecDifference("rpo_policy", "enforce", "report"),
                        new SpecDifference("split_mirroring", "true", "false"),
                        new SpecDifference("auto_takeover", null, "90s"),
                        new SpecDifference("labels.tier", "gold", null),
                        new SpecDifference("servers", "db, app", "app, db"),
                        new SpecDifference("servers[db].boot_order", "1", "3"),
                        new SpecDifference("servers[db].driver", "vm", null),
                        new SpecDifference("servers[db].disks", "data, log", "log, data"),
                        new SpecDifference("servers[db].disks[data].size", "64MiB", "67109376B"),
                        new SpecDifference("servers[db].parameters.cpus", "2", "4"),
                        new SpecDifference("servers[db].hosts.north", null, "north-2"));
    }

    @Test
    void quotesValues() {
        assertThat(new SpecDifference("labels.a", null, "x\"; rpo: 1").formatText())
                .isEqualTo("labels.a: unset -> \"x\\\"; rpo: 1\"");
    }
}
