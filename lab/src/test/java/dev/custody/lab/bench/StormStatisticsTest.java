package dev.custody.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.link.LinkSettings;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StormStatisticsTest {
    private static final long MEGABYTE = 1_000_000;
    private static final LinkSettings ONE_MEGABYTE_PER_SECOND = new LinkSettings(40, 8 * MEGABYTE);

    @Test
    void computesTheLinkLimitSmallestFirst() {
        var directions = List.of(List.of(7 * MEGABYTE, MEGABYTE, 3 * MEGABYTE, 0L));

        // The groups finish after 0, 1, 4 and 11 seconds.
        assertThat(LinkLimit.computeLimit(directions, ONE_MEGABYTE_PER_SECOND))
                .isEqualTo(new LinkLimit(11 * MEGABYTE, 4, 11));
    }

    @Test
    void givesEachDirectionTheFullRate() {
        var directions = List.of(List.of(4 * MEGABYTE, MEGABYTE), List.of(3 * MEGABYTE));

        assertThat(LinkLimit.computeLimit(directions, ONE_MEGABYTE_PER_SECOND))
                .isEqualTo(new LinkLimit(8 * MEGABYTE, 3, 5));
    }

    @Test
    void selectsPercentilesByNearestRank() {
        assertThat(Distribution.summarizeValues(IntStream.range(0, 600).mapToDouble(index -> 600 - index)))
                .isEqualTo(new Distribution(300.5, 300, 594, 600));
        assertThat(Distribution.summarizeValues(DoubleStream.of(2))).isEqualTo(new Distribution(2, 2, 2, 2));
    }
}
