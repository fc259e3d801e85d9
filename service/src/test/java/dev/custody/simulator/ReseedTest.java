package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.JobAction;
import dev.custody.model.Protection;
import org.junit.jupiter.api.Test;

class ReseedTest {
    private final PairFixture pair = new PairFixture();

    @Test
    void senderStopsClaimingLagBeforeStandbyIsErased() {
        pair.writeBytes(pair.north, 4096);
        pair.awaitMirrored();
        pair.south.operator().submitJob(JobAction.RESEED, false, pair.south.awaitStatus(PairFixture.GROUP_NAME));
        while (pair.south.awaitStatus(PairFixture.GROUP_NAME).backups().isEmpty()) {
            assertThat(pair.south.operator().isIdle())
                    .as("the job ended without a backup")
                    .isFalse();
        }

        pair.cutLink();

        assertThat(pair.awaitStatus(pair.north, status -> status.protection() == Protection.PEER_UNREACHABLE)
                        .lagSeconds())
                .isNull();
    }
}
