package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Detail;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a group keeps and reports stays bounded, however long its history is. */
class RetentionTest {
    private static final int REQUEST_TABLE_ENTRY_COUNT = 256;

    private final PairFixture pair = new PairFixture();

    @Test
    void abortedAttemptCannotActAfterItsEntryIsDropped() {
        Status submitted = pair.north.awaitStatus(GROUP_NAME);
        var delayedRelease = new GroupRequest.Release(new GroupRequest.Attempt(
                "old", 1, submitted.term(), submitted.epoch(), submitted.requestRecordCount(), "operator", false));
        abortAttempt("old", submitted.requestRecordCount());

        for (int index = 1; index < REQUEST_TABLE_ENTRY_COUNT; index++) {
            abortAttempt("later-" + index, submitted.requestRecordCount() + index);
        }
        assertThat(pair.north.awaitReply(GROUP_NAME, delayedRelease).result().outcome())
                .isEqualTo(Outcome.INTERRUPTED);
        abortAttempt("last", submitted.requestRecordCount() + REQUEST_TABLE_ENTRY_COUNT);

        assertThat(pair.north.awaitReply(GROUP_NAME, delayedRelease).result().outcome())
                .isEqualTo(Outcome.FAILED);
        assertThat(abortAttempt("old", submitted.requestRecordCount()).outcome())
                .isEqualTo(Outcome.FAILED);
        assertThat(pair.north.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.ACTIVE);
        pair.runJob(pair.north, JobAction.RELEASE);
        assertThat(pair.north.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.RELEASED);
    }

    @Test
    void listsBackupsOfLargeSpecInPages() {
        int backupCount = 5;
        GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();
        var largeSpec = new GroupSpec(
                spec.name(),
                spec.priority(),
                spec.rpoMillis(),
                spec.rpoPolicy(),
                Map.of("text", "x".repeat(1_500_000)),
                spec.servers());
        pair.north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(largeSpec, false));
        for (int index = 0; index < backupCount; index++) {
            pair.awaitMirrored();
            pair.runJob(pair.south, JobAction.RESEED);
        }

        Detail firstPage = pair.south.awaitDetail(GROUP_NAME);
        Detail lastPage = pair.south.awaitReply(
                GROUP_NAME,
                new GroupRequest.GetDetail(firstPage.backups().getLast().id()));

        assertThat(firstPage.hasMoreBackups()).isTrue();
        assertThat(lastPage.hasMoreBackups()).isFalse();
        List<Backup> backups = new ArrayList<>(firstPage.backups());
        backups.addAll(lastPage.backups());
        assertThat(backups.stream().map(Backup::id)).doesNotHaveDuplicates().hasSize(backupCount);
    }

    private CommandResult abortAttempt(String requestId, long requestRecordCount) {
        return pair.north
                .awaitReply(
                        GROUP_NAME,
                        new GroupRequest.AbortAttempt(
                                requestId, JobAction.RELEASE, 1, requestRecordCount, JobTarget.NONE))
                .result();
    }
}
