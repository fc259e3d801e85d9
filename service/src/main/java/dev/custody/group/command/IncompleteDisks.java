package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.group.backup.CloneBlocks;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.AuditedChange;
import dev.custody.group.state.CloneOrigin;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;
import dev.custody.model.AuditEvent;
import dev.custody.model.BlockBatch;
import java.util.List;

/**
 * Guards the disks that are still being copied from a backup while their group is mirrored. No client writes them, so a
 * snapshot with such a disk is consistent without it. A takeover or a drill from that snapshot removes it.
 */
public record IncompleteDisks(PrimaryContext context, DiskRemoval removal, CloneBlocks cloneBlocks) {
    private static final int MAX_DETAIL_LENGTH = 1_000;

    /** Returns whether the caller must repeat {@code request} later. It would block the group's other writes in their queue. */
    public boolean defersRequest(GroupRequest<?> request) {
        return switch (request) {
            case GroupRequest.OpenWriter open ->
                context.getProposed().getCustody().current().isActive()
                        && context.getProposed()
                                .listIncompleteDisks()
                                .contains(open.attachment().diskNumber());
            case GroupRequest.Attach attach ->
                attach.backupId() == null
                        && !listAbandonedDisks(context.getCommitted()).isEmpty();
            default -> false;
        };
    }

    public void removeAbandonedDisks() {
        GroupState state = context.getProposed();
        List<Integer> diskNumbers = listAbandonedDisks(state);
        if (diskNumbers.isEmpty()) {
            return;
        }
        Layout layout = requireNonNull(state.getChain().getLayout());
        List<String> diskNames =
                diskNumbers.stream().map(layout.diskNames()::get).toList();
        long timeMillis = context.getLoop().getWallClockMillis();
        var audit = new AuditedChange(
                "change_spec",
                timeMillis,
                AuditEvent.AUTOMATIC_ACTOR,
                "",
                AuditEvent.formatDetail(
                        "removed the disks whose copy from a backup was incomplete: " + String.join(", ", diskNames),
                        MAX_DETAIL_LENGTH),
                AuditEvent.DONE);
        BlockBatch erasure = removal.createErasure(diskNumbers);
        var erasedRanges = erasure.listExtents();
        context.propose(
                new GroupCommand.ChangeSpec(layout.spec().withoutDisks(diskNames), timeMillis, audit, null), erasure);
        erasedRanges.forEach(cloneBlocks::claimUntilCommit);
    }

    /** Lists the incomplete disks of an active group that no origin completes. */
    private static List<Integer> listAbandonedDisks(GroupState state) {
        if (!state.getCustody().current().isActive()) {
            return List.of();
        }
        return state.listIncompleteDisks().stream()
                .filter(number -> {
                    CloneOrigin origin = state.findOrigin(number);
                    return origin == null || origin.acceptsWrites();
                })
                .toList();
    }
}
