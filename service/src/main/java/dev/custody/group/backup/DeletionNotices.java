package dev.custody.group.backup;

import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.DeletionNotice;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reports each deletion of all copies to the peer, until it has answered. Its part of the job may never arrive, or may fail. */
final class DeletionNotices {
    /** The peer's own part normally comes first. Its vote, which keeps holds and restores away, lasts longer. */
    private static final Duration NOTICE_DELAY = Duration.ofSeconds(10);

    /** Each notice can add a record to the peer's request table, which the rows of its running job need too. */
    private static final int MAX_BATCH_SIZE = 16;

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final Map<String, Long> dueMillisByBackupId = new HashMap<>();
    private boolean isCallRunning;

    DeletionNotices(PrimaryContext context, GroupMirror mirror) {
        this.context = context;
        this.mirror = mirror;
    }

    void sendDueNotices() {
        Map<String, DeletionNotice> notices =
                context.getCommitted().getBackups().getDeletionNotices();
        long nowMillis = context.getLoop().getMonotonicMillis();
        dueMillisByBackupId.keySet().retainAll(notices.keySet());
        notices.keySet().forEach(id -> dueMillisByBackupId.putIfAbsent(id, nowMillis + NOTICE_DELAY.toMillis()));
        if (notices.isEmpty() || isCallRunning || !mirror.isPeerReachable()) {
            return;
        }
        List<DeletionNotice> batch = notices.values().stream()
                .filter(notice -> dueMillisByBackupId.getOrDefault(notice.backupId(), nowMillis) <= nowMillis)
                .limit(MAX_BATCH_SIZE)
                .toList();
        if (batch.isEmpty()) {
            return;
        }
        isCallRunning = true;
        batch.forEach(notice -> dueMillisByBackupId.remove(notice.backupId()));
        mirror.askPeer(new BackupQuestion.CompleteDeletions(batch), reply -> {
            isCallRunning = false;
            if (reply != null && !reply.backupIds().isEmpty()) {
                context.propose(new GroupCommand.EndDeletionNotices(reply.backupIds()));
                sendDueNotices();
            }
        });
    }
}
