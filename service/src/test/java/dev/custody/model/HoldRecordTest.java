package dev.custody.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HoldRecordTest {
    @Test
    void convergesAndKeepsExactlyTheHoldsThatNoUnholdHasSeen() {
        for (int seed = 0; seed < 500; seed++) {
            var random = new Random(seed);
            List<String> regionNames = List.of("north", "south");
            Knowledge[] regions = {Knowledge.NONE, Knowledge.NONE};
            List<Knowledge> sentStates = new ArrayList<>(List.of(Knowledge.NONE));
            for (int step = 0; step < 20; step++) {
                int index = random.nextInt(2);
                regions[index] = random.nextBoolean()
                        ? regions[index].mergeWith(sentStates.get(random.nextInt(sentStates.size())))
                        : regions[index].withChange(
                                regionNames.get(index), random.nextBoolean(), step, random.nextLong(100));
                sentStates.add(regions[index]);
                assertThat(regions[index].record.hasUnreleasedHold())
                        .as("seed=%d, step=%d", seed, step)
                        .isEqualTo(regions[index].holdBits != regions[index].releasedBits);
            }
            assertThat(regions[0].mergeWith(regions[1])).isEqualTo(regions[1].mergeWith(regions[0]));
        }
    }

    /** A record beside a model, which has one bit for each hold that was ever requested. */
    private record Knowledge(HoldRecord record, int holdBits, int releasedBits) {
        static final Knowledge NONE = new Knowledge(HoldRecord.NONE, 0, 0);

        Knowledge withChange(String regionName, boolean held, int step, long nowMillis) {
            return new Knowledge(
                    record.withChange(regionName, held, nowMillis),
                    held ? holdBits | (1 << step) : holdBits,
                    held ? releasedBits : holdBits);
        }

        Knowledge mergeWith(Knowledge other) {
            return new Knowledge(
                    record.mergeWith(other.record), holdBits | other.holdBits, releasedBits | other.releasedBits);
        }
    }
}
