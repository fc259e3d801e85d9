package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.DiskError;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SpaceShortageTest {
    private static final Duration SHORT_SHORTAGE = Duration.ofSeconds(3);

    private final PairFixture pair = new PairFixture();

    @Test
    void delaysAWriteDuringEachShortShortage() {
        for (int round = 0; round < 3; round++) {
            fillVolume();
            CompletableFuture<Void> written = pair.startWrite(pair.north, 4096);
            pair.scheduler.runFor(SHORT_SHORTAGE);
            assertThat(written).isNotDone();

            pair.findPrimary(pair.north).getVolume().setCapacityBytes(1L << 40);

            pair.awaitWrite(written);
        }
    }

    @Test
    void refusesAWriteOnceTheShortageHasLasted() {
        var disk = new ModelDisk(pair.north, PairFixture.GROUP_NAME, null, new byte[4096]);
        fillVolume();

        assertThat(disk.tryWrite()).isEqualTo(DiskError.NO_SPACE);
    }

    private void fillVolume() {
        pair.findPrimary(pair.north).getVolume().setCapacityBytes(0);
        pair.scheduler.runFor(Duration.ofMillis(100));
    }
}
