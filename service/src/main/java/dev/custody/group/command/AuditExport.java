package dev.custody.group.command;

import dev.custody.group.primary.AuditSink;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.AuditedChange;
import dev.custody.group.state.GroupCommand;
import dev.custody.model.AuditEvent;
import java.util.List;
import java.util.NavigableMap;

/**
 * Copies a group's committed {@link AuditedChange}s to the audit trail, and then logs that it has. No change waits for
 * the trail, and none is lost: a new primary sends again whatever is not confirmed.
 */
public final class AuditExport {
    private final PrimaryContext context;
    private final AuditSink sink;
    private long confirmedLogIndex;
    private boolean waiting;
    private boolean stopped;

    public AuditExport(PrimaryContext context, AuditSink sink) {
        this.context = context;
        this.sink = sink;
    }

    public void advance() {
        NavigableMap<Long, AuditedChange> unconfirmed = context.getCommitted().getUnconfirmedChanges();
        if (waiting || unconfirmed.isEmpty() || unconfirmed.lastKey() <= confirmedLogIndex) {
            return;
        }
        waiting = true;
        long lastLogIndex = unconfirmed.lastKey();
        List<AuditEvent> events = unconfirmed.tailMap(confirmedLogIndex, false).entrySet().stream()
                .map(change -> change.getValue().toEvent(context.getGroupName(), change.getKey()))
                .toList();
        sink.submitEvents(events, () -> context.getLoop().execute(() -> confirmChanges(lastLogIndex)));
    }

    public void stop() {
        stopped = true;
    }

    private void confirmChanges(long lastLogIndex) {
        if (!stopped) {
            waiting = false;
            confirmedLogIndex = lastLogIndex;
            context.propose(new GroupCommand.ConfirmAudit(lastLogIndex));
        }
    }
}
