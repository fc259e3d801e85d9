package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage.CustodyQuery;
import dev.custody.model.JobAction;
import dev.custody.model.Protection;
import dev.custody.model.RegionPair;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReseedTest {
    private final PairFixture pair = new PairFixture();

    @Test
    void senderStopsClaimingLagBeforeStandbyIsErased() {
        pair.writeBytes(pair.north, 4096);
        pair.awaitMirrored();
        pair.south.operator().submitJob(JobAction.RESEED, false, pair.south.awaitStatus(PairFixture.GROUP_NAME));
        while (pair.south.awaitDetail(PairFixture.GROUP_NAME).backups().isEmpty()) {
            assertThat(pair.south.operator().isIdle())
                    .as("the job ended without a backup")
                    .isFalse();
        }

        pair.cutLink();

        assertThat(pair.awaitStatus(pair.north, status -> status.protection() == Protection.PEER_UNREACHABLE)
                        .lagSeconds())
                .isNull();
    }

    @Test
    void standbySealsAfterLostSenderIsReplacedByEmptyRegion() {
        pair.writeBytes(pair.north, 4096);
        pair.awaitMirrored();
        pair.link.setDropFilter(message ->
                message instanceof CustodyQuery query && query.report().record().atFork());
        pair.south.operator().submitJob(JobAction.RESEED, false, pair.south.awaitStatus(PairFixture.GROUP_NAME));
        pair.awaitStatus(pair.south, status -> status.protection() == Protection.RESYNCING);
        pair.north.region().listNodes().forEach(SimulatedNode::crash);
        pair.link.setDropFilter(_ -> false);
        assertThat(pair.south.awaitDetail(PairFixture.GROUP_NAME).backups()).isEmpty();

        Site.create(pair.scheduler, new RegionPair("north", "south", true), pair.link, List.of(), _ -> {});

        pair.south.awaitJobs();
        assertThat(pair.south.awaitDetail(PairFixture.GROUP_NAME).backups()).hasSize(1);
    }
}
