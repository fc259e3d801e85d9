package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.mirror.MirrorMessage;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.JobAction;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores all the nodes of a region from old media. */
class RestoredRegionTest {
    private final PairFixture pair = new PairFixture();

    /** The block count decides whether the restored standby's log ends before, at or after its former index. */
    @ParameterizedTest
    @CsvSource({"true, 1", "false, 1", "false, 3", "false, 5", "false, 7", "false, 20"})
    void reseedsStandbyWithoutCommonSnapshot(boolean restoresSender, int blockCount) {
        Site restored = restoresSender ? pair.north : pair.south;
        saveDisks(restored);
        pair.writeBytes(pair.north, blockCount * BLOCK_BYTES);
        pair.awaitMirrored();

        pair.restartRegion(restored, SimulatedNode::rollBackDisk);

        Status status = pair.awaitStatus(pair.north, each -> each.protection() == Protection.NO_COMMON_SNAPSHOT);
        assertThat(status.lagSeconds()).isNull();
        pair.runJob(pair.south, JobAction.RESEED);
        pair.awaitMirrored();
        assertThat(pair.south.awaitDetail(GROUP_NAME).backups()).hasSize(1);
    }

    /** With many writes, the restored region's log passes its former index before the peer hears from it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void reportsNoForkWhenTheFormerSenderReturnsFromOldMedia(int restoredWriteCount) {
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.awaitMirrored();
        saveDisks(pair.north);
        pair.runJob(pair.north, JobAction.FAILOVER);
        pair.awaitMirrored(pair.south, GROUP_NAME);
        pair.writeBytes(pair.south, 8 * BLOCK_BYTES);
        pair.awaitMirrored(pair.south, GROUP_NAME);

        pair.cutLink();
        pair.restartRegion(pair.north, SimulatedNode::rollBackDisk);
        if (restoredWriteCount > 0) {
            pair.north.clearAttachments(GROUP_NAME);
        }
        for (int remaining = restoredWriteCount; remaining > 0; remaining--) {
            pair.writeBytes(pair.north, BLOCK_BYTES);
        }
        pair.link.healPartitions();
        pair.awaitStatus(pair.south, each -> each.protection() == Protection.SPLIT);
        pair.scheduler.runFor(Duration.ofSeconds(1));

        Status status = pair.south.awaitStatus(GROUP_NAME);
        assertThat(status.forkSnapshot()).isNull();
        assertThat(status.divergedBytes()).isGreaterThanOrEqualTo(8 * BLOCK_BYTES);
        assertThat(status.peerBranch().ageSeconds()).isNull();
    }

    /** The failover's own query is the first contact since the restore, and so is what reveals it. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesFailoverWithoutCommonSnapshot(boolean restoresSender) {
        Site restored = restoresSender ? pair.north : pair.south;
        saveDisks(restored);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.awaitMirrored();
        pair.link.setDropFilter(message -> message instanceof MirrorMessage);
        pair.restartRegion(restored, SimulatedNode::rollBackDisk);

        pair.north.operator().submitJob(JobAction.FAILOVER, false, pair.north.awaitStatus(GROUP_NAME));
        pair.scheduler.runFor(Duration.ofSeconds(1));
        pair.link.setDropFilter(_ -> false);
        pair.north.awaitJobs();

        assertThat(RegionRecord.getResult(pair.north.operator().listJobs().getLast())
                        .reason())
                .isEqualTo(RefusalReason.NOT_PROTECTED);
    }

    @Test
    void reportsNoCommonSnapshotWhenTheSurvivorOfAResyncReturnsFromOldMedia() {
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.awaitMirrored();
        saveDisks(pair.north);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.awaitMirrored();
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.awaitStatus(pair.north, Status::splitBrainRisk);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.runJob(pair.south, JobAction.RESYNC);

        pair.restartRegion(pair.north, SimulatedNode::rollBackDisk);
        pair.link.setDropFilter(_ -> false);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(pair.north.awaitStatus(GROUP_NAME).protection()).isEqualTo(Protection.NO_COMMON_SNAPSHOT);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.runJob(pair.south, JobAction.RESEED);
        pair.awaitMirrored();
    }

    @Test
    void replacesStagedDeltaThatSenderHasForgotten() {
        saveDisks(pair.north);
        pair.link.setDropFilter(message -> message instanceof DeltaChunk);
        for (int remaining = 20; remaining > 0; remaining--) {
            pair.writeBytes(pair.north, 8 * BLOCK_BYTES);
        }
        pair.scheduler.runFor(Duration.ofSeconds(10));
        // The new primary overtakes the first snapshot with one from further on in the log.
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.restartRegion(pair.north, _ -> {});
        pair.link.setDropFilter(message -> message instanceof DeltaChunk chunk && chunk.completed() != null);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        pair.restartRegion(pair.north, SimulatedNode::rollBackDisk);
        pair.awaitStatus(pair.north, status -> status.clientEntries().stale() != null);
        pair.north.clearAttachments(PairFixture.GROUP_NAME);
        pair.link.setDropFilter(_ -> false);
        pair.writeBytes(pair.north, BLOCK_BYTES);

        pair.awaitMirrored();
    }

    private void saveDisks(Site site) {
        pair.scheduler.runFor(Duration.ofSeconds(1));
        site.region().listNodes().forEach(SimulatedNode::saveDisk);
    }
}
