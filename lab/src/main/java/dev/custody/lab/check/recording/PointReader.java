package dev.custody.lab.check.recording;

import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupSelection;
import dev.custody.lab.check.history.Event;
import dev.custody.lab.local.Polling;
import dev.custody.model.Backup;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** Lists one group's scheduled points in one region, reads each, and locks some. */
final class PointReader {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration LOCK_DURATION = Duration.ofSeconds(25);
    private static final Duration MIN_CLAIM_DURATION = Duration.ofHours(3);

    private final RecordingContext context;
    private final String group;
    private final String region;
    private final Random random;
    private final GroupJobs jobs;
    private final Set<String> readIds = new HashSet<>();
    private final Set<String> failedReadIds = new HashSet<>();

    PointReader(RecordingContext context, String group, String region, Random random) {
        this.context = context;
        this.group = group;
        this.region = region;
        this.random = random;
        this.jobs = new GroupJobs(context, group);
    }

    void readUntilStopped() throws IOException {
        while (!context.isWorkloadStopped()) {
            for (BackupView point : recordListing()) {
                if (!readIds.contains(point.id()) && tryReadPoint(point) && random.nextInt(4) == 0) {
                    lockAndUnhold(point.id());
                }
            }
            Polling.sleepFor(POLL_INTERVAL);
        }
    }

    /**
     * Waits until the group, which is idle, has only its newest point, and those whose reader a node's failure has left with a claim.
     * That needs a failed read, or a failure in the moment after the read, which is allowed for one point.
     */
    void awaitExpiry() throws IOException {
        RecordingContext.retryStep(() -> {
            List<BackupView> points = recordListing().stream()
                    .filter(point -> !(isClaimed(point) && failedReadIds.contains(point.id())))
                    .collect(Collectors.toCollection(ArrayList::new));
            points.stream()
                    .filter(point -> isClaimed(point) && readIds.contains(point.id()))
                    .findFirst()
                    .ifPresent(points::remove);
            if (points.size() != 1) {
                throw new IOException("region=%s stores points=%s, expected one".formatted(region, points));
            }
            return points;
        });
    }

    private boolean isClaimed(BackupView point) {
        Long expiryTimeMillis = point.expiryTimeMillis();
        return expiryTimeMillis != null && expiryTimeMillis - point.sealTimeMillis() > MIN_CLAIM_DURATION.toMillis();
    }

    private List<BackupView> recordListing() throws IOException {
        return RecordingContext.retryStep(() -> {
            long startMicros = context.history.getNowMicros();
            BackupList list = context.client
                    .getRegion(region)
                    .queryBackups(GroupSelection.selectNames(List.of(group)), null, false, Backup.Cause.SCHEDULE);
            if (!list.unavailableGroups().isEmpty()) {
                throw RecordingContext.createUnavailable(group, region);
            }
            context.history.appendEvent(new Event.StoredPoints(
                    group,
                    region,
                    context.history.getIntervalSince(startMicros),
                    list.backups().stream().map(BackupView::id).toList()));
            return list.backups();
        });
    }

    private boolean tryReadPoint(BackupView point) {
        try (var disks = DiskConnections.connectBackup(
                context.workload, context.chooseGateway(region, random), group, point.id())) {
            context.history.appendEvent(new Event.PointImage(group, point, disks.readImage()));
            readIds.add(point.id());
            return true;
        } catch (IOException _) {
            // The point has expired, or the node is down and the next listing repeats the read.
            failedReadIds.add(point.id());
            return false;
        }
    }

    private void lockAndUnhold(String pointId) throws IOException {
        long startMicros = context.history.getNowMicros();
        if (runRequest(
                JobAction.HOLD_BACKUP,
                JobTarget.describeHold(true, null, LOCK_DURATION.toSeconds()).withBackup(pointId))) {
            context.history.appendEvent(new Event.PointLock(
                    group, region, pointId, context.history.getIntervalSince(startMicros), LOCK_DURATION.toMillis()));
            runRequest(JobAction.UNHOLD_BACKUP, JobTarget.ALL_COPIES.withBackup(pointId));
        }
    }

    /** Returns whether the request is done. */
    private boolean runRequest(JobAction action, JobTarget target) throws IOException {
        String requestId = "%s:%s:%s".formatted(target.backupId(), region, action);
        return jobs.runToCompletion(
                        new GroupJobs.Request(requestId, region, action, false, target, null, new AtomicInteger()))
                != null;
    }
}
