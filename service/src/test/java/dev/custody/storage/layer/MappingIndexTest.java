package dev.custody.storage.layer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MappingIndexTest {
    private static final long NO_ADDRESS = Long.MAX_VALUE;

    private final MappingIndex index = new MappingIndex();
    private final NavigableMap<Long, Mapping> expectedMappings = new TreeMap<>();

    /** The larger address counts fill many pages, which the second half of each round empties again. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 200, 5000})
    void matchesTreeMapWhileItGrowsAndShrinks(int addressCount) {
        var random = new SplittableRandom(addressCount);
        for (int round = 0; round < 3; round++) {
            for (int step = 0; step < 3 * addressCount; step++) {
                toggleMapping(random.nextLong(addressCount));
                assertSameAnswers(random.nextLong(-1, addressCount + 1));
            }
            while (!expectedMappings.isEmpty()) {
                Long address = expectedMappings.ceilingKey(random.nextLong(addressCount));
                toggleMapping(Objects.requireNonNullElse(address, expectedMappings.firstKey()));
                assertSameAnswers(random.nextLong(-1, addressCount + 1));
            }
        }
    }

    private void toggleMapping(long address) {
        Mapping mapping = new Mapping.Zero(address, address + 1);
        if (expectedMappings.remove(address) == null) {
            expectedMappings.put(address, mapping);
            index.addMapping(mapping);
        } else {
            index.removeMapping(mapping);
        }
        assertSameAnswers(address);
    }

    private void assertSameAnswers(long address) {
        Map.Entry<Long, Mapping> floor = expectedMappings.floorEntry(address);
        assertEquals(floor == null ? null : floor.getValue(), index.findFloorMapping(address));
        assertEquals(
                Objects.requireNonNullElse(expectedMappings.higherKey(address), NO_ADDRESS),
                index.findNextStartAddress(address, NO_ADDRESS));
        assertEquals(expectedMappings.size(), index.getMappingCount());
    }
}
