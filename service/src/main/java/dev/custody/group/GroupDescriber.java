package dev.custody.group;

import dev.custody.custody.RegionCustody;
import dev.custody.group.backup.Divergence;
import dev.custody.group.backup.PointDescriber;
import dev.custody.group.delta.StallDetector;
import dev.custody.group.delta.TransferScheduler;
import dev.custody.group.io.RateLimiter;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.peer.LagControl;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.primary.ServerSupervisor;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.ChangeSize;
import dev.custody.mirror.Layout;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.mirror.link.DeltaBacklog;
import dev.custody.model.Backup;
import dev.custody.model.GroupSpec;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Describes a group's committed state, in replies whose size does not depend on its number of backups. */
record GroupDescriber(
        PrimaryContext context,
        GroupMirror mirror,
        LagControl lag,
        Divergence divergence,
        PointDescriber points,
        StallDetector stallDetector,
        ServerControl servers,
        TransferScheduler transfers,
        ServerSupervisor supervisor,
        RateLimiter rateLimiter) {
    /** A label holds a whole spec, of up to 2 MB, and a message between nodes is limited to 40 MiB. */
    private static final int MAX_BACKUP_PAGE_BYTES = 4 << 20;

    /** Describing a point takes time in proportion to their number, during which the shard serves no write. */
    private static final int MAX_BACKUP_PAGE_COUNT = StateLimits.MAX_STAND_DOWN_BACKUP_COUNT;

    GroupReply.Status buildStatus(ChangeSize writtenSize) {
        GroupState state = context.getCommitted();
        ChangeSize divergedSize = addUncopiedData(writtenSize);
        RegionCustody custody = state.getCustody();
        GroupSpec spec = findSpec();
        Retained fork = custody.current().isStandby() ? null : state.findLikelyFork();
        DeltaBacklog backlog = mirror.getSender().describeBacklog(0);
        // The age only grows within this call, so a protection that is computed after it holds for it too.
        Double ageSeconds = mirror.computeAgeSeconds();
        return new GroupReply.Status(
                context.getGroupName(),
                context.getLog().listDamagedNodes(),
                context.getLog().getTerm(),
                spec == null ? null : spec.priority(),
                spec == null ? Map.of() : spec.labels(),
                spec == null ? null : spec.rpoMillis(),
                custody.current().state(),
                custody.current().epoch(),
                custody.splitBrainRisk(),
                mirror.describeProtection(),
                stallDetector.findStall(),
                mirror.computeLagSeconds(),
                ageSeconds,
                lag.computeRestriction(),
                lag.findSuspension(),
                divergedSize.changedBytes(),
                divergedSize.dataBytes(),
                fork == null ? null : fork.snapshot().id(),
                mirror.describePeer(),
                mirror.getSender().getRemainingBytes(),
                supervisor.listRunningServers(context.getGroupId()),
                servers.listServersNotRunning(),
                state.describeClientEntries(context.getRecoveryTerm()),
                (int) state.listBackups().stream()
                        .filter(backup -> !backup.isScheduled())
                        .count(),
                state.getRequests().getRecordCount(),
                state.isDeleted(),
                fork == null || fork.snapshot().isInitial()
                        ? null
                        : fork.snapshot().timeMillis(),
                state.findLastWriteMillis(),
                transfers.getCeilingBytesPerSecond(),
                mirror.describeBranches(divergedSize.dataBytes()),
                context.getLayers().estimateStoredBytes(),
                backlog == null ? 0 : backlog.nextDeltaBytes(),
                points.buildStatus(),
                rateLimiter.computeRates(),
                state.listDependencies());
    }

    GroupReply.Detail buildDetail(GroupRequest.GetDetail request) {
        Iterator<StoredBackup> remaining = listRemainingBackups(request).iterator();
        List<Backup> page = new ArrayList<>();
        Map<String, Long> storedBytes = new TreeMap<>();
        List<String> deletedPointIds = new ArrayList<>();
        long headLayerId = context.getCommitted().getChain().getHeadLayerId();
        for (int pageBytes = 0;
                pageBytes < MAX_BACKUP_PAGE_BYTES && page.size() < MAX_BACKUP_PAGE_COUNT && remaining.hasNext(); ) {
            StoredBackup backup = remaining.next();
            page.add(
                    backup.label().cause().isRecoveryPoint()
                            ? points.describePoint(backup)
                            : divergence.describeBackup(backup));
            storedBytes.put(
                    backup.label().id(),
                    context.getLayers()
                            .estimateStoredBytes(List.of(backup.layerId(), backup.forkLayerId()), headLayerId));
            if (backup.awaitsDeletion()) {
                deletedPointIds.add(backup.label().id());
            }
            pageBytes += GroupState.CODEC.encode(page.getLast()).length;
        }
        return new GroupReply.Detail(
                buildStatus(divergence.countDivergence()),
                findSpec(),
                context.getCommitted().listHistory(),
                context.getCommitted().getSpecHistory().listChanges(),
                page,
                remaining.hasNext(),
                storedBytes,
                context.getCommitted().getLogIndex(),
                context.getLog().listRepairs(),
                deletedPointIds);
    }

    private ChangeSize addUncopiedData(ChangeSize size) {
        GroupState state = context.getCommitted();
        long uncopiedBytes = state.getUncopiedBytes();
        return uncopiedBytes == 0
                ? size
                : new ChangeSize(size.changedBytes() + uncopiedBytes, size.dataBytes() + uncopiedBytes)
                        .limitToDisks(state.getChain().getLayout());
    }

    private List<StoredBackup> listRemainingBackups(GroupRequest.GetDetail request) {
        String backupId = request.afterBackupId();
        List<StoredBackup> backups = context.getCommitted().listBackups().stream()
                .filter(backup -> !backup.isScheduled()
                        || request.includesScheduled()
                        || request.pointIds().contains(backup.label().id()))
                .toList();
        List<String> backupIds =
                backups.stream().map(backup -> backup.label().id()).toList();
        return backups.subList(backupId == null ? 0 : backupIds.indexOf(backupId) + 1, backups.size());
    }

    private @Nullable GroupSpec findSpec() {
        Layout layout = context.getCommitted().getChain().getLayout();
        return layout == null ? null : layout.spec();
    }
}
