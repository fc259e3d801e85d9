package dev.custody.gateway;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.Names;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects export names from the status of many groups, with a bounded number of calls in flight. */
final class ExportListing {
    static final int MAX_CALL_COUNT = 32;
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

    private final Queue<GroupCaller> remainingGroups;
    private final Consumer<List<ExportName>> callback;
    private final List<ExportName> exports = new ArrayList<>();
    private int callCount;

    ExportListing(List<GroupCaller> groups, Consumer<List<ExportName>> callback) {
        remainingGroups = new ArrayDeque<>(groups);
        this.callback = callback;
    }

    void sendCalls() {
        while (callCount < MAX_CALL_COUNT && !remainingGroups.isEmpty()) {
            callCount++;
            requestDetail(remainingGroups.remove(), null);
        }
        if (callCount == 0) {
            callback.accept(exports);
        }
    }

    private void requestDetail(GroupCaller group, @Nullable String afterBackupId) {
        group.callWithTimeout(
                new GroupRequest.GetDetail(afterBackupId),
                STATUS_TIMEOUT,
                detail -> addDetail(group, detail),
                this::finishCall);
    }

    private void addDetail(GroupCaller group, GroupReply.Detail detail) {
        GroupReply.Status status = detail.status();
        if (status.state() == CustodyState.ACTIVE && detail.spec() != null) {
            addDisks(status.name(), detail.spec(), null);
        }
        for (Backup backup : detail.backups()) {
            addDisks(status.name(), backup.spec(), backup.id());
            if (backup.fork() != null) {
                addDisks(status.name(), backup.fork().spec(), Names.formatForkId(backup.id()));
            }
        }
        if (detail.hasMoreBackups()) {
            requestDetail(group, detail.backups().getLast().id());
        } else {
            finishCall();
        }
    }

    private void addDisks(String groupName, GroupSpec spec, @Nullable String backupId) {
        spec.listDisks().forEach(disk -> exports.add(new ExportName(groupName, disk.name(), null, backupId)));
    }

    private void finishCall() {
        callCount--;
        sendCalls();
    }
}
