package dev.custody.lab.check.recording;

import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupHistory;
import dev.custody.api.model.GroupView;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.Deadline;
import dev.custody.group.primary.StateLimits;
import dev.custody.lab.check.history.Event;
import dev.custody.lab.check.history.Event.CustodyLog;
import dev.custody.lab.check.history.Event.FinalImage;
import dev.custody.lab.local.Polling;
import dev.custody.model.Backup;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Protection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;

/** Audits one group: resolves any split, and records both regions' disks, backups and custody changes. */
final class GroupAudit {
    private final RecordingContext context;
    private final String group;
    private final GroupJobs jobs;
    private final Random random;

    GroupAudit(RecordingContext context, String group, GroupJobs jobs, Random random) {
        this.context = context;
        this.group = group;
        this.jobs = jobs;
        this.random = random;
    }

    void recordFinalState() throws IOException {
        String activeRegion = RecordingContext.retryStep(() -> reprotectGroup(true));
        String standbyRegion = context.getPeerRegion(activeRegion);
        recordFinalImage(activeRegion);
        RecordingContext.retryStep(() -> changeState(activeRegion, JobAction.RELEASE, CustodyState.RELEASED));
        RecordingContext.retryStep(() -> changeState(standbyRegion, JobAction.TAKEOVER, CustodyState.ACTIVE));
        recordFinalImage(RecordingContext.retryStep(() -> reprotectGroup(true)));
        for (String region : context.client.listRegionNames()) {
            awaitSecondCopies(region);
        }
        for (String region : context.client.listRegionNames()) {
            recordBackupsAndLog(region);
        }
    }

    void awaitProtection() throws IOException {
        RecordingContext.retryStep(() -> reprotectGroup(false));
    }

    void takeOverStandby() throws IOException {
        for (String region : context.client.listRegionNames()) {
            GroupView.Status status = RecordingContext.retryStep(() -> getStatus(region));
            while (status.state() == CustodyState.STANDBY) {
                jobs.runRequest(region, JobAction.TAKEOVER, true);
                status = RecordingContext.retryStep(() -> getStatus(region));
            }
            context.awaitSession(group, status.epoch());
        }
    }

    /** Returns the active region if the group is protected. Otherwise takes the next step, and throws. */
    private String reprotectGroup(boolean requiresZeroAge) throws IOException {
        List<String> regions = context.client.listRegionNames();
        GroupView.Status first = getStatus(regions.getFirst());
        GroupView.Status second = getStatus(regions.getLast());
        boolean firstIsNewer = GroupOperator.isNewer(first, second);
        String survivorRegion = firstIsNewer ? regions.getFirst() : regions.getLast();
        GroupView.Status survivor = firstIsNewer ? first : second;
        GroupView.Status loser = firstIsNewer ? second : first;
        if (survivor.state() == CustodyState.RELEASED) {
            jobs.runRequest(survivorRegion, JobAction.TAKEOVER, false);
        } else if (loser.state() != CustodyState.STANDBY) {
            String loserRegion = context.getPeerRegion(survivorRegion);
            if (context.readDetail(group, loserRegion).backups().size() >= StateLimits.MAX_STAND_DOWN_BACKUP_COUNT) {
                deleteCheckedBackup(loserRegion);
            }
            jobs.standDown(loserRegion);
        } else if (survivor.protection() == Protection.PROTECTED
                && (!requiresZeroAge || Objects.equals(survivor.ageSeconds(), 0.0))
                && !survivor.splitBrainRisk()
                && !loser.splitBrainRisk()) {
            return survivorRegion;
        }
        throw new IOException(
                "not protected: region=%s has %s, and its peer %s".formatted(survivorRegion, survivor, loser));
    }

    private GroupView.Status changeState(String region, JobAction action, CustodyState expectedState)
            throws IOException {
        jobs.runRequest(region, action, false);
        GroupView.Status status = getStatus(region);
        if (status.state() != expectedState) {
            throw new IOException("region=%s has %s, expected state=%s".formatted(region, status, expectedState));
        }
        return status;
    }

    private void recordFinalImage(String region) throws IOException {
        context.history.appendEvent(RecordingContext.retryStep(() -> {
            long epoch = getStatus(region).epoch();
            try (var disks = DiskConnections.connectGroup(
                    context.workload, context.chooseGateway(region, random), group, epoch)) {
                return new FinalImage(group, region, epoch, disks.readImage());
            }
        }));
    }

    private void awaitSecondCopies(String region) throws IOException {
        List<String> missingIds = context.readDetail(group, region).backups().stream()
                .filter(backup -> backup.cause() == Backup.Cause.STAND_DOWN && !jobs.hasDeleted(backup.id()))
                .map(BackupView::id)
                .collect(Collectors.toCollection(ArrayList::new));
        Deadline deadline = new Deadline(RecordingContext.STALL_TIMEOUT);
        while (!missingIds.isEmpty() && !deadline.hasExpired()) {
            Polling.sleepFor(RecordingContext.RETRY_INTERVAL);
            List<BackupView> copies =
                    context.readDetail(group, context.getPeerRegion(region)).backups();
            copies.forEach(copy -> missingIds.remove(copy.id()));
            if (!missingIds.isEmpty() && copies.size() >= StateLimits.MAX_BACKUP_COUNT) {
                deleteCheckedBackup(context.getPeerRegion(region));
            }
        }
        context.history.appendEvent(new Event.AwaitedCopies(group, region, missingIds));
    }

    /**
     * Tries to delete one backup in a region that has reached a limit on their number. That excuses no check: the backup is
     * read first, and a stand-down's is chosen only if both regions store it.
     */
    private void deleteCheckedBackup(String region) throws IOException {
        List<String> peerIds = context.readDetail(group, context.getPeerRegion(region)).backups().stream()
                .map(BackupView::id)
                .toList();
        List<BackupView> candidates = context.readDetail(group, region).backups().stream()
                .filter(backup ->
                        !backup.held() && (backup.cause() != Backup.Cause.STAND_DOWN || peerIds.contains(backup.id())))
                .toList();
        if (!candidates.isEmpty()) {
            BackupView backup = candidates.get(random.nextInt(candidates.size()));
            context.recordBackupImage(backup, random);
            jobs.runToCompletion(
                    jobs.createRequest(region, JobAction.DELETE_BACKUP, JobTarget.selectBackup(backup.id())));
        }
    }

    private void recordBackupsAndLog(String region) throws IOException {
        ApiClient api = context.client.getRegion(region);
        List<BackupView> backups = context.readDetail(group, region).backups();
        for (BackupView backup : backups) {
            context.recordBackupImage(backup, random);
        }
        context.history.appendEvent(new Event.StoredBackups(
                group, region, backups.stream().map(BackupView::id).toList()));
        GroupHistory log = RecordingContext.retryStep(
                () -> api.findHistory(group).orElseThrow(() -> RecordingContext.createUnavailable(group, region)));
        context.history.appendEvent(new CustodyLog(group, region, log.events()));
    }

    private GroupView.Status getStatus(String region) throws IOException {
        GroupView.Status status = context.sampleStatuses(region, List.of(group)).get(group);
        if (status == null) {
            throw RecordingContext.createUnavailable(group, region);
        }
        return status;
    }
}
