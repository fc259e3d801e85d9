package dev.custody.cli.client;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.JobView;
import dev.custody.model.JobAction;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Looks for a request ID in both regions, each of which can compare it only with its own jobs. */
public final class RequestIdCheck {
    /** A takeover must not wait for a lost region. */
    private static final Duration TAKEOVER_LOOKUP_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(5);

    private RequestIdCheck() {}

    /** Throws a conflict if a job of another action has the order's ID, unless the order repeats a job that exists too. */
    public static void checkAction(ClusterClient cluster, JobRunner.Order order) {
        List<CompletableFuture<Optional<JobView>>> lookups = cluster.listRegionNames().stream()
                .map(regionName -> startLookup(cluster.getRegion(regionName), order))
                .toList();
        List<JobView> jobs =
                lookups.stream().flatMap(lookup -> lookup.join().stream()).toList();
        if (!jobs.isEmpty() && jobs.stream().noneMatch(job -> job.action() == order.action())) {
            JobView job = jobs.getFirst();
            throw new ApiException(
                    ApiError.Code.REQUEST_ID_CONFLICT,
                    "request ID \"%1$s\" already belongs to a %2$s job in %3$s; use a new request ID; see `custody job show %1$s`"
                            .formatted(order.requestId(), job.action().name().toLowerCase(Locale.ROOT), job.region()));
        }
    }

    /** The submission that follows reports the errors of the regions that it needs. */
    private static CompletableFuture<Optional<JobView>> startLookup(ApiClient region, JobRunner.Order order) {
        Duration timeout = order.action() == JobAction.TAKEOVER ? TAKEOVER_LOOKUP_TIMEOUT : LOOKUP_TIMEOUT;
        return CompletableFuture.supplyAsync(() -> region.findJob(order.requestId()), BackgroundTasks.EXECUTOR)
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> Optional.empty());
    }
}
