package dev.custody.lab.check.recording;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupDetail;
import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobView;
import dev.custody.api.model.PlanRow;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.check.history.Event;
import dev.custody.lab.check.history.Event.StaleClientProbe.Step;
import dev.custody.lab.local.Polling;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.PlannedCustody;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs one group's random failovers, plans, restores, drills, resizes, pauses, and changes to its backups. */
final class GroupOperations {
    private static final int SECTOR_BYTES = 512;
    private static final int MAX_GROWTH_SECTORS = 24;
    private static final int MAX_PAUSE_MILLIS = 8000;

    private final RecordingContext context;
    private final String group;
    private final GroupJobs jobs;
    private final Random random;
    private final CloneClient clone;

    GroupOperations(RecordingContext context, String group, GroupJobs jobs, Random random, AtomicInteger lastId) {
        this.context = context;
        this.group = group;
        this.jobs = jobs;
        this.random = random;
        this.clone = new CloneClient(context, group, jobs, random, lastId);
    }

    /** {@code newerRegion} has the higher epoch, by a status that may be out of date. */
    void runOperation(String newerRegion, boolean isSplit) throws IOException {
        String olderRegion = context.getPeerRegion(newerRegion);
        String anyRegion = random.nextBoolean() ? newerRegion : olderRegion;
        clone.exerciseClone();
        if (isSplit && random.nextBoolean()) {
            applyPlan(anyRegion);
            return;
        }
        switch (random.nextInt(18)) {
            case 0, 1, 2 -> jobs.runRequest(newerRegion, JobAction.FAILOVER, false);
            case 3, 4 -> growDisk(isSplit ? anyRegion : newerRegion);
            case 5 -> pauseMirror(newerRegion);
            case 6, 7 -> clone.startDrill(olderRegion);
            case 8, 9, 10 -> restoreInPlace(newerRegion);
            case 11, 12 -> useBackup(anyRegion, clone::restoreBackup);
            case 13 -> useBackup(anyRegion, this::copyAndDeleteRedundant);
            case 16, 17 -> failBackWithStaleClient(newerRegion);
            default -> useBackup(anyRegion, this::holdAndDelete);
        }
    }

    void finishClone() throws IOException {
        clone.finishClone();
    }

    private void applyPlan(String survivor) throws IOException {
        Map<String, PlannedCustody.Side> sides = new HashMap<>();
        for (String region : context.client.listRegionNames()) {
            GroupView.Status status = requireNonNull(context.findLatestStatus(group, region));
            if (status.state() == CustodyState.STANDBY) {
                return;
            }
            sides.put(region, new PlannedCustody.Side(status.state(), status.epoch()));
        }
        for (GroupJobs.Request step : jobs.createPlanRequests(new PlanRow(group, survivor, sides))) {
            jobs.runAttempts(List.of(step));
        }
    }

    private void pauseMirror(String region) throws IOException {
        if (jobs.runToCompletion(jobs.createRequest(region, JobAction.PAUSE_MIRROR, false)) != null) {
            Polling.sleepFor(Duration.ofMillis(random.nextInt(MAX_PAUSE_MILLIS)));
            RecordingContext.retryStep(() -> Optional.ofNullable(
                            jobs.runToCompletion(jobs.createRequest(region, JobAction.RESUME_MIRROR, false)))
                    .orElseThrow(() -> new IOException("mirroring of group=%s stays paused".formatted(group))));
        }
    }

    /** Like the command, it first copies a backup that only the standby region stores. */
    private void restoreInPlace(String region) throws IOException {
        useBackup(random.nextBoolean() ? region : context.getPeerRegion(region), backup -> {
            if (!backup.storedIn().equals(region)) {
                changeBackup(backup, JobAction.COPY_BACKUP);
            }
            restoreWhileAttached(region, backup);
        });
    }

    private void restoreWhileAttached(String region, BackupView backup) throws IOException {
        try (StaleClient client = attachStaleClient(region)) {
            if (client != null) {
                boolean restored = runAndAwaitSession(jobs.createUnforcedRestore(region, backup.id()));
                context.history.appendEvent(new Event.AttachedRestore(
                        group,
                        client.gateway().name(),
                        context.history.getIntervalSince(client.startMicros()),
                        restored));
            }
            JobTarget target = JobTarget.selectBackup(backup.id()).withUnreachablePeerAllowed(true);
            if (runAndAwaitSession(jobs.createRequest(region, JobAction.RESTORE_IN_PLACE, target)) && client != null) {
                client.reconnectAndWrite(context.chooseGateway(region, random), Step.WRITE_AFTER_FORCED_RESTORE);
            }
        }
        jobs.clearAttachments(group, region);
    }

    /** Stands {@code region} down and makes it active again, while one of its clients stays attached. */
    private void failBackWithStaleClient(String region) throws IOException {
        try (StaleClient client = attachStaleClient(region)) {
            if (client != null
                    && runAndAwaitSession(jobs.createRequest(context.getPeerRegion(region), JobAction.TAKEOVER, true))
                    && jobs.runToCompletion(jobs.createRequest(region, JobAction.RESYNC, false)) != null
                    && runAndAwaitSession(jobs.createRequest(region, JobAction.TAKEOVER, true))) {
                client.reconnectAndWrite(context.chooseGateway(region, random), Step.WRITE_AFTER_TAKEOVER);
            }
        }
        jobs.clearAttachments(group, region);
    }

    private @Nullable StaleClient attachStaleClient(String region) {
        return StaleClient.tryAttach(
                context, group, context.chooseGateway(region, random), group + "/" + GroupDefinitions.GROWING_DISK);
    }

    /** Returns whether the request, which begins an epoch, is done. */
    private boolean runAndAwaitSession(GroupJobs.Request request) throws IOException {
        JobView.Result result = jobs.runToCompletion(request);
        if (result != null) {
            context.awaitSession(group, requireNonNull(result.epoch()));
        }
        return result != null;
    }

    /** After half of the copies, both regions are asked at once to delete theirs if the peer keeps its own. */
    private void copyAndDeleteRedundant(BackupView backup) throws IOException {
        changeBackup(backup, JobAction.COPY_BACKUP);
        if (random.nextBoolean()) {
            return;
        }
        if (!backup.isOriginal()) {
            // An automatic copy exists before the history has an image of its original, which may be the one deleted.
            for (BackupView original :
                    context.readDetail(group, backup.region()).backups()) {
                if (original.id().equals(backup.id())) {
                    context.recordBackupImage(original, random);
                }
            }
        }
        List<String> regions = context.client.listRegionNames();
        jobs.runAttempts(regions.stream()
                .map(region -> jobs.createRequest(
                        region, JobAction.DELETE_BACKUP, JobTarget.selectRedundantBackup(backup.id())))
                .toList());
        List<String> storingRegions = new ArrayList<>();
        for (String region : regions) {
            if (context.readDetail(group, region).backups().stream()
                    .anyMatch(stored -> stored.id().equals(backup.id()))) {
                storingRegions.add(region);
            }
        }
        context.history.appendEvent(new Event.RemainingCopies(group, backup.id(), storingRegions));
    }

    private void holdAndDelete(BackupView backup) throws IOException {
        changeBackup(backup, random.nextInt(3) == 0 ? JobAction.HOLD_BACKUP : JobAction.UNHOLD_BACKUP);
        changeBackup(backup, JobAction.DELETE_BACKUP);
    }

    private void changeBackup(BackupView backup, JobAction action) throws IOException {
        jobs.runAttempts(List.of(jobs.createRequest(backup.storedIn(), action, JobTarget.selectBackup(backup.id()))));
    }

    /** The backup is read first, so that the history has its content even if it is then deleted. */
    private void useBackup(String region, ParallelTasks.Task<BackupView> operation) throws IOException {
        List<BackupView> backups = context.readDetail(group, region).backups();
        if (!backups.isEmpty()) {
            BackupView backup = backups.get(random.nextInt(backups.size()));
            context.recordBackupImage(backup, random);
            operation.runTask(backup);
        }
    }

    /** Fills the added range, so that growth after a stand-down or a restore would expose what either left behind. */
    private void growDisk(String region) throws IOException {
        GroupDetail detail = context.readDetail(group, region);
        if (requireNonNull(detail.group().status()).state() != CustodyState.ACTIVE) {
            return;
        }
        long oldBytes = requireNonNull(detail.spec()).listDisks().getLast().sizeBytes();
        byte[] filler = new byte[SECTOR_BYTES * (1 + random.nextInt(MAX_GROWTH_SECTORS))];
        Arrays.fill(filler, (byte) 1);
        long newBytes = oldBytes + filler.length;
        RecordingContext.retryStep(() -> applySize(region, newBytes));
        context.history.appendEvent(RecordingContext.retryStep(() -> {
            try (NbdClient disk = connectGrowingDisk(context.chooseGateway(region, random))) {
                byte[] added = disk.getSizeBytes() < newBytes ? new byte[0] : disk.read(oldBytes, filler.length);
                long nonZeroBytes = IntStream.range(0, added.length)
                        .filter(index -> added[index] != 0)
                        .count();
                return new Event.Resize(group, region, newBytes, disk.getSizeBytes(), nonZeroBytes);
            }
        }));
        try (NbdClient disk = connectGrowingDisk(context.chooseGateway(region, random))) {
            disk.write(oldBytes, filler);
        } catch (IOException _) {
            // The node is down or paused. No check depends on this write.
        }
    }

    private ApplyResult.Change applySize(String region, long sizeBytes) throws IOException {
        var file = new GroupFile(List.of(GroupDefinitions.defineGroup(group, region, sizeBytes, context.workload)));
        ApplyResult.GroupChange result = context.client
                .getRegion(region)
                .applyGroups(file, false)
                .results()
                .getFirst();
        if (result.change() != ApplyResult.Change.UPDATED && result.change() != ApplyResult.Change.UNCHANGED) {
            throw new IOException("cannot grow a disk: " + result);
        }
        return result.change();
    }

    private NbdClient connectGrowingDisk(Gateway gateway) throws IOException {
        return NbdClient.connect(
                gateway.nbdUrl(), group + "/" + GroupDefinitions.GROWING_DISK, DiskConnections.HANDSHAKE_TIMEOUT);
    }
}
