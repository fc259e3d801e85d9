package dev.custody.group.backup;

import dev.custody.custody.RegionCustody;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.PeerReport;
import dev.custody.model.Protection;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Queues the copies of the recovery points that the mirror has passed over, one at a time and only while the group is protected.
 * The newest goes first, unless the peer has refused it, and each is sent against its successor. Blocks that were written only once then never cross again.
 */
record PointCopies(PrimaryContext context, GroupMirror mirror) {
    void queueNextCopy() {
        GroupState state = context.getProposed();
        StoredBackup point =
                state.getPoints().findNextUncopied(mirror.getCopyQueue().listDeferredIds());
        if (point != null && state.getCopies().listOutgoing().isEmpty() && isMirrorCurrent()) {
            context.propose(
                    new GroupCommand.QueuePointCopy(point.label().id(), context.generateId(), findSuccessorId(point)));
        }
    }

    private boolean isMirrorCurrent() {
        RegionCustody custody = context.getProposed().getCustody();
        PeerReport report = mirror.findAnsweredReport();
        if (report == null || custody.isSplit() || custody.atFork()) {
            return false;
        }
        Protection protection = custody.current().isStandby() ? report.protection() : mirror.computeProtection();
        return protection == Protection.PROTECTED || context.getProposed().isDeleted();
    }

    /** If the peer lacks that backup after all, the copy changes to the standby's snapshot. */
    private @Nullable String findSuccessorId(StoredBackup point) {
        return context.getProposed().listBackups().stream()
                .filter(backup -> !backup.awaitsCopy()
                        && backup.descendsFrom(point)
                        && backup.label().lostRanges().isEmpty())
                .min(Comparator.comparing(StoredBackup::getPosition))
                .map(backup -> backup.label().id())
                .orElse(null);
    }
}
