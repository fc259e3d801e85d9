package dev.custody.mirror.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkCapacityTest {
    private static final long MIB = 1 << 20;

    /** The receipts of one second of a 1 MiB/s link arrive together, as after a pause of the sending node. */
    @Test
    void keepsWindowSmallAfterBurstOfLateReceipts() {
        LinkCapacity capacity = createCapacityAfterReceipts(80, 3_000);

        assertThat(capacity.hasRoom(2 * MIB)).isTrue();
        assertThat(capacity.hasRoom(5 * MIB / 2)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {80, 1_500})
    void growsWindowByFourTimesTheReceiptsOfOneRoundTrip(long roundTripMillis) {
        LinkCapacity capacity = createCapacityAfterReceipts(roundTripMillis, roundTripMillis);

        assertThat(capacity.hasRoom(6 * MIB - 1)).isTrue();
        assertThat(capacity.hasRoom(6 * MIB)).isFalse();
    }

    private static LinkCapacity createCapacityAfterReceipts(long roundTripMillis, long latencyMillis) {
        var capacity = new LinkCapacity(0);
        capacity.setCeiling(50 * MIB);
        capacity.recordLatency(0, roundTripMillis, roundTripMillis);
        capacity.recordDelivery(latencyMillis, MIB, MIB * latencyMillis);
        capacity.advanceTime(latencyMillis);
        return capacity;
    }
}
