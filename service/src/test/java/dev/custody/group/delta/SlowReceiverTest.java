package dev.custody.group.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.delta.StormModel.Queueing;
import dev.custody.mirror.link.Precedence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;

/** Protected groups on a 1 Gb/s link. Three of them send to one standby node, and the measured one sends to the others. */
final class SlowReceiverTest {
    private static final long LINK_BYTES_PER_SECOND = 125_000_000;
    private static final long DELTA_BYTES = 5 << 20;
    private static final Precedence PROTECTED = Precedence.createProtected(50_000);

    /** At the default RPO, a group's writers can be paced once a transfer has lasted this long. */
    private static final double CONGESTION_SECONDS = 2;

    @Test
    void deliversDeltasQuicklyWhileNoNodeIsSlow() {
        assertThat(measureDeltaSeconds(LINK_BYTES_PER_SECOND))
                .allSatisfy(seconds -> assertThat(seconds).isBetween(0.0, CONGESTION_SECONDS));
    }

    @Test
    void deliversOtherNodesDeltasQuicklyWhileOneNodeIsSlow() {
        assertThat(measureDeltaSeconds(250_000))
                .allSatisfy(seconds -> assertThat(seconds).isBetween(0.0, CONGESTION_SECONDS));
    }

    @Test
    void deliversOtherNodesDeltasQuicklyWhileOneNodeIsModeratelySlow() {
        assertThat(measureDeltaSeconds(1_000_000))
                .allSatisfy(seconds -> assertThat(seconds).isBetween(0.0, CONGESTION_SECONDS));
    }

    private static List<Double> measureDeltaSeconds(long firstReceiverBytesPerSecond) {
        var model = new StormModel(4, LINK_BYTES_PER_SECOND, Queueing.FAIR, () -> LINK_BYTES_PER_SECOND);
        model.setReceiverRate(0, firstReceiverBytesPerSecond);
        List<DoubleSupplier> durations = new ArrayList<>();
        for (int round = 0; round < 12; round++) {
            for (int senderIndex = 0; senderIndex < 3; senderIndex++) {
                model.startFlow(DELTA_BYTES, senderIndex, List.of(0, 1, 2), PROTECTED);
            }
            durations.add(model.startFlow(DELTA_BYTES, 3, List.of(1, 2, 3), PROTECTED));
            model.runFor(Duration.ofSeconds(5));
        }
        model.runUntilDelivered();
        return durations.stream().map(DoubleSupplier::getAsDouble).toList();
    }
}
