package dev.custody.mirror.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.custody.mirror.link.ModelRegion.ModelFlow;
import dev.custody.model.Shards;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. */
class LinkSchedulingTest {
    private static final long MB = 1_000_000;
    private static final long RATE = 50 * MB;
    private static final long ENDLESS_BYTES = 1_000_000 * MB;
    private static final Precedence RESYNC = Precedence.createUnprotected(5, true);
    private static final Precedence PROTECTED = Precedence.createProtected(60_000);

    @ParameterizedTest
    @CsvSource(textBlock = """
        # nodeCount, ceiling in MB/s, link in MB/s, storm in MB
        3,    50,   50,  2000
        3,  1250,   50,  2000
        3,  1250, 1250, 20000
        64, 1250, 1250, 10000
        """)
    void sendsStormSmallestFirstAtRateOfLink(
            int nodeCount, long ceilingMegabytes, long linkMegabytes, long stormMegabytes) {
        var region = new ModelRegion(nodeCount, ceilingMegabytes * MB, linkMegabytes * MB);
        var random = new Random(1);
        List<ModelFlow> flows = new ArrayList<>();
        for (int groupIndex = 0; groupIndex < 600; groupIndex++) {
            long byteCount = (long) (Math.exp(2 * random.nextGaussian() - 2) * stormMegabytes * MB / 600);
            flows.add(region.startFlow(random.nextInt(nodeCount * Shards.COUNT), byteCount, RESYNC));
        }

        region.runUntilDelivered(flows);

        double lastLimitSeconds = 0;
        double meanLimitSeconds = 0;
        for (long byteCount :
                flows.stream().map(flow -> flow.totalBytes).sorted().toList()) {
            lastLimitSeconds += (double) byteCount / (linkMegabytes * MB);
            meanLimitSeconds += lastLimitSeconds / flows.size();
        }
        var seconds = flows.stream().mapToDouble(flow -> flow.completionSeconds).summaryStatistics();
        assertThat(seconds.getMax()).isBetween(lastLimitSeconds, 1.01 * lastLimitSeconds + 0.8);
        assertThat(seconds.getAverage()).isBetween(meanLimitSeconds, 1.1 * meanLimitSeconds + 0.8);
        assertThat(region.countMessages() / seconds.getMax())
                .as("messages per second")
                .isLessThan(10_000);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
        # source in MB/s, whether small chunks bypass the queue, expected
        100, false, true
        100, true,  true
        1,   false, false
        """)
    void reportsSaturationOfSlowLink(long sourceMegabytes, boolean hasBypass, boolean expected) {
        var region = new ModelRegion(3, 1250 * MB, 4 * MB);
        ModelFlow flow = region.startFlow(0, ENDLESS_BYTES, RESYNC);
        flow.sourceBytesPerSecond = sourceMegabytes * MB;
        List<Boolean> samples = new ArrayList<>();

        for (int sampleIndex = 0; sampleIndex < 200; sampleIndex++) {
            if (hasBypass) {
                flow.recordSmallDelivery();
            }
            region.scheduler.runFor(Duration.ofMillis(100));
            samples.add(flow.getLinkStatus().saturated());
        }

        assertThat(samples.subList(20, samples.size())).containsOnly(expected);
    }

    @ParameterizedTest
    @ValueSource(longs = {125_000, 500_000})
    void keepsTheQueueOfAVerySlowLinkBelowTheHeartbeatTimeout(long slowBytesPerSecond) {
        var region = new ModelRegion(3, RATE, 4 * MB);
        ModelFlow flow = region.startFlow(0, ENDLESS_BYTES, RESYNC);
        region.scheduler.runFor(Duration.ofSeconds(5));
        region.setLinkRate(slowBytesPerSecond);
        region.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(flow.getLinkStatus().peakInFlightBytes()).isGreaterThan(MB);
        region.scheduler.runFor(Duration.ofSeconds(39));

        for (int sampleIndex = 0; sampleIndex < 300; sampleIndex++) {
            region.scheduler.runFor(Duration.ofMillis(100));
            assertThat(region.getQueueSeconds()).isLessThan(1.5);
        }
        assertThat(region.measureRates(20, flow).getFirst()).isGreaterThan(slowBytesPerSecond * 8 / 10);

        region.setLinkRate(RATE);
        region.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(region.measureRates(5, flow).getFirst()).isCloseTo(RATE, withinPercentage(5));
    }

    @Test
    void startsLargestFlowEarlyIfItCannotFillLink() {
        var region = new ModelRegion(3, 10 * RATE, 10 * RATE);
        ModelFlow largest = region.startFlow(11, 2000 * MB, RESYNC);
        largest.sourceBytesPerSecond = 200 * MB;
        List<ModelFlow> flows = new ArrayList<>(List.of(largest));
        for (int flowIndex = 0; flowIndex < 80; flowIndex++) {
            flows.add(region.startFlow(flowIndex % 11, 100 * MB, RESYNC));
        }

        region.runUntilDelivered(flows);

        // The link needs 20 s. Started last, the largest flow would end after 26 s.
        assertThat(flows).allSatisfy(flow -> assertThat(flow.completionSeconds).isLessThan(21));
    }

    @Test
    void startsLargestFlowEarlyIfNoFlowCanFillLink() {
        var region = new ModelRegion(3, 10 * RATE, 10 * RATE);
        ModelFlow largest = region.startFlow(11, 2000 * MB, RESYNC);
        List<ModelFlow> flows = new ArrayList<>(List.of(largest));
        for (int flowIndex = 0; flowIndex < 80; flowIndex++) {
            flows.add(region.startFlow(flowIndex % 11, 100 * MB, RESYNC));
        }
        flows.forEach(flow -> flow.sourceBytesPerSecond = 200 * MB);

        region.runUntilDelivered(flows);

        // The link needs 20 s. Started last, the largest flow would end after 26 s.
        assertThat(flows).allSatisfy(flow -> assertThat(flow.completionSeconds).isLessThan(21));
    }

    @Test
    void holdsCeilingOnFasterLink() {
        var region = new ModelRegion(3, RATE, 100 * RATE);
        ModelFlow first = region.startFlow(0, ENDLESS_BYTES, PROTECTED);
        ModelFlow second = region.startFlow(7, ENDLESS_BYTES, PROTECTED);

        List<Long> rates = region.measureRates(10, first, second);

        assertThat(rates.get(0) + rates.get(1)).isBetween(RATE * 95 / 100, RATE);
    }

    @Test
    void followsLinkDownAndUpWithShortQueue() {
        var region = new ModelRegion(3, 10 * RATE, RATE);
        ModelFlow flow = region.startFlow(5, ENDLESS_BYTES, RESYNC);
        for (long linkRate : List.of(RATE, RATE / 3, 5 * RATE)) {
            region.setLinkRate(linkRate);
            region.scheduler.runFor(Duration.ofSeconds(3));

            assertThat(region.measureRates(5, flow).getFirst()).isCloseTo(linkRate, withinPercentage(2));
            assertThat(region.getQueueSeconds()).isLessThan(0.55);
        }
    }

    @Test
    void ordersByPriorityThenOriginThenSize() {
        var region = new ModelRegion(3, RATE, RATE);
        List<ModelFlow> flows = List.of(
                region.startFlow(9, 200 * MB, Precedence.createUnprotected(1, true)),
                region.startFlow(4, 150 * MB, Precedence.createUnprotected(5, false)),
                region.startFlow(2, 50 * MB, RESYNC),
                region.startFlow(4, 100 * MB, RESYNC),
                region.startFlow(0, 20 * MB, Precedence.BACKGROUND));

        region.runUntilDelivered(flows);

        assertThat(flows.stream().map(flow -> flow.completionSeconds).toList()).isSorted();
    }

    @Test
    void fillsIdleLinkWithBackgroundFlowsByPriorityThenSize() {
        var region = new ModelRegion(3, RATE, RATE);
        List<ModelFlow> flows = List.of(
                region.startFlow(9, 300 * MB, Precedence.createBackground(1)),
                region.startFlow(4, 100 * MB, Precedence.createBackground(5)),
                region.startFlow(2, 200 * MB, Precedence.createBackground(5)),
                region.startFlow(4, 400 * MB, Precedence.createBackground(5)));

        region.runUntilDelivered(flows);

        double limitSeconds = 0;
        for (ModelFlow flow : flows) {
            limitSeconds += (double) flow.totalBytes / RATE;
            assertThat(flow.completionSeconds).isBetween(limitSeconds, 1.03 * limitSeconds + 0.5);
        }
    }

    @Test
    void givesUnprotectedGroupsOneFifthAndStarvesNone() {
        var region = new ModelRegion(3, RATE, RATE);
        ModelFlow protectedFlow = region.startFlow(1, ENDLESS_BYTES, PROTECTED);
        ModelFlow first = region.startFlow(1, ENDLESS_BYTES, Precedence.createUnprotected(1, true));
        ModelFlow last = region.startFlow(6, ENDLESS_BYTES, Precedence.createUnprotected(9, true));
        ModelFlow background = region.startFlow(8, ENDLESS_BYTES, Precedence.BACKGROUND);

        List<Long> rates = region.measureRates(60, protectedFlow, first, last, background);

        assertThat(rates.get(0)).isCloseTo(RATE * 4 / 5, withinPercentage(2));
        assertThat(rates.get(1) + rates.get(2)).isCloseTo(RATE / 5, withinPercentage(2));
        assertThat(rates.get(2)).isBetween(RATE / 300, RATE / 100);
        assertThat(rates.get(3)).isBetween(1L, RATE / 300);
    }

    @Test
    void followsPriorityThatChangesWhileFlowsRun() {
        var region = new ModelRegion(3, RATE, RATE);
        ModelFlow smaller = region.startFlow(1, ENDLESS_BYTES / 2, RESYNC);
        ModelFlow larger = region.startFlow(6, ENDLESS_BYTES, RESYNC);
        assertThat(region.measureRates(5, smaller).getFirst()).isGreaterThan(RATE * 85 / 100);

        larger.precedence = Precedence.createUnprotected(1, true);

        assertThat(region.measureRates(5, larger).getFirst()).isGreaterThan(RATE * 85 / 100);
    }

    @Test
    void sharesAmongProtectedGroupsByUrgencyWhereverTheyRun() {
        var region = new ModelRegion(3, RATE, RATE);
        ModelFlow first = region.startFlow(1, ENDLESS_BYTES, PROTECTED);
        ModelFlow second = region.startFlow(1, ENDLESS_BYTES, PROTECTED);
        ModelFlow third = region.startFlow(6, ENDLESS_BYTES, PROTECTED);
        ModelFlow late = region.startFlow(9, ENDLESS_BYTES, Precedence.createProtected(-5_000));

        List<Long> rates = region.measureRates(20, first, second, third, late);
        ModelFlow light = region.startFlow(9, 200_000, PROTECTED);
        region.scheduler.runFor(Duration.ofMillis(400));

        assertThat(rates.subList(0, 3)).allSatisfy(rate -> assertThat(rate).isCloseTo(RATE / 7, withinPercentage(5)));
        assertThat(rates.get(3)).isCloseTo(RATE * 4 / 7, withinPercentage(5));
        assertThat(light.isDelivered()).isTrue();
    }

    @Test
    void passesWhatSlowShardCannotUseToNextInOrder() {
        var region = new ModelRegion(3, RATE, RATE);
        ModelFlow slow = region.startFlow(1, ENDLESS_BYTES / 2, RESYNC);
        slow.sourceBytesPerSecond = RATE / 5;
        ModelFlow next = region.startFlow(6, ENDLESS_BYTES, RESYNC);
        region.scheduler.runFor(Duration.ofSeconds(2));

        List<Long> rates = region.measureRates(10, slow, next);

        assertThat(rates.get(0)).isCloseTo(RATE / 5, withinPercentage(3));
        assertThat(rates.get(1)).isCloseTo(RATE * 4 / 5, withinPercentage(3));
    }

    @Test
    void losesLessThanTwoSecondsWhenCoordinatorDies() {
        var region = new ModelRegion(3, RATE, 2 * RATE);
        ModelFlow flow = region.startFlow(9, 20 * RATE, RESYNC);
        region.scheduler.runFor(Duration.ofSeconds(5));

        region.killNode(0);
        region.runUntilDelivered(List.of(flow));

        assertThat(flow.completionSeconds).isBetween(20.0, 22.0);
    }

    @Test
    void limitsIsolatedNodeToItsProportion() {
        var region = new ModelRegion(3, RATE, 2 * RATE);
        ModelFlow flow = region.startFlow(9, ENDLESS_BYTES, RESYNC);
        List<String> majority = List.of(ModelRegion.formatNodeName(0), ModelRegion.formatNodeName(1));
        region.fabrics.forEach(fabric -> fabric.partitionNodes(majority, List.of(ModelRegion.formatNodeName(2))));
        region.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(region.measureRates(10, flow).getFirst()).isCloseTo(RATE / 3, withinPercentage(3));
    }

    @Test
    void keepsRateWhenOneNodeCannotReachTheCoordinator() {
        var region = new ModelRegion(3, RATE, 4 * RATE);
        ModelFlow first = region.startFlow(1, ENDLESS_BYTES, RESYNC);
        ModelFlow second = region.startFlow(5, ENDLESS_BYTES, RESYNC);
        region.fabrics.forEach(
                fabric -> fabric.blockRoute(ModelRegion.formatNodeName(1), ModelRegion.formatNodeName(0)));
        region.scheduler.runFor(Duration.ofSeconds(10));

        List<Long> rates = region.measureRates(20, first, second);

        assertThat(rates.getFirst() + rates.getLast()).isCloseTo(RATE, withinPercentage(3));
    }

    @Test
    void keepsRateUnderLostDuplicatedAndReorderedMessages() {
        var region = new ModelRegion(3, RATE, 2 * RATE);
        region.fabrics.forEach(fabric -> fabric.setFaultProbabilities(0.05, 0.05, 0.02));
        ModelFlow first = region.startFlow(5, ENDLESS_BYTES, PROTECTED);
        ModelFlow second = region.startFlow(9, ENDLESS_BYTES, PROTECTED);

        List<Long> rates = region.measureRates(20, first, second);

        assertThat(rates.get(0) + rates.get(1)).isBetween(RATE * 9 / 10, RATE);
    }

    @Test
    void sendsNoMessageWithoutFlows() {
        var region = new ModelRegion(3, RATE, RATE);
        region.runUntilDelivered(List.of(region.startFlow(5, MB, RESYNC)));
        region.scheduler.runFor(Duration.ofSeconds(1));
        long messageCount = region.countMessages();

        region.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(region.countMessages()).isEqualTo(messageCount);
    }
}
