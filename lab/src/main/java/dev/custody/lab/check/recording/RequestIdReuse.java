package dev.custody.lab.check.recording;

import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Sends the IDs of a group's earlier requests again, with another action or to the other region. */
final class RequestIdReuse {
    private static final List<JobAction> ACTIONS =
            List.of(JobAction.TAKEOVER, JobAction.RELEASE, JobAction.RESYNC, JobAction.FAILOVER);

    private final RecordingContext context;
    private final GroupJobs jobs;
    private final Random random;
    private final List<GroupJobs.Request> reusingRequests = new ArrayList<>();

    RequestIdReuse(RecordingContext context, GroupJobs jobs, Random random) {
        this.context = context;
        this.jobs = jobs;
        this.random = random;
    }

    /** Follows every failover with a takeover in its target region, and a third of the other steps with any action. */
    void reuseRequestId() throws IOException {
        List<GroupJobs.Request> requests =
                jobs.listRequests().stream().filter(jobs::hasResult).toList();
        if (requests.isEmpty()) {
            return;
        }
        GroupJobs.Request latest = requests.getLast();
        if (latest.action() == JobAction.FAILOVER) {
            runRequest(latest.requestId(), context.getPeerRegion(latest.region()), JobAction.TAKEOVER);
        } else if (random.nextInt(3) == 0) {
            GroupJobs.Request earlier = random.nextBoolean() ? latest : requests.get(random.nextInt(requests.size()));
            runRequest(
                    earlier.requestId(),
                    random.nextInt(3) == 0 ? earlier.region() : context.getPeerRegion(earlier.region()),
                    ACTIONS.get(random.nextInt(ACTIONS.size())));
        }
    }

    /** Retries the request that has these three values, if there is one. */
    private void runRequest(String requestId, String region, JobAction action) throws IOException {
        GroupJobs.Request request = Stream.concat(jobs.listRequests().stream(), reusingRequests.stream())
                .filter(other -> other.requestId().equals(requestId)
                        && other.region().equals(region)
                        && other.action() == action)
                .findFirst()
                .orElse(null);
        if (request == null) {
            request =
                    new GroupJobs.Request(requestId, region, action, false, JobTarget.NONE, null, new AtomicInteger());
            reusingRequests.add(request);
        }
        jobs.runAttempts(List.of(request));
    }
}
