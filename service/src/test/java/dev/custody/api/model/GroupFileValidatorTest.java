package dev.custody.api.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.custody.model.Blocks;
import dev.custody.model.DiskSource;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.ServerSpec;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupFileValidatorTest {
    private static final String SERVERS = "servers: [{name: db, disks: [{name: data, size: 1 gib}]}]";

    @Test
    void appliesDefaults() throws IOException {
        ServerSpec server = new ServerSpec("db", 1, null, Map.of(), Map.of(), List.of(new DiskSpec("data", 1L << 30)));

        assertThat(validateGroups("{name: orders, " + SERVERS + "}"))
                .containsExactly(new GroupFileValidator.ValidGroup(
                        new GroupSpec("orders", 5, 60_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), List.of(server)),
                        null,
                        Map.of()));
    }

    @Test
    void convertsEveryField() throws IOException {
        ServerSpec server = new ServerSpec(
                "db",
                2,
                "process",
                Map.of("port", "80"),
                Map.of("south", "south-2"),
                List.of(new DiskSpec("data", Blocks.MAX_DISK_BYTES)));

        assertThat(validateGroups("""
                {name: orders, active_region: north, priority: 1, rpo: 2m, rpo_policy: report, labels: {tier: gold},
                 servers: [{name: db, boot_order: 2, driver: process, parameters: {port: "80"}, hosts: {south: south-2},
                            disks: [{name: data, size: 256TiB, from: "fork:base.e1-0000000a/system"}]}]}"""))
                .containsExactly(new GroupFileValidator.ValidGroup(
                        new GroupSpec(
                                "orders",
                                1,
                                120_000,
                                GroupSpec.RpoPolicy.REPORT,
                                Map.of("tier", "gold"),
                                List.of(server)),
                        "north",
                        Map.of("data", new DiskSource("base.e1-0000000a-fork", "system"))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                               | expected at least one group
            null                                             | groups[0]: name is missing
            {name: a, SERVERS}, {SERVERS}                    | groups[1]: name is missing
            {name: ../x, SERVERS}                            | groups[0]: group name "../x" is invalid
            {name: a, SERVERS}, {name: a, SERVERS}           | group "a" is defined twice
            {name: a, active_region: west, SERVERS}          | group "a": active_region: region "west" is unknown
            {name: a, priority: 0, SERVERS}                  | group "a": priority: 0 is outside
            {name: a, limits: {iops: 0}, SERVERS}            | group "a": limits.iops: 0 must be at least 1
            {name: a, limits: {bandwidth: "200"}, SERVERS}   | group "a": limits.bandwidth: 200 must be at least 1MB
            {name: a, recovery_points: [null], SERVERS}                    | recovery_points: each entry needs every and keep
            {name: a, recovery_points: [{every: 1m}], SERVERS}             | recovery_points: each entry needs every and keep
            {name: a, recovery_points: [{every: 4s, keep: 1m}], SERVERS}   | every: "4s" must be at least 5s
            {name: a, recovery_points: [{every: 1h, keep: 59m}], SERVERS}  | keep: "59m" is outside
            {name: a, recovery_points: [{every: 1m, keep: 1d}], SERVERS}   | retain 1440 points, and the limit is 1000
            {name: a, rpo: "60", SERVERS}                    | group "a": rpo: "60" is not a duration
            {name: a, rpo: 999ms, SERVERS}                   | group "a": rpo: "999ms" is outside
            {name: a, labels: {tier: null}, SERVERS}         | group "a": labels: key "tier" needs a value
            {name: a, labels: {a=b: c}, SERVERS}             | group "a": labels: key name "a=b" is invalid
            {name: a}                                        | group "a": servers: the group has 0 disks
            """)
    void namesGroupAndFieldOfFault(String groups, String expectedMessage) {
        assertThatThrownBy(() -> validateGroups(groups.replace("SERVERS", SERVERS)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {name: db}                                       | servers[1]: server "db" is defined twice
            {name: s, boot_order: -1}                        | server "s": boot_order: -1 is outside
            {name: s, driver: /bin/sh}                       | server "s": driver name "/bin/sh" is invalid
            {name: s, parameters: {key: "a\\0b"}}            | server "s": parameters: key "key" needs a value
            {name: s, hosts: {west: west-1}}                 | server "s": hosts: region "west" is unknown
            {name: s, disks: [{name: data, size: 1GiB}]}     | disk "data" is defined twice
            {name: s, disks: [{name: d}]}                    | server "s": disk "d": size: missing
            {name: s, disks: [{name: d, size: "0"}]}         | server "s": disk "d": size: "0" (0 bytes) is not a positive
            {name: s, disks: [{name: d, size: 1MB}]}         | server "s": disk "d": size: "1MB" (1000000 bytes) is not
            {name: s, disks: [{name: d, size: 257TiB}]}      | server "s": disk "d": size: "257TiB" exceeds
            """)
    void namesServerAndFieldOfFault(String secondServer, String expectedMessage) {
        String group = "{name: a, servers: [{name: db, disks: [{name: data, size: 1GiB}]}, " + secondServer + "]}";

        assertThatThrownBy(() -> validateGroups(group)).hasMessageStartingWith("group \"a\": " + expectedMessage);
    }

    @Test
    void refusesTooManyGroups() {
        GroupFile file = new GroupFile(Collections.nCopies(GroupFileValidator.MAX_GROUP_COUNT + 1, null));

        assertThatThrownBy(() -> new GroupFileValidator(List.of()).validateFile(file))
                .hasMessage("groups: 40001 entries exceed the limit of 40000");
    }

    private static List<GroupFileValidator.ValidGroup> validateGroups(String groups) throws IOException {
        GroupFile file =
                Json.MAPPER.treeToValue(new YAMLMapper().readTree("groups: [" + groups + "]"), GroupFile.class);
        return new GroupFileValidator(List.of("north", "south")).validateFile(file);
    }
}
