package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApplyResult.Change;
import dev.custody.api.model.ApplyResult.GroupChange;
import dev.custody.model.MachineSpec;
import dev.custody.model.RefusalReason;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an apply in north checks of managed servers. */
class ServerValidationTest {
    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        vm       | 'cpu': '2'             | parameter "cpu" is unknown
        vm       | 'cpus': '0'            | parameter cpus
        vm       | 'memory': 'large'      | parameter memory
        vm       | 'memory': '1023KiB'    | less than 1MiB
        postgres | 'a-b': '1', 'a_b': '2' | CUSTODY_PARAMETER_A_B
        """)
    void refusesInvalidParametersInEitherRole(String driver, String parameters, String expectedCause) {
        for (String activeRegion : List.of("north", "south")) {
            GroupChange result = applyServer(activeRegion, driver, parameters, List.of("data"));

            assertThat(result.reason()).isEqualTo(RefusalReason.SERVER_CANNOT_START);
            assertThat(result.message()).contains("server db", "north-1", expectedCause);
        }
        assertThat(api.region.listPlacements()).isEmpty();
    }

    @Test
    void limitsTheDisksOfAMachine() {
        List<String> diskNames = IntStream.rangeClosed(0, MachineSpec.MAX_DISK_COUNT)
                .mapToObj(index -> "disk-" + index)
                .toList();

        assertThat(applyServer("north", "vm", "", diskNames).reason()).isEqualTo(RefusalReason.SERVER_CANNOT_START);
        assertThat(applyServer("north", "vm", "", diskNames.subList(1, diskNames.size()))
                        .change())
                .isEqualTo(Change.CREATED);
    }

    @Test
    void refusesAChangeOfAnExistingDisksSerial() {
        List<String> diskNames = List.of("postgres-tablespace-1", "postgres-tablespace-2");
        applyServer("north", "vm", "", diskNames.subList(0, 1));

        assertThat(applyServer("north", "vm", "", diskNames.reversed()).reason())
                .isEqualTo(RefusalReason.INVALID_SPEC_CHANGE);
        assertThat(applyServer("north", "vm", "", diskNames).change()).isEqualTo(Change.UPDATED);
    }

    private GroupChange applyServer(String activeRegion, String driver, String parameters, List<String> diskNames) {
        String disks = diskNames.stream()
                .map(name -> "{'name': '%s', 'size': '1MiB'}".formatted(name))
                .collect(Collectors.joining(","));
        String group =
                "{'name': 'orders', 'active_region': '%s', 'servers': [{'name': 'db', 'driver': '%s', 'parameters': {%s}, 'disks': [%s]}]}"
                        .formatted(activeRegion, driver, parameters, disks);
        return api.applyGroups("", group).results().getFirst();
    }
}
