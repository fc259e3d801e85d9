package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restored group has copied nothing from its backup yet. */
final class RestoredSeedingTest {
    private static final String CLONE_NAME = "restored";

    private GroupReply.Status status;

    @BeforeEach
    void restoreWithoutCopying() {
        var fixture = BackupFixture.createWithOneCopy(1, true);
        fixture.north
                .region()
                .getNetwork()
                .setDropFilter(message -> message instanceof GroupMessage.Call call
                        && call.request() instanceof GroupRequest.ReadAllocated);
        BackupFixture.completeJob(
                fixture.north, JobAction.RESTORE_AS_GROUP, new JobTarget(fixture.backupId, CLONE_NAME, false));
        status = fixture.north.awaitStatus(CLONE_NAME);
    }

    @Test
    @ExpectedToFail(
            value = "a restored group does not know the size of the data that it has yet to copy from its backup",
            withExceptions = AssertionError.class)
    void countsDataOfBackupAsLeftToSeed() {
        assertThat(status.divergedDataBytes()).isGreaterThanOrEqualTo(BackupFixture.LOSER_BYTES);
    }
}
