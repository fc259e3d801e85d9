package dev.custody.runtime.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flows with unlimited demand fetch through one FIFO queue. */
final class IntakeCreditTest {
    private static final long BYTES_PER_SECOND = 10_000_000;
    private static final int PAYLOAD_BYTES = 32 << 10;
    private static final Flow RESYNC = new Flow(TrafficClass.RECOVERY, new UUID(0, 1));

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final IntakeCredit intake = new IntakeCredit();
    private final Map<Flow, Long> receivedBytes = new HashMap<>();
    private long busyUntilMicros;
    private long otherTrafficMicros;
    private long syncMicros;
    private long maxQueueMicros;

    @Test
    void fillsThePathWithAShortQueue() {
        startFlow("n1", RESYNC);
        startFlow("n2", RESYNC);

        scheduler.runFor(Duration.ofSeconds(10));

        assertThat(receivedBytes.get(RESYNC)).isCloseTo(10 * BYTES_PER_SECOND, withinPercentage(2));
        assertThat(maxQueueMicros).isLessThan(80_000);
    }

    @Test
    void keepsThePathFullBehindSlowSyncs() {
        syncMicros = 900_000;
        startFlow("n1", RESYNC);

        scheduler.runFor(Duration.ofSeconds(10));

        assertThat(receivedBytes.get(RESYNC)).isCloseTo(10 * BYTES_PER_SECOND, withinPercentage(2));
    }

    @Test
    void givesEveryFlowItsShareInEachSecond() {
        var otherResync = new Flow(TrafficClass.RECOVERY, new UUID(0, 2));
        var mirror = new Flow(TrafficClass.MIRROR, new UUID(0, 3));
        var branch = new Flow(TrafficClass.BACKGROUND, new UUID(0, 4));
        List.of(RESYNC, otherResync, mirror, branch).forEach(flow -> startFlow("n1", flow));

        for (int second = 0; second < 10; second++) {
            receivedBytes.clear();
            scheduler.runFor(Duration.ofSeconds(1));

            Map.of(RESYNC, 1, otherResync, 1, mirror, 4, branch, 1)
                    .forEach((flow, weight) -> assertThat(receivedBytes.get(flow))
                            .isCloseTo(BYTES_PER_SECOND * weight / 7, withinPercentage(10)));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {500_000, 6_000_000})
    void keepsAFifthOfTheRateBehindAQueueOfOtherTraffic(long delayMicros) {
        startFlow("n1", RESYNC);
        scheduler.runFor(Duration.ofSeconds(1));
        otherTrafficMicros = delayMicros;
        scheduler.runFor(Duration.ofSeconds(30));
        receivedBytes.clear();

        scheduler.runFor(Duration.ofSeconds(60));

        assertThat(receivedBytes.get(RESYNC)).isGreaterThan(60 * BYTES_PER_SECOND / 5);
    }

    @Test
    void keepsLargePayloadsWhileBusyLoopsDelayMostOfThem() {
        for (int index = 0; index < 1000; index++) {
            fetchThroughBusyLoop();
        }

        for (int step = 0; step < 100; step++) {
            scheduler.runFor(Duration.ofMillis(step == 0 ? 2_000 : 100));
            assertThat(intake.getMaxPayloadBytes("n1", 1)).isGreaterThan(4 * PAYLOAD_BYTES);
        }
    }

    @ParameterizedTest
    @CsvSource({"20, 131072", "100, 65536", "2000, 16384"})
    void asksForSmallPayloadsOnlyOnAPathThatHasProvenSlow(int latencyMillis, int expectedPayloadBytes) {
        IntakeCredit.Credit credit = intake.requestCredit(loop, "n1", RESYNC, PAYLOAD_BYTES, PAYLOAD_BYTES, () -> {});
        scheduler.runFor(Duration.ofMillis(latencyMillis));

        credit.recordArrival();

        assertThat(intake.getMaxPayloadBytes("n1", 1)).isCloseTo(expectedPayloadBytes, withinPercentage(2));
    }

    @Test
    void servesOneSourceWhileAnotherIsSilent() {
        for (int index = 0; index < 100; index++) {
            intake.requestCredit(loop, "n2", RESYNC, PAYLOAD_BYTES, PAYLOAD_BYTES, () -> {});
        }
        startFlow("n1", RESYNC);

        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(receivedBytes.get(RESYNC)).isCloseTo(BYTES_PER_SECOND, withinPercentage(5));
    }

    @Test
    void grantsNoMoreThanItsMemoryLimitUntilPayloadsAreStored() {
        List<IntakeCredit.Credit> credits = new ArrayList<>();
        List<Integer> grantedIndexes = new ArrayList<>();
        for (int count = 0; count < 100; count++) {
            int index = count;
            credits.add(intake.requestCredit(loop, "n1", RESYNC, 1 << 20, 1 << 20, () -> {
                grantedIndexes.add(index);
                credits.get(index).recordArrival();
            }));
        }
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(grantedIndexes).hasSize(64);

        credits.getFirst().releaseCredit();
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(grantedIndexes).hasSize(65);
    }

    /** The network takes 1 ms, and a loop adds up to 200 ms to four payloads of five. */
    private void fetchThroughBusyLoop() {
        var credit = new IntakeCredit.Credit[1];
        credit[0] = intake.requestCredit(loop, "n1", RESYNC, PAYLOAD_BYTES, PAYLOAD_BYTES, () -> {
            int loopMillis = Math.max(0, scheduler.getRandom().nextInt(-50, 200));
            scheduler.schedule(Duration.ofMillis(1 + loopMillis), () -> {
                credit[0].recordArrival();
                credit[0].releaseCredit();
                fetchThroughBusyLoop();
            });
        });
    }

    private void startFlow(String sourceName, Flow flow) {
        for (int index = 0; index < 1000; index++) {
            fetchPayloads(sourceName, flow);
        }
    }

    private void fetchPayloads(String sourceName, Flow flow) {
        var credit = new IntakeCredit.Credit[1];
        credit[0] = intake.requestCredit(loop, sourceName, flow, PAYLOAD_BYTES, PAYLOAD_BYTES, () -> {
            maxQueueMicros = Math.max(maxQueueMicros, busyUntilMicros - scheduler.getTimeMicros());
            busyUntilMicros = Math.max(busyUntilMicros, scheduler.getTimeMicros())
                    + PAYLOAD_BYTES * 1_000_000L / BYTES_PER_SECOND;
            scheduler.scheduleAt(busyUntilMicros + otherTrafficMicros, () -> {
                receivedBytes.merge(flow, (long) PAYLOAD_BYTES, Long::sum);
                credit[0].recordArrival();
                if (syncMicros == 0) {
                    credit[0].releaseCredit();
                } else {
                    scheduler.scheduleAt(scheduler.getTimeMicros() + syncMicros, credit[0]::releaseCredit);
                }
                fetchPayloads(sourceName, flow);
            });
        });
    }
}
