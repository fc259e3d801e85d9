package dev.custody.group.state;

import dev.custody.group.rpc.GroupReply.SpecChange;
import dev.custody.model.AuditEvent;
import dev.custody.model.Stored;
import java.util.ArrayList;
import java.util.List;

/** The latest applies that changed a group's spec in this region. The audit trail has older and longer ones. */
public final class SpecHistory {
    private static final int MAX_CHANGE_COUNT = 50;
    private static final int MAX_DETAIL_LENGTH = 2000;
    private static final int MAX_TOTAL_DETAIL_LENGTH = 16_000;

    @Stored("changes")
    private final List<SpecChange> changes = new ArrayList<>();

    /** Oldest first. */
    public List<SpecChange> listChanges() {
        return List.copyOf(changes);
    }

    void addChange(AuditedChange change, long epoch) {
        changes.add(new SpecChange(
                change.toHistoryEvent(epoch), AuditEvent.formatDetail(change.detail(), MAX_DETAIL_LENGTH)));
        while (changes.size() > MAX_CHANGE_COUNT
                || changes.stream().mapToInt(kept -> kept.detail().length()).sum() > MAX_TOTAL_DETAIL_LENGTH) {
            changes.removeFirst();
        }
    }
}
