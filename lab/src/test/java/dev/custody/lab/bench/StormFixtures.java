package dev.custody.lab.bench;

import dev.custody.lab.link.LinkSettings;
import java.util.List;

/** Small storms for tests. */
final class StormFixtures {
    static final long MIRRORED_BYTES = 8 << 20;
    static final long SURVIVOR_BYTES = 4 << 20;
    static final long LOSER_BYTES = 2 << 20;

    private StormFixtures() {}

    static StormParameters createParameters(int groupCount, long diskBytes, double skew, long seed) {
        return new StormParameters(
                groupCount,
                groupCount,
                2,
                diskBytes,
                MIRRORED_BYTES,
                SURVIVOR_BYTES,
                LOSER_BYTES,
                skew,
                List.of(4096L, 65_536L),
                DataKind.RANDOM,
                StormParameters.Survivor.BOTH,
                0,
                0,
                LinkSettings.DEFAULT,
                3,
                seed);
    }
}
