package dev.custody.group.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.NodeId;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class RunningCallsTest {
    private static final NodeId CALLER = new NodeId("north-1", 1);
    private static final UUID GROUP_ID = new UUID(1, 1);

    private final RunningCalls calls = new RunningCalls();
    private long nextCallId;

    @Test
    void admitsOtherCommandsWhileCopiesWait() {
        for (int index = 0; index < 128; index++) {
            assertThat(admitCall(createChange(JobAction.COPY_BACKUP, JobTarget.selectBackup("backup-" + index))))
                    .isTrue();
        }
        fillLimit(createChange(JobAction.COPY_BACKUP, JobTarget.selectBackup("backup-0")));

        assertThat(admitCall(createChange(JobAction.DELETE_BACKUP, JobTarget.selectBackup("backup-0"))))
                .isTrue();
        assertThat(admitCall(createChange(JobAction.PAUSE_MIRROR, JobTarget.NONE)))
                .isTrue();
    }

    @Test
    void admitsTheBlockStatusThatACloneForwardsToItsOwnBackup() {
        fillLimit(new GroupRequest.ListAllocation(new Attachment(0, 512, 0, null), 0, 512));

        assertThat(admitCall(new GroupRequest.ListAllocation(new Attachment(0, 512, 0, "backup"), 0, 512)))
                .isTrue();
    }

    @Test
    void admitsAReadWhileWritesAwaitAdmission() {
        var attachment = new Attachment(0, 512, 0, null);
        fillLimit(new GroupRequest.AwaitAdmission(attachment, true));

        assertThat(admitCall(new GroupRequest.AwaitAdmission(attachment, false)))
                .isTrue();
    }

    private void fillLimit(GroupRequest<?> request) {
        for (int index = 0; index < 32; index++) {
            admitCall(request);
        }
        assertThat(admitCall(request)).isFalse();
    }

    private boolean admitCall(GroupRequest<?> request) {
        calls.addCall(CALLER, new GroupMessage.Call(GROUP_ID, nextCallId++, request));
        return !calls.exceedsLimit(request);
    }

    private static GroupRequest.Change createChange(JobAction action, JobTarget target) {
        return new GroupRequest.Change(
                new GroupRequest.Attempt("request", 1, 1, 1, 0, "operator", false), action, target);
    }
}
