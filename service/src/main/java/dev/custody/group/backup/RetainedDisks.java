package dev.custody.group.backup;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Refusal;
import dev.custody.group.primary.BackupLosses;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.CrossGroupClient;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.BackupTable;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.ChangeSize;
import dev.custody.model.CommandResult;
import dev.custody.model.DiskSource;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.storage.Layers;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps this group's backups for the disks that any group creates from them. {@link DiskOrigins} is the other side. */
public final class RetainedDisks {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

    private final PrimaryContext context;
    private final BackupDeletions deletions;
    private final CrossGroupClient crossGroupClient;
    private long nextCheckMillis;

    public RetainedDisks(PrimaryContext context, BackupDeletions deletions, CrossGroupClient crossGroupClient) {
        this.context = context;
        this.deletions = deletions;
        this.crossGroupClient = crossGroupClient;
        nextCheckMillis = context.getLoop().getMonotonicMillis() + CHECK_INTERVAL.toMillis();
    }

    public void retainDisk(GroupRequest.RetainDisk request, Consumer<GroupReply> respond) {
        DiskSource source = request.source();
        Refusal refusal = checkSource(source);
        if (refusal != null) {
            context.publish(() -> respond.accept(toReply(refusal)));
            return;
        }
        if (request.requestId() != null) {
            context.propose(new GroupCommand.RetainDisk(new BackupTable.Clone(
                    request.requestId(), source.backupId(), request.groupName(), false, true, false, true)));
        }
        StoredBackup backup = requireNonNull(context.getProposed().findBackupOrFork(source.backupId()));
        int diskNumber = backup.layout().diskNames().indexOf(source.diskName());
        long sizeBytes = backup.layout().getDiskBytes(diskNumber);
        long dataBytes = backup.equals(context.getCommitted().findBackupOrFork(source.backupId()))
                ? Math.min(
                        sizeBytes,
                        ChangeSize.estimateChanges(context.getLayers(), Layers.EMPTY, backup.layerId())
                                .dataBytes())
                : sizeBytes;
        CommandResult result = CommandResults.createDone(BackupLosses.describeLosses(backup), 0);
        context.publish(() -> respond.accept(new GroupReply.RetainedDisk(result, diskNumber, sizeBytes, dataBytes)));
    }

    /** Releases what a failed apply has left, and what a delayed request has retained after its release. */
    public void advance(long nowMillis) {
        if (nowMillis < nextCheckMillis) {
            return;
        }
        nextCheckMillis = nowMillis + CHECK_INTERVAL.toMillis();
        context.getCommitted().getBackups().listClones().stream()
                .filter(BackupTable.Clone::isSingleDisk)
                .forEach(this::releaseIfUnused);
    }

    private void releaseIfUnused(BackupTable.Clone clone) {
        crossGroupClient.callGroup(
                clone.groupName(),
                new GroupRequest.CheckOrigin(clone.requestId()),
                CHECK_INTERVAL,
                reply -> {
                    if (reply.result().outcome() == Outcome.DONE) {
                        context.propose(new GroupCommand.EndClone(clone.requestId()));
                    }
                },
                () -> {});
    }

    private @Nullable Refusal checkSource(DiskSource source) {
        var rules = new ChangeRules(context);
        String backupId = Names.removeForkSuffix(source.backupId());
        if (rules.checkBackupExists(backupId) != null) {
            return describeUnknownBackup(context.getRegions().localRegion(), source);
        }
        Refusal refusal = deletions.checkNotBeingDeleted(backupId, false);
        refusal = refusal != null ? refusal : rules.checkForkUse(JobAction.RESTORE_AS_GROUP, source.backupId());
        if (refusal != null) {
            return refusal;
        }
        return requireNonNull(context.getProposed().findBackupOrFork(source.backupId()))
                                .layout()
                                .withoutIncompleteDisks()
                                .findDisk(source.diskName())
                        == null
                ? new Refusal(
                        RefusalReason.UNKNOWN_BACKUP,
                        "backup %1$s has no disk %2$s. Next: custody backup show %1$s"
                                .formatted(backupId, source.diskName()))
                : new StateLimits(context).checkRetainedDisk();
    }

    public static GroupReply.RetainedDisk refuseUnknownBackup(String regionName, DiskSource source) {
        return toReply(describeUnknownBackup(regionName, source));
    }

    private static GroupReply.RetainedDisk toReply(Refusal refusal) {
        return new GroupReply.RetainedDisk(CommandResults.createRefused(refusal, 0, null), 0, 0, 0);
    }

    private static Refusal describeUnknownBackup(String regionName, DiskSource source) {
        return new Refusal(
                RefusalReason.UNKNOWN_BACKUP,
                "%1$s holds no backup %2$s. Next: correct from or, if the other region holds it, custody backup copy %2$s --to %1$s"
                        .formatted(regionName, Names.removeForkSuffix(source.backupId())));
    }
}
