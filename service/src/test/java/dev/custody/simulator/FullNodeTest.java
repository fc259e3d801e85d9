package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.JobAction;
import dev.custody.model.Protection;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of a region's three nodes is full in turn, which covers the primary and the followers. */
final class FullNodeTest {
    private final PairFixture pair = new PairFixture();

    @ParameterizedTest
    @CsvSource({"north, 0", "north, 1", "north, 2", "south, 0", "south, 1", "south, 2"})
    void keepsWritingAndMirroring(String regionName, int nodeIndex) {
        Site site = regionName.equals("north") ? pair.north : pair.south;
        SimulatedNode node = site.region().listNodes().get(nodeIndex);
        node.fillVolume();

        for (int writeIndex = 0; writeIndex < 40; writeIndex++) {
            pair.scheduler.runFor(Duration.ofSeconds(2));
            pair.writeBytes(pair.north, BLOCK_BYTES);
            Status status = pair.north.awaitStatus(GROUP_NAME);
            assertThat(status.protection()).isEqualTo(Protection.PROTECTED);
            assertThat(status.ageSeconds()).isLessThan(30);
        }

        node.freeVolume();
        site.awaitFullReplication();
        pair.awaitMirrored();
        byte[] expectedImage = pair.north.readImage(GROUP_NAME, null);
        pair.runJob(pair.south, JobAction.TAKEOVER);
        assertThat(pair.south.readImage(GROUP_NAME, null)).isEqualTo(expectedImage);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void resyncsOntoTheOtherTwoNodes(int nodeIndex) {
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.writeBytes(pair.south, BLOCK_BYTES);
        pair.north.region().listNodes().get(nodeIndex).fillVolume();
        pair.scheduler.runFor(Duration.ofSeconds(1));

        pair.runJob(pair.north, JobAction.RESYNC);

        pair.awaitMirrored(pair.south, GROUP_NAME);
    }
}
