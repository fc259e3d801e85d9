package dev.custody.lab.bench.overload;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.lab.bench.storm.workload.DataKind;
import dev.custody.lab.link.LinkSettings;
import dev.custody.model.GroupSpec.RpoPolicy;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What {@code custody bench overload} runs.
 *
 * @param loadFactor what the heavy writers offer in total, as a multiple of the link's initial rate
 */
record OverloadParameters(
        Scenario scenario,
        int heavyCount,
        int lightCount,
        double loadFactor,
        DataKind data,
        long rpoMillis,
        long durationMillis,
        LinkSettings link) {
    private static final int LINK_DROP_DIVISOR = 3;
    private static final int MAX_GROUP_COUNT = 1000;
    private static final int MAX_LOAD_FACTOR = 100;
    private static final long MIN_MILLIS = 3_000;
    private static final long MAX_MILLIS = Duration.ofHours(24).toMillis();

    /** Of the link's initial rate, for all light writers together. */
    private static final double LIGHT_SHARE = 0.05;

    /** Heavy writers cycle through these sizes, and offer rates in the ratio 1:2:3. */
    private static final List<Integer> HEAVY_WRITE_BYTES = List.of(16 << 10, 64 << 10, 128 << 10);

    /** The other kinds need several disks in a group, or several groups. */
    private static final List<DataKind> DATA_KINDS =
            List.of(DataKind.RANDOM, DataKind.DATABASE, DataKind.POSTGRES, DataKind.SQLITE);

    enum Scenario {
        STEADY,
        /** The link drops to a third of its rate, and the nodes are not told. */
        LINK_DROP,
        /** The heavy groups split, and are resynced while their writers go on. */
        RESYNC
    }

    /** One group and its only writer. */
    record Workload(
            String groupName, RpoPolicy rpoPolicy, DataKind data, int writeBytes, double offeredBytesPerSecond) {}

    OverloadParameters {
        checkRange("--heavy", heavyCount, 1, MAX_GROUP_COUNT);
        checkRange("--light", lightCount, 1, MAX_GROUP_COUNT);
        if (!(loadFactor > 0 && loadFactor <= MAX_LOAD_FACTOR)) {
            throw new IllegalArgumentException(
                    "--load-factor=%s must be above 0 and at most %d".formatted(loadFactor, MAX_LOAD_FACTOR));
        }
        if (!DATA_KINDS.contains(data)) {
            throw new IllegalArgumentException("--data must be random, database, postgres or sqlite");
        }
        checkDuration("--rpo", rpoMillis);
        checkDuration("--duration", durationMillis);
        if (scenario == Scenario.LINK_DROP) {
            var _ = dropLinkRate(link);
        }
    }

    /** Throws if the emulator does not support the reduced rate. */
    static LinkSettings dropLinkRate(LinkSettings link) {
        return new LinkSettings(link.rttMillis(), link.rateBitsPerSecond() / LINK_DROP_DIVISOR);
    }

    Duration getRpo() {
        return Duration.ofMillis(rpoMillis);
    }

    List<Workload> listHeavyWorkloads() {
        int totalWeight = IntStream.range(0, heavyCount)
                .map(index -> 1 + selectSizeIndex(index))
                .sum();
        return IntStream.range(0, heavyCount)
                .mapToObj(index -> new Workload(
                        "heavy-" + index,
                        RpoPolicy.ENFORCE,
                        data,
                        HEAVY_WRITE_BYTES.get(selectSizeIndex(index)),
                        loadFactor * computeLinkBytesPerSecond() * (1 + selectSizeIndex(index)) / totalWeight))
                .toList();
    }

    /** Half of the light writers are controls, whose groups have {@code rpo_policy: report} and are never slowed. */
    List<Workload> listLightWorkloads(RpoPolicy policy) {
        String prefix = policy == RpoPolicy.ENFORCE ? "light-" : "control-";
        double bytesPerSecond = LIGHT_SHARE * computeLinkBytesPerSecond() / (2 * lightCount);
        return IntStream.range(0, lightCount)
                .mapToObj(index -> new Workload(prefix + index, policy, DataKind.RANDOM, BLOCK_BYTES, bytesPerSecond))
                .toList();
    }

    /** The last writer has the largest size, because small writes cannot reach a high rate one at a time. */
    private int selectSizeIndex(int writerIndex) {
        return Math.floorMod(writerIndex - heavyCount, HEAVY_WRITE_BYTES.size());
    }

    private double computeLinkBytesPerSecond() {
        return (double) link.rateBitsPerSecond() / Byte.SIZE;
    }

    private static void checkRange(String option, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    "%s=%d must be between %d and %d".formatted(option, value, minimum, maximum));
        }
    }

    private static void checkDuration(String option, long millis) {
        if (millis < MIN_MILLIS || millis > MAX_MILLIS) {
            throw new IllegalArgumentException("%s=%dms must be between 3s and 24h".formatted(option, millis));
        }
    }
}
