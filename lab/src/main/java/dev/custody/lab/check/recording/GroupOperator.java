package dev.custody.lab.check.recording;

import dev.custody.api.model.GroupView;
import dev.custody.lab.local.Polling;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Changes one group's custody at random, including requests that must be refused and repeats of old request IDs. */
final class GroupOperator {
    private static final int MAX_DELAY_MILLIS = 5000;

    private final RecordingContext context;
    private final String group;
    private final GroupJobs jobs;
    private final Random random;
    private final RequestIdReuse idReuse;
    private final @Nullable GroupOperations operations;

    /** With {@code operations}, each of the steps is more likely to be one of those than a change of custody. */
    GroupOperator(
            RecordingContext context,
            String group,
            GroupJobs jobs,
            Random random,
            @Nullable GroupOperations operations) {
        this.operations = operations;
        this.context = context;
        this.group = group;
        this.jobs = jobs;
        this.random = random;
        this.idReuse = new RequestIdReuse(context, jobs, new Random(group.hashCode()));
    }

    void operateUntilStopped() throws IOException {
        List<String> regions = context.client.listRegionNames();
        while (!context.isWorkloadStopped()) {
            Polling.sleepFor(
                    Duration.ofMillis(random.nextInt(operations == null ? MAX_DELAY_MILLIS : MAX_DELAY_MILLIS / 3)));
            GroupView.Status first = context.findLatestStatus(group, regions.getFirst());
            GroupView.Status second = context.findLatestStatus(group, regions.getLast());
            if (first == null || second == null) {
                continue;
            }
            String newerRegion = isNewer(first, second) ? regions.getFirst() : regions.getLast();
            boolean isSplit = first.state() != CustodyState.STANDBY && second.state() != CustodyState.STANDBY;
            if (isSplit && context.workload.usesBranchOperations() && random.nextInt(3) > 0) {
                new BranchOperator(context, group, jobs, random).operateSplitGroup(newerRegion);
            } else if (operations != null && random.nextInt(4) < (isSplit ? 2 : 3)) {
                operations.runOperation(newerRegion, isSplit);
            } else if (isSplit) {
                operateSplitGroup(newerRegion, context.getPeerRegion(newerRegion));
            } else {
                operateMirroredGroup(newerRegion, context.getPeerRegion(newerRegion));
            }
            idReuse.reuseRequestId();
            if (random.nextInt(3) == 0) {
                retryRequest();
            }
        }
        if (operations != null) {
            operations.finishClone();
        }
    }

    /** Orders two records by epoch. At the same epoch, the one that holds custody is the newer. */
    static boolean isNewer(GroupView.Status first, GroupView.Status second) {
        return first.epoch() == second.epoch() ? first.state() != CustodyState.STANDBY : first.epoch() > second.epoch();
    }

    private void operateSplitGroup(String newerRegion, String olderRegion) throws IOException {
        switch (random.nextInt(16)) {
            case 0 -> runInBothRegions(JobAction.TAKEOVER);
            case 1 -> runInBothRegions(JobAction.RESYNC);
            case 2 -> jobs.runRequest(olderRegion, JobAction.TAKEOVER, true);
            case 3 -> jobs.runRequest(newerRegion, JobAction.RESYNC, false);
            case 4 -> jobs.runRequest(olderRegion, JobAction.RELEASE, false);
            case 5 -> jobs.runRequest(olderRegion, JobAction.RESEED, false);
            case 6 ->
                jobs.runAttempts(List.of(
                        jobs.createRequest(olderRegion, JobAction.RESYNC, false),
                        jobs.createRequest(olderRegion, JobAction.TAKEOVER, true)));
            case 7 -> jobs.runRequest(newerRegion, JobAction.TAKEOVER, true);
            default -> jobs.runRequest(olderRegion, JobAction.RESYNC, false);
        }
    }

    private void operateMirroredGroup(String activeRegion, String standbyRegion) throws IOException {
        switch (random.nextInt(12)) {
            case 0 -> runInBothRegions(JobAction.TAKEOVER);
            case 1 -> jobs.runRequest(activeRegion, JobAction.RESYNC, false);
            case 2 -> {
                jobs.runRequest(activeRegion, JobAction.RELEASE, false);
                jobs.runRequest(standbyRegion, JobAction.TAKEOVER, random.nextBoolean());
            }
            case 3 -> jobs.runRequest(standbyRegion, JobAction.TAKEOVER, false);
            case 4 -> jobs.runRequest(activeRegion, JobAction.TAKEOVER, false);
            case 5, 6, 7 -> {
                // The mirror gets time to catch up, so that the next takeover tests a small reported lag.
            }
            default -> jobs.runRequest(standbyRegion, JobAction.TAKEOVER, true);
        }
    }

    private void runInBothRegions(JobAction action) throws IOException {
        jobs.runAttempts(context.client.listRegionNames().stream()
                .map(region -> jobs.createRequest(region, action, action == JobAction.TAKEOVER))
                .toList());
    }

    private void retryRequest() throws IOException {
        List<GroupJobs.Request> requests = jobs.listRequests();
        if (!requests.isEmpty()) {
            int index = random.nextBoolean() ? requests.size() - 1 : random.nextInt(requests.size());
            jobs.runAttempts(List.of(requests.get(index)));
        }
    }
}
