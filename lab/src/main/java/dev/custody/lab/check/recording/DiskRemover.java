package dev.custody.lab.check.recording;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.ApplyRequest;
import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupView;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.check.history.Event;
import dev.custody.lab.check.history.Event.RemovedDiskRead.Cause;
import dev.custody.lab.local.Polling;
import dev.custody.model.Backup;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.Protection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates, writes and removes one disk of a group of its own, and tries to remove it during splits. */
final class DiskRemover {
    private static final String DISK_NAME = "removed";
    private static final Duration CYCLE_INTERVAL = Duration.ofSeconds(1);

    private final RecordingContext context;
    private final String group;
    private final Random random;
    private final GroupJobs jobs;
    private final Set<String> seenBackupIds = new HashSet<>();
    private String activeRegion;

    DiskRemover(RecordingContext context, String group, Random random) {
        this.context = context;
        this.group = group;
        this.random = random;
        jobs = new GroupJobs(context, group);
        activeRegion = context.client.listRegionNames().getFirst();
    }

    void removeUntilStopped() throws IOException {
        String backupId = null;
        for (long value = 1; !context.isWorkloadStopped(); value++) {
            String source =
                    backupId != null && random.nextBoolean() ? Names.formatBackupExport(backupId, DISK_NAME) : null;
            applyUntilAccepted(new GroupFile.Disk(DISK_NAME, null, (long) CellCodec.BLOCK_BYTES, source));
            recordRead(
                    source == null ? Cause.NEW_DISK : Cause.COPIED_DISK,
                    activeRegion,
                    formatLiveExport(),
                    source == null ? 0 : value - 1);
            writeValue(value);
            if (random.nextInt(3) == 0) {
                tryRemovalsDuringSplit(value);
            }
            applyUntilAccepted(null);
            backupId = findNewBackupId();
            recordRead(Cause.BACKUP, activeRegion, Names.formatBackupExport(backupId, DISK_NAME), value);
            Polling.sleepFor(CYCLE_INTERVAL);
        }
    }

    private void tryRemovalsDuringSplit(long value) throws IOException {
        String loser = activeRegion;
        waitForStatus(
                loser,
                null,
                status -> status.protection() == Protection.PROTECTED && Objects.equals(status.lagSeconds(), 0.0));
        activeRegion = context.getPeerRegion(loser);
        waitForStatus(activeRegion, JobAction.TAKEOVER, status -> status.state() == CustodyState.ACTIVE);
        for (String region : List.of(loser, activeRegion)) {
            RecordingContext.retryStep(() -> applyDisk(region, null));
            recordRead(Cause.REMOVAL_DURING_SPLIT, region, formatLiveExport(), value);
        }
        waitForStatus(loser, JobAction.RESYNC, status -> status.state() == CustodyState.STANDBY);
    }

    /** Runs {@code action}, unless it is null, whenever {@code condition} does not hold. */
    private void waitForStatus(String region, @Nullable JobAction action, Predicate<GroupView.Status> condition)
            throws IOException {
        RecordingContext.retryStep(() -> {
            GroupView.Status status = readStatus(region);
            if (condition.test(status)) {
                return status;
            }
            if (action != null) {
                jobs.runUnrecorded(group, region, action, action == JobAction.TAKEOVER);
            }
            throw new IOException("group=%s in region=%s still has %s".formatted(group, region, status));
        });
    }

    private void applyUntilAccepted(GroupFile.@Nullable Disk disk) throws IOException {
        RecordingContext.retryStep(() -> {
            ApplyResult.GroupChange result = applyDisk(activeRegion, disk);
            if (!List.of(ApplyResult.Change.CREATED, ApplyResult.Change.UPDATED, ApplyResult.Change.UNCHANGED)
                    .contains(result.change())) {
                throw new IOException("cannot apply disk=%s: %s".formatted(disk, result));
            }
            return result;
        });
    }

    private ApplyResult.GroupChange applyDisk(String region, GroupFile.@Nullable Disk disk) {
        List<GroupFile.Disk> disks = Stream.concat(
                        Stream.of(new GroupFile.Disk("kept", "4KiB")), Stream.ofNullable(disk))
                .toList();
        var definition = new GroupFile.Group(
                group,
                region,
                null,
                Recorder.RPO.toSeconds() + "s",
                null,
                null,
                List.of(new GroupFile.Server("server", null, null, null, null, disks)));
        return context.client
                .getRegion(region)
                .applyGroups(new ApplyRequest(List.of(definition), null), false, true, true)
                .results()
                .getFirst();
    }

    /** A repeated request can make several backups, and the peer's copies of earlier ones can arrive at any time. */
    private String findNewBackupId() throws IOException {
        List<String> backupIds = context.readDetail(group, activeRegion).backups().stream()
                .filter(backup -> backup.cause() == Backup.Cause.REMOVE_DISKS
                        && backup.region().equals(activeRegion))
                .map(BackupView::id)
                .filter(seenBackupIds::add)
                .toList();
        if (backupIds.isEmpty()) {
            throw new IOException("the removal of a disk of group=%s left no backup".formatted(group));
        }
        return backupIds.getLast();
    }

    private void writeValue(long value) throws IOException {
        String exportName =
                "%s/%s@%d".formatted(group, DISK_NAME, readStatus(activeRegion).epoch());
        RecordingContext.retryStep(() -> {
            try (NbdClient disk = connectDisk(activeRegion, exportName)) {
                disk.write(0, ByteBuffer.allocate(Long.BYTES).putLong(value).array());
                return value;
            }
        });
    }

    private void recordRead(Cause cause, String region, String exportName, long expectedValue) throws IOException {
        boolean hasDisk = cause == Cause.BACKUP
                || requireNonNull(context.readDetail(group, region).spec())
                                .listDisks()
                                .size()
                        == 2;
        Long value = !hasDisk
                ? null
                : RecordingContext.retryStep(() -> {
                    try (NbdClient disk = connectDisk(region, exportName)) {
                        return ByteBuffer.wrap(disk.read(0, Long.BYTES)).getLong();
                    }
                });
        context.history.appendEvent(new Event.RemovedDiskRead(group, region, cause, expectedValue, value));
    }

    private GroupView.Status readStatus(String region) throws IOException {
        return requireNonNull(context.readDetail(group, region).group().status());
    }

    private String formatLiveExport() {
        return "read-only:%s/%s".formatted(group, DISK_NAME);
    }

    private NbdClient connectDisk(String region, String exportName) throws IOException {
        return NbdClient.connect(
                context.chooseGateway(region, random).nbdUrl(), exportName, DiskConnections.HANDSHAKE_TIMEOUT);
    }
}
