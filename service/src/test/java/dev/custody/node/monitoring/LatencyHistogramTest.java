package dev.custody.node.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import io.prometheus.metrics.model.snapshots.Labels;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatencyHistogramTest {
    @ParameterizedTest
    @CsvSource({
        "0, 0.000125",
        "125000, 0.000125",
        "125001, 0.00025",
        "1000000, 0.001",
        "16384000000, 16.384",
        "16384000001, Infinity",
        "9000000000000, Infinity"
    })
    void countsDurationInTheLowestBucketThatHoldsIt(long nanos, double expectedBound) {
        var histogram = new LatencyHistogram();

        histogram.recordDuration(nanos);

        assertThat(histogram.takeSnapshot(Labels.EMPTY, nanos).getClassicBuckets().stream()
                        .filter(bucket -> bucket.getCount() == 1)
                        .map(ClassicHistogramBucket::getUpperBound))
                .containsExactly(expectedBound);
    }
}
