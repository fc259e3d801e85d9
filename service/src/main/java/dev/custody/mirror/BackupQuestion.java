package dev.custody.mirror;

import dev.custody.model.HoldRecord;
import dev.custody.model.Wire;
import java.util.List;
import java.util.Map;

/** A call to the group's primary in the peer region, with reply type {@code R}. It travels in a custody query, and is safe to repeat. */
public sealed interface BackupQuestion<R extends BackupReply> {
    Class<R> getReplyType();

    /** The receiver merges the records of the backups that it stores. A copy's offer carries the record of any other. */
    @Wire(1)
    record MergeHolds(@Wire(1) Map<String, HoldRecord> recordsByBackupId)
            implements BackupQuestion<BackupReply.HoldsMerged> {
        @Override
        public Class<BackupReply.HoldsMerged> getReplyType() {
            return BackupReply.HoldsMerged.class;
        }
    }

    /** Asks whether the job may delete the backup in both regions. Unless it is a dry run, the receiver logs its vote. */
    @Wire(2)
    record VoteOnDeletion(
            @Wire(1) String backupId,
            @Wire(2) String jobRequestId,
            @Wire(3) boolean dryRun) implements BackupQuestion<BackupReply.Vote> {
        @Override
        public Class<BackupReply.Vote> getReplyType() {
            return BackupReply.Vote.class;
        }
    }

    /** The receiver deletes its copies too, except one that it has held or begun to restore since its vote ended. From feature level 2. */
    @Wire(5)
    record CompleteDeletions(@Wire(1) List<DeletionNotice> notices)
            implements BackupQuestion<BackupReply.DeletionsCompleted> {
        @Override
        public Class<BackupReply.DeletionsCompleted> getReplyType() {
            return BackupReply.DeletionsCompleted.class;
        }
    }

    /** The receiver copies its backup to the sender, once for each attempt of the sender's restore in place. For a dry run it only names a refusal. */
    @Wire(4)
    record CopyForRestore(
            @Wire(1) String backupId,
            @Wire(2) String restoreRequestId,
            @Wire(3) int attemptNumber,
            @Wire(4) String operator,
            @Wire(5) boolean dryRun)
            implements BackupQuestion<BackupReply.CopyResult> {
        @Override
        public Class<BackupReply.CopyResult> getReplyType() {
            return BackupReply.CopyResult.class;
        }
    }

    /** The receiver, a standby, completes {@code delta} with the content of its own copy of the point, which {@code target} equals. */
    @Wire(20)
    record AdoptPoint(
            @Wire(1) String backupId,
            @Wire(2) long sealTimeMillis,
            @Wire(3) Delta delta,
            @Wire(4) Snapshot target) implements BackupQuestion<BackupReply.Adoption> {
        @Override
        public Class<BackupReply.Adoption> getReplyType() {
            return BackupReply.Adoption.class;
        }
    }

    /** The receiver asks its gateways from which IP addresses a client of {@code GROUP/DISK} is connected. From feature level 2. */
    @Wire(30)
    record ListConnectedHosts() implements BackupQuestion<BackupReply.ConnectedHosts> {
        @Override
        public Class<BackupReply.ConnectedHosts> getReplyType() {
            return BackupReply.ConnectedHosts.class;
        }
    }

    @Wire(3)
    record DescribeCopy(@Wire(1) String backupId) implements BackupQuestion<BackupReply.CopyStatus> {
        @Override
        public Class<BackupReply.CopyStatus> getReplyType() {
            return BackupReply.CopyStatus.class;
        }
    }
}
