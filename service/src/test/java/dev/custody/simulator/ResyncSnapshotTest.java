package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.JobAction;
import dev.custody.model.Protection;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** At a heal, the former active side still has the peer on record as its standby, and may take a snapshot for it. */
class ResyncSnapshotTest {
    @Test
    void sendsTheWritesBetweenHealAndResyncInTheFirstDelta() {
        PairFixture pair = new PairFixture(1, 1 << 20);
        pair.awaitMirrored();
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        // A tick must fall between the peer's first report and the commit of that report.
        setDiskDelay(pair.north, Duration.ofMillis(150));
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.SPLIT);
        setDiskDelay(pair.north, Duration.ofMillis(2));
        pair.scheduler.runFor(Duration.ofSeconds(1));
        pair.writeBytes(pair.north, 2 * BLOCK_BYTES);

        pair.runJob(pair.south, JobAction.RESYNC);

        Status firstProtected = pair.awaitStatus(pair.north, status -> status.protection() == Protection.PROTECTED);
        assertThat(firstProtected.lagSeconds()).isZero();
    }

    @Test
    void makesTheSendersBackgroundWorkYieldOnlyToAnUnprotectedGroup() {
        PairFixture pair = new PairFixture(1, 1 << 20);
        pair.awaitMirrored();
        pair.writeBytes(pair.north, 16 * BLOCK_BYTES);
        pair.awaitMirrored();
        assertThat(hasBulkTransfer(pair.north)).isFalse();
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.writeBytes(pair.north, 16 * BLOCK_BYTES);
        pair.link.healPartitions();
        pair.awaitStatus(pair.south, status -> status.protection() == Protection.SPLIT);

        pair.south.operator().submitJob(JobAction.RESYNC, false, pair.south.awaitStatus(PairFixture.GROUP_NAME));

        pair.scheduler.runUntil(
                "the sender's bulk transfer", () -> hasBulkTransfer(pair.north), Duration.ofSeconds(10));
        pair.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(hasBulkTransfer(pair.north)).isFalse();
    }

    private static boolean hasBulkTransfer(Site site) {
        return site.region().listNodes().stream()
                .anyMatch(node -> node.getProcess().store().hasBulkTransfer());
    }

    private static void setDiskDelay(Site site, Duration delay) {
        site.region().listNodes().forEach(node -> node.getProcess().loop().setMaxBackgroundDelay(delay));
    }
}
