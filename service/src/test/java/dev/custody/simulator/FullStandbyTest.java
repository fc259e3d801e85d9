package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The standby has half of the disk, and no space for the other half, of which it may have staged a part. */
final class FullStandbyTest {
    private static final int HALF_BYTES = 1 << 20;

    private final PairFixture pair = new PairFixture(1, 2 * HALF_BYTES);

    @BeforeEach
    void mirrorFirstHalf() {
        pair.writeBytes(pair.north, HALF_BYTES);
        pair.awaitMirrored();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeFreesBothRegions(boolean isPartlyStaged) {
        fillStandby(isPartlyStaged);

        CommandResult result = pair.north.runJob(GROUP_NAME, JobAction.DELETE_GROUP, false, JobTarget.PURGE);

        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
        checkSpaceIsFreed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trimFreesBothRegions(boolean isPartlyStaged) {
        fillStandby(isPartlyStaged);

        pair.awaitWrite(pair.startWrite(pair.north, 0, 2 * HALF_BYTES, null));

        checkSpaceIsFreed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trimFreesBothRegionsBesideSmallWrite(boolean isPartlyStaged) {
        fillStandby(isPartlyStaged);

        // In the other order, a snapshot between the two would carry the trim alone.
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.awaitWrite(pair.startWrite(pair.north, BLOCK_BYTES, 2 * HALF_BYTES - BLOCK_BYTES, null));

        checkSpaceIsFreed();
    }

    @Test
    void trimOfUnwrittenRangeDoesNotAdmitDataToTheReserve() {
        fillStandby(false);
        List<Long> allocatedBytes = listStandbyAllocatedBytes();

        pair.awaitWrite(
                pair.startWrite(pair.north, HALF_BYTES + 16 * BLOCK_BYTES, HALF_BYTES - 16 * BLOCK_BYTES, null));

        pair.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(listStandbyAllocatedBytes()).isEqualTo(allocatedBytes);
    }

    private List<Long> listStandbyAllocatedBytes() {
        return pair.south.region().listNodes().stream()
                .map(node -> node.getVolume().getAllocatedBytes())
                .toList();
    }

    private void fillStandby(boolean isPartlyStaged) {
        Runnable fillVolumes = () -> pair.south
                .region()
                .listNodes()
                .forEach(node -> node.getVolume().setMaxFreeBytes(StorageOptions.SMALL.reservedBytes()));
        pair.link.setDropFilter(message -> {
            if (message instanceof DeltaChunk chunk && chunk.startAddress() > 3 * HALF_BYTES / 2 / BLOCK_BYTES) {
                fillVolumes.run();
                pair.link.setDropFilter(_ -> false);
            }
            return false;
        });
        if (!isPartlyStaged) {
            fillVolumes.run();
        }
        byte[] data = new byte[HALF_BYTES];
        pair.scheduler.getRandom().nextBytes(data);
        pair.awaitWrite(pair.startWrite(pair.north, HALF_BYTES, data));
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.STANDBY_FULL);
        pair.scheduler.runFor(Duration.ofSeconds(10));
    }

    private void checkSpaceIsFreed() {
        pair.scheduler.runFor(Duration.ofMinutes(1));
        for (Site site : List.of(pair.north, pair.south)) {
            for (SimulatedNode node : site.region().listNodes()) {
                assertThat(node.getVolume().getAllocatedBytes())
                        .as("allocated bytes of %s", node.getName())
                        .isLessThan(HALF_BYTES / 4);
            }
        }
    }
}
