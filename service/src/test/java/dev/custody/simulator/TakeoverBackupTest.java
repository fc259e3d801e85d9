package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backup that a forced takeover after a stand-down names, or recovers from. */
class TakeoverBackupTest {
    private static final String GROUP_NAME = PairFixture.GROUP_NAME;

    private final PairFixture pair = new PairFixture();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namesBackupOnlyIfItHasLaterWrites(boolean hasNorthWritten) {
        pair.writeBytes(pair.north, 4096);
        pair.awaitMirrored();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.writeBytes(pair.south, 4096);
        if (hasNorthWritten) {
            pair.writeBytes(pair.north, 4096);
        }
        pair.awaitStatus(
                pair.south,
                status -> status.peerBranch() != null
                        && Objects.equals(status.peerBranch().ageSeconds(), 0.0));
        pair.runJob(pair.south, JobAction.PAUSE_MIRROR);
        String backupId = pair.north
                .runJob(GROUP_NAME, JobAction.RESYNC, false, JobTarget.NONE)
                .backupId();
        pair.cutLink();

        CommandResult result = pair.north.runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE);

        assertThat(result.backupId()).isEqualTo(hasNorthWritten ? backupId : null);
        assertThat(result.message().contains("replaces the disks, including all that south wrote"))
                .as(result.message())
                .isEqualTo(hasNorthWritten);
    }

    @Test
    void recoversFromOwnBackupAlthoughCopyHasSameRequestIdAndEpoch() {
        pair.writeBytes(pair.north, 4096);
        pair.awaitMirrored();
        reseedRegion(pair.south);
        pair.awaitStatus(pair.north, status -> status.backupCount() == 1);
        pair.writeBytes(pair.north, 4096);
        pair.awaitMirrored();
        byte[] expectedImage = pair.north.readImage(GROUP_NAME, null);
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        String backupId = reseedRegion(pair.north);
        assertThat(pair.north.awaitDetail(GROUP_NAME).backups())
                .extracting(Backup::epoch)
                .containsExactly(1L, 1L);
        pair.cutLink();

        CommandResult result = pair.north.runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE);

        assertThat(result.message()).contains("recovered from backup " + backupId);
        assertThat(pair.north.readImage(GROUP_NAME, null)).isEqualTo(expectedImage);
    }

    private static String reseedRegion(Site site) {
        GroupReply.Status status = site.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                "reseed", 1, status.term(), status.epoch(), status.requestRecordCount(), "ann", false);
        return site.awaitReply(GROUP_NAME, new GroupRequest.StandDown(attempt, null, true))
                .result()
                .backupId();
    }
}
