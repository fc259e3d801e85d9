package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.Backup;
import dev.custody.model.JobAction;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts from a split in which the chunks of south's first branch delta will arrive in north a second time. */
class DelayedBranchChunkTest {
    private static final Duration DUPLICATE_DELAY = Duration.ofMinutes(2);

    private final PairFixture pair = new PairFixture();

    @BeforeEach
    void mirrorFirstSnapshot() {
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.link.setLateDuplicates(message -> message instanceof DeltaChunk, DUPLICATE_DELAY);
        mirrorWriteToBranch();
        pair.link.setLateDuplicates(_ -> false, Duration.ZERO);
    }

    @Test
    void standbyRefusesSnapshotThatSenderHasDropped() {
        mirrorWriteToBranch();
        pair.link.setDropFilter(message -> message instanceof DeltaChunk);
        pair.north.region().listNodes().forEach(SimulatedNode::fillVolume);
        pair.awaitStatus(pair.north, status -> status.peerBranch().heldBytes() == 0);
        pair.north.region().listNodes().forEach(SimulatedNode::freeVolume);
        pair.scheduler.runFor(Duration.ofSeconds(5));
        pair.runJob(pair.north, JobAction.RESYNC);

        pair.scheduler.runFor(DUPLICATE_DELAY);
        pair.link.setDropFilter(_ -> false);

        pair.awaitMirrored(pair.south, GROUP_NAME);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        assertThat(pair.north.readImage(GROUP_NAME, null)).isEqualTo(pair.south.readImage(GROUP_NAME, null));
    }

    @Test
    void laterBranchRefusesSealedHistory() {
        pair.link.setDropFilter(
                message -> message instanceof DeltaChunk chunk && !chunk.delta().isBackupCopy());
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.runJob(pair.south, JobAction.RESYNC);
        pair.awaitStatus(pair.north, status -> status.backupCount() == 1);
        pair.runJob(pair.south, JobAction.TAKEOVER);

        pair.scheduler.runFor(DUPLICATE_DELAY.multipliedBy(2));

        assertThat(pair.north.awaitDetail(GROUP_NAME).backups())
                .map(Backup::cause)
                .containsExactly(Backup.Cause.STAND_DOWN);
    }

    private void mirrorWriteToBranch() {
        pair.writeBytes(pair.south, BLOCK_BYTES);
        pair.awaitStatus(
                pair.south,
                status -> status.peerBranch() != null
                        && Objects.equals(status.peerBranch().ageSeconds(), 0.0));
    }
}
