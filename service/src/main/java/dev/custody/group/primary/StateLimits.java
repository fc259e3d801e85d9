package dev.custody.group.primary;

import dev.custody.custody.Refusal;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RecoveryPoints;
import dev.custody.group.state.StateSize;
import dev.custody.model.Backup;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.RefusalReason;
import dev.custody.storage.StateBudget;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a group's replicated state, by refusing a change before it is logged. A check returns null if the change fits.
 * No limit refuses a takeover or a deletion, or the stand-down of a group without backups.
 */
public record StateLimits(PrimaryContext context) {
    public static final int MAX_BACKUP_COUNT = 200;
    private static final long MAX_STATE_BYTES = 16 << 20;

    /** Stand-downs have room above all other changes. */
    public static final int MAX_STAND_DOWN_BACKUP_COUNT = 256;

    private static final long MAX_STAND_DOWN_STATE_BYTES = 24 << 20;

    /** A group may have this many backups, and as many unexported audit events, however full its shard's budget is. */
    private static final int GUARANTEED_COUNT = 8;

    /** An existing group or a drill may get a spec of this size from the part of the shard's budget that is reserved. */
    private static final long SMALL_SPEC_BYTES = 4 << 10;

    private static final int MAX_CLONE_COUNT = 16;
    private static final int MAX_RETAINED_DISK_COUNT = 4096;
    private static final int MAX_COPY_COUNT = 128;
    private static final int MAX_PIN_COUNT = 64;
    private static final int MAX_SNAPSHOT_COUNT = 64;
    private static final int MAX_UNCONFIRMED_CHANGE_COUNT = 256;

    /** Shortens the request table and the history, which no refusal can bound, once the shard's budget is 3/4 used. */
    public void trimHistory() {
        if (context.getProposed().getRequests().isWorthTrimming() && findHighUsage() != null) {
            context.propose(new GroupCommand.TrimHistory());
        }
    }

    /** Returns the usage with the least room among the in-sync replicas' shards that are 3/4 used, if any. */
    public StateBudget.@Nullable Usage findHighUsage() {
        return listUsages().stream()
                .filter(usage -> !usage.hasRoom(usage.limitBytes() / 4))
                .min(Comparator.comparingLong(usage -> usage.limitBytes() - usage.totalBytes()))
                .orElse(null);
    }

    public StateBudget.@Nullable Usage findUsage(String nodeName) {
        StateBudget budget = context.getStateBudget();
        return nodeName.equals(context.getNodeName()) ? budget.getLocalUsage() : budget.findRemoteUsage(nodeName);
    }

    /** Records the peer's {@link #findHighUsage}. */
    public void recordPeerUsage(StateBudget.@Nullable Usage usage) {
        context.getStateBudget()
                .recordPeerUsage(context.getGroupId(), usage, context.getLoop().getMonotonicMillis());
    }

    /** Like {@link #checkNewSpec}, and checks the peer's shards too, because a standby cannot refuse a spec. */
    public @Nullable Refusal checkAppliedSpec(GroupSpec spec) {
        Refusal refusal = checkNewSpec(spec);
        List<StateBudget.Usage> peerUsages =
                context.getStateBudget().listPeerUsages(context.getLoop().getMonotonicMillis());
        return refusal != null
                ? refusal
                : checkShardBytes(_ -> StateSize.measureSpec(spec), peerUsages, "{group} in {peer}");
    }

    public @Nullable Refusal checkStandDown() {
        // It may exceed the shard's budget by half, so that other groups' state does not refuse it.
        return checkBackups(MAX_STAND_DOWN_BACKUP_COUNT, MAX_STAND_DOWN_STATE_BYTES, usage -> -usage.limitBytes() / 2);
    }

    public @Nullable Refusal checkNewBackup() {
        return checkBackups(MAX_BACKUP_COUNT, MAX_STATE_BYTES, _ -> 0);
    }

    /** Checks that there is room for a copy, and then for the backup that its restore makes. */
    public @Nullable Refusal checkCopyAndRestore() {
        return checkBackups(MAX_BACKUP_COUNT - 1, MAX_STATE_BYTES, _ -> 0);
    }

    public boolean allowsIncomingCopy(Backup label) {
        return label.cause().isRecoveryPoint()
                ? checkNewRecoveryPoint(label.cause()) == null
                : allowsIncomingCopy(label.spec());
    }

    public boolean allowsIncomingCopy(GroupSpec spec) {
        return StateSize.measureSpec(spec) <= computeMaxIncomingSpecBytes();
    }

    /** Manual and scheduled points each have a count of their own, and leave half of the group's bytes and a quarter of the shard's to other changes. */
    public @Nullable Refusal checkNewRecoveryPoint(Backup.Cause cause) {
        Refusal refusal = checkCount(
                context.getProposed().getPoints().countPoints(cause),
                RecoveryPoints.getMaxCount(cause),
                "recovery points",
                "delete some of `custody backup list {group}`");
        refusal = refusal != null ? refusal : checkGroupBytes(0, MAX_STATE_BYTES / 2);
        StateBudget.Usage usage = findHighUsage();
        if (refusal != null || usage == null) {
            return refusal;
        }
        // Each group has an equal share of half the budget, which no other group's state can take.
        long shareBytes =
                usage.limitBytes() / 2 / Math.max(1, context.getStateBudget().countGroups());
        return measureGroupBytes() <= shareBytes ? null : checkShardBytes(shard -> shard.limitBytes() / 4);
    }

    private int countBackups() {
        return (int) context.getProposed().listBackups().stream()
                .filter(backup -> !backup.label().cause().isRecoveryPoint())
                .count();
    }

    /** Returns the size of the largest spec that a copy may bring, or a negative number if no further backup fits. */
    public long computeMaxIncomingSpecBytes() {
        return checkNewBackup() != null
                ? -1
                : listUsages().stream()
                        .mapToLong(usage -> usage.limitBytes() - usage.totalBytes())
                        .reduce(MAX_STATE_BYTES - measureGroupBytes(), Math::min);
    }

    /** New groups and large specs leave 3/8 of the shard's budget to the points and backups of the existing groups. */
    public @Nullable Refusal checkNewSpec(GroupSpec spec) {
        long addedBytes = StateSize.measureSpec(spec);
        Refusal refusal = checkGroupBytes(addedBytes, MAX_STATE_BYTES);
        boolean mayUseReserve = addedBytes <= SMALL_SPEC_BYTES
                && (Names.isDrillName(spec.name()) || new ChangeRules(context).checkCreation() != null);
        return refusal != null
                ? refusal
                : checkShardBytes(usage -> addedBytes + (mayUseReserve ? 0 : computeReservedBytes(usage)));
    }

    /** Predicts {@link #checkNewSpec} for another group, which does not exist yet, and whose shard has {@code usages}. */
    public @Nullable Refusal checkNewGroup(GroupSpec spec, List<StateBudget.Usage> usages) {
        long addedBytes = StateSize.measureSpec(spec);
        return checkShardBytes(usage -> addedBytes + computeReservedBytes(usage), usages, spec.name() + " in {local}");
    }

    private static long computeReservedBytes(StateBudget.Usage usage) {
        return usage.limitBytes() / 8 * 3;
    }

    /** A release takes a snapshot, which is retained until the peer acknowledges a later one. */
    public @Nullable Refusal checkNewSnapshot() {
        return checkCount(
                context.getProposed().getChain().listSnapshotIds().size(),
                MAX_SNAPSHOT_COUNT,
                "snapshots that {peer} has not acknowledged",
                "custody group wait {group} --for protected");
    }

    public boolean allowsPin(UUID snapshotId) {
        List<UUID> pinnedIds = context.getProposed().listPinnedSnapshotIds();
        return pinnedIds.isEmpty()
                || pinnedIds.contains(snapshotId)
                || (pinnedIds.size() < MAX_PIN_COUNT && checkGroupBytes(0, MAX_STATE_BYTES) == null);
    }

    /** Returns whether half the limit of changes waits for the audit trail, and that limit applies to {@code action}. */
    public boolean isAuditTrailBehind(JobAction action) {
        return !action.hasTrait(JobAction.Trait.IGNORES_AUDIT_LIMIT)
                && context.getProposed().getUnconfirmedChanges().size() >= MAX_UNCONFIRMED_CHANGE_COUNT / 2;
    }

    /** Checks the limits of a change that are independent of backups and specs. */
    public @Nullable Refusal checkChange(JobAction action) {
        if (action.hasTrait(JobAction.Trait.IGNORES_AUDIT_LIMIT)) {
            return null;
        }
        int unconfirmedCount = context.getProposed().getUnconfirmedChanges().size();
        Refusal refusal = checkCount(
                unconfirmedCount,
                unconfirmedCount >= GUARANTEED_COUNT && checkShardBytes(_ -> 0) != null
                        ? GUARANTEED_COUNT
                        : MAX_UNCONFIRMED_CHANGE_COUNT,
                "changes that the audit trail has not stored",
                "check `custody status`, and repeat this command");
        return refusal != null || !action.hasTrait(JobAction.Trait.CREATES_CLONE)
                ? refusal
                : checkCount(
                        countClones(false),
                        MAX_CLONE_COUNT,
                        "restores or drills that read from it",
                        "repeat this command once one has ended");
    }

    public @Nullable Refusal checkRetainedDisk() {
        return checkCount(
                countClones(true),
                MAX_RETAINED_DISK_COUNT,
                "disks that are being copied from its backups",
                "repeat this command once a copy has ended");
    }

    private int countClones(boolean isSingleDisk) {
        return (int) context.getProposed().getBackups().listClones().stream()
                .filter(clone -> clone.isSingleDisk() == isSingleDisk)
                .count();
    }

    @Nullable
    Refusal checkOutgoingCopy() {
        return checkCount(
                (int) context.getProposed().getCopies().listOutgoing().stream()
                        .filter(copy -> !copy.isAutomatic())
                        .count(),
                MAX_COPY_COUNT,
                "queued copies",
                "repeat this command once one has ended");
    }

    /** A backup shares the current spec, so it adds little by itself. But it retains that spec after a change. */
    private @Nullable Refusal checkBackups(
            int maxCount, long maxStateBytes, ToLongFunction<StateBudget.Usage> requiredBytes) {
        int backupCount = countBackups();
        Refusal refusal =
                checkCount(backupCount, maxCount, "backups", "export and delete some of `custody backup list {group}`");
        if (refusal == null && backupCount > 0) {
            refusal = checkGroupBytes(0, maxStateBytes);
        }
        return refusal != null || backupCount < GUARANTEED_COUNT ? refusal : checkShardBytes(requiredBytes);
    }

    private long measureGroupBytes() {
        GroupState state = context.getProposed();
        return StateSize.measureState(state, state.encode().length);
    }

    private @Nullable Refusal checkGroupBytes(long addedBytes, long maxBytes) {
        long byteCount = measureGroupBytes() + addedBytes;
        return byteCount <= maxBytes
                ? null
                : refuse(
                        "the specs and backup labels of {group} in {local} would take %d bytes, and the limit is %d. Next: export and delete some of `custody backup list {group}`"
                                .formatted(byteCount, maxBytes));
    }

    private @Nullable Refusal checkShardBytes(ToLongFunction<StateBudget.Usage> requiredBytes) {
        return checkShardBytes(requiredBytes, listUsages(), "{group} in {local}");
    }

    private @Nullable Refusal checkShardBytes(
            ToLongFunction<StateBudget.Usage> requiredBytes, List<StateBudget.Usage> usages, String groupAndRegion) {
        return usages.stream()
                .filter(usage -> !usage.hasRoom(requiredBytes.applyAsLong(usage)))
                .findFirst()
                .map(usage -> refuse(
                        "the specs and backup labels on the shard of %s take %d bytes, which leaves no room for this change within the limit of %d bytes. Next: delete backups or groups, or give the nodes a larger heap"
                                .formatted(groupAndRegion, usage.totalBytes(), usage.limitBytes())))
                .orElse(null);
    }

    private List<StateBudget.Usage> listUsages() {
        return context.getStateBudget().listUsages(context.listInSyncMembers());
    }

    private @Nullable Refusal checkCount(int count, int maxCount, String subject, String nextStep) {
        return count < maxCount
                ? null
                : refuse("{group} has %d %s in {local}, and the limit is %d. Next: %s"
                        .formatted(count, subject, maxCount, nextStep));
    }

    private Refusal refuse(String template) {
        return context.getRules().refuse(RefusalReason.LIMIT_EXCEEDED, template);
    }
}
