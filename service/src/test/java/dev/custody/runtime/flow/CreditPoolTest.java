package dev.custody.runtime.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class CreditPoolTest {
    private static final long CAPACITY_BYTES = 160 << 20;

    private final CreditPool pool = new CreditPool(new SimulatedEventLoop(new Scheduler(1)), CAPACITY_BYTES, 0);

    @Test
    void releasesACreditOnce() {
        CreditPool.Credit credit = requestCredit(CAPACITY_BYTES);

        credit.releaseCredit();
        credit.releaseCredit();

        assertThat(requestCredit(CAPACITY_BYTES).isGranted()).isTrue();
        assertThat(requestCredit(1).isGranted()).isFalse();
    }

    private CreditPool.Credit requestCredit(long byteCount) {
        return pool.requestCredit(new Flow(TrafficClass.FOREGROUND, new UUID(0, 1)), byteCount, false, () -> {});
    }
}
