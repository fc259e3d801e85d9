package dev.custody.lab.bench.storm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.bench.Distribution;
import dev.custody.lab.link.LinkSettings;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StormStatisticsTest {
    private static final long MEGABYTE = 1_000_000;
    private static final LinkSettings ONE_MEGABYTE_PER_SECOND = new LinkSettings(40, 8 * MEGABYTE);

    @Test
    void computesTheLinkLimitSmallestFirst() {
        var directions = List.of(createDirection(7, 1, 3, 0));

        // The groups finish after 0, 1, 4 and 11 seconds.
        assertThat(LinkLimit.computeLimit(directions, ONE_MEGABYTE_PER_SECOND))
                .isEqualTo(new LinkLimit(11 * MEGABYTE, 4, 11));
    }

    @Test
    void givesEachDirectionTheFullRate() {
        var directions = List.of(createDirection(4, 1), createDirection(3));

        assertThat(LinkLimit.computeLimit(directions, ONE_MEGABYTE_PER_SECOND))
                .isEqualTo(new LinkLimit(8 * MEGABYTE, 3, 5));
    }

    @Test
    void leavesLessRateAsGroupsBecomeProtected() {
        var transfers = List.of(
                new LinkLimit.Transfer(3 * MEGABYTE, MEGABYTE), new LinkLimit.Transfer(MEGABYTE, MEGABYTE / 4.0));
        var direction = new LinkLimit.Direction(transfers, 2 * MEGABYTE, MEGABYTE / 4.0);

        // 3 MB at 0.75 MB/s, and 6 MB at 0.5 MB/s.
        assertThat(LinkLimit.computeLimit(List.of(direction), ONE_MEGABYTE_PER_SECOND))
                .isEqualTo(new LinkLimit(4 * MEGABYTE, 8, 12));
        assertThat(LinkLimit.computeLimit(List.of(direction.removeOtherTraffic()), ONE_MEGABYTE_PER_SECOND))
                .isEqualTo(new LinkLimit(4 * MEGABYTE, 2.5, 4));
    }

    @Test
    void selectsPercentilesByNearestRank() {
        assertThat(Distribution.summarizeValues(IntStream.range(0, 600).mapToDouble(index -> 600 - index)))
                .isEqualTo(new Distribution(300.5, 300, 594, 600));
        assertThat(Distribution.summarizeValues(DoubleStream.of(2))).isEqualTo(new Distribution(2, 2, 2, 2));
    }

    private static LinkLimit.Direction createDirection(long... groupMegabytes) {
        return new LinkLimit.Direction(
                Arrays.stream(groupMegabytes)
                        .mapToObj(megabytes -> new LinkLimit.Transfer(megabytes * MEGABYTE, 0))
                        .toList(),
                0,
                0);
    }
}
