package dev.custody.lab.check.recording;

import dev.custody.api.model.BackupView;
import dev.custody.api.model.JobView;
import dev.custody.lab.check.history.CellRun;
import dev.custody.lab.check.history.Event;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates, uses and deletes one restored group or drill of a group at a time. A clone lasts for several of the
 * operator's steps, and the next one has the same name.
 */
final class CloneClient {
    private static final int MAX_STEP_COUNT = 4;
    private static final int ROUNDS_PER_STEP = 6;

    private record Clone(String name, String region, String requestId) {}

    private final RecordingContext context;
    private final String group;
    private final GroupJobs jobs;
    private final Random random;
    private final RoundGenerator generator;
    private @Nullable Clone current;
    private int remainingStepCount;

    /** The writes take their IDs from the group's {@code lastId}, so one that leaks into the group is recognised. */
    CloneClient(RecordingContext context, String group, GroupJobs jobs, Random random, AtomicInteger lastId) {
        this.context = context;
        this.group = group;
        this.jobs = jobs;
        this.random = random;
        this.generator = new RoundGenerator(random, lastId, context.workload.diskBytes());
    }

    /** A drill's first content is unknown, so it is read before any write. */
    void startDrill(String region) throws IOException {
        Clone clone = createClone(Names.formatDrillName(group), region, JobAction.START_DRILL, JobTarget.NONE);
        if (clone != null) {
            recordStep(clone, 0);
        }
    }

    /** The first writes race the background copy. */
    void restoreBackup(BackupView backup) throws IOException {
        String name = group + "-restored";
        Clone clone = createClone(
                name, backup.storedIn(), JobAction.RESTORE_AS_GROUP, new JobTarget(backup.id(), name, false));
        if (clone != null) {
            recordStep(clone, ROUNDS_PER_STEP);
        }
    }

    void exerciseClone() throws IOException {
        if (current != null && --remainingStepCount > 0) {
            recordStep(current, ROUNDS_PER_STEP);
        } else {
            finishClone();
        }
    }

    /** Reads a restored group in the other region if it can fail over, and then deletes the clone. */
    void finishClone() throws IOException {
        if (current == null) {
            return;
        }
        boolean isDrill = Names.isDrillName(current.name());
        boolean hasMoved = !isDrill && failOver(current);
        Clone clone = hasMoved
                ? new Clone(current.name(), context.getPeerRegion(current.region()), current.requestId())
                : current;
        current = null;
        recordStep(clone, 1);
        List<JobView.Result> allResults = new ArrayList<>();
        RecordingContext.retryStep(() -> {
            List<JobView.Result> results = jobs.runForClone(
                    clone.name(), clone.region(), isDrill ? JobAction.STOP_DRILL : JobAction.DELETE_GROUP);
            allResults.addAll(results);
            if (results.stream().anyMatch(result -> result.outcome() != Outcome.DONE)) {
                throw new IOException("cannot delete a clone: " + results);
            }
            return results;
        });
        if (!isDrill) {
            context.history.appendEvent(
                    new Event.DeletedClone(group, clone.requestId(), readDeletionBackup(clone, allResults)));
        }
    }

    /** Returns null if none of {@code results} names a backup. */
    private @Nullable List<CellRun> readDeletionBackup(Clone clone, List<JobView.Result> results) throws IOException {
        String backupId = results.stream()
                .map(JobView.Result::backupId)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        if (backupId == null) {
            return null;
        }
        return RecordingContext.retryStep(() -> {
            try (var disks = DiskConnections.connectBackup(
                    context.workload, context.chooseGateway(clone.region(), random), group, backupId)) {
                return disks.readImage();
            }
        });
    }

    private boolean failOver(Clone clone) throws IOException {
        return jobs.runForClone(clone.name(), clone.region(), JobAction.FAILOVER).stream()
                .anyMatch(result -> result.outcome() == Outcome.DONE);
    }

    /** Returns null if the request is refused. */
    private @Nullable Clone createClone(String name, String region, JobAction action, JobTarget target)
            throws IOException {
        GroupJobs.Request request;
        boolean isCreated;
        String exportName = name + "/" + CellCodec.formatDiskName(0);
        // The attach succeeds only if the current clone has the same name and region.
        try (StaleClient client =
                StaleClient.tryAttach(context, group, context.chooseGateway(region, random), exportName)) {
            finishClone();
            request = jobs.createRequest(region, action, target);
            isCreated = jobs.runToCompletion(request) != null;
            if (client != null) {
                client.recordStep(Event.StaleClientProbe.Step.UNFORCED_REUSE_OF_NAME, isCreated);
            }
        }
        if (isCreated || (jobs.wasRefusedForClients(request) && retryAfterClear(name, request))) {
            current = new Clone(name, region, request.requestId());
            remainingStepCount = 1 + random.nextInt(MAX_STEP_COUNT);
        }
        return current;
    }

    /** Returns whether the clone is created. A request that stayed refused for its clients could act at a later retry. */
    private boolean retryAfterClear(String name, GroupJobs.Request request) throws IOException {
        return RecordingContext.retryStep(() -> {
            jobs.clearAttachments(name, request.region());
            boolean isCreated = jobs.runToCompletion(request) != null;
            if (jobs.wasRefusedForClients(request)) {
                throw new IOException("clone=%s has clients after their entries were cleared".formatted(name));
            }
            return isCreated;
        });
    }

    /** After a failure all the rounds are repeated, which leaves the same content. */
    private void recordStep(Clone clone, int roundCount) throws IOException {
        List<List<CellRun>> rounds = Stream.generate(generator::generateRound)
                .limit(roundCount)
                .map(round ->
                        round.stream().map(RoundGenerator.PlannedWrite::cells).toList())
                .toList();
        List<CellRun> image = RecordingContext.retryStep(() -> {
            try (var disks = DiskConnections.connectClone(
                    context.workload, context.chooseGateway(clone.region(), random), group, clone.name())) {
                disks.fenceEarlierWriters();
                for (List<CellRun> round : rounds) {
                    DiskConnections.awaitReply(
                            CompletableFuture.allOf(
                                    round.stream().map(disks::writeCells).toArray(CompletableFuture[]::new)),
                            RecordingContext.STALL_TIMEOUT);
                }
                return disks.readImage();
            }
        });
        context.history.appendEvent(new Event.CloneStep(
                group, clone.requestId(), rounds.stream().flatMap(List::stream).toList(), image));
    }
}
