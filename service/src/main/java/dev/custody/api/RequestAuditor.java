package dev.custody.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.ChangeCount;
import dev.custody.api.model.GroupRecoveryView;
import dev.custody.api.model.RequestHeaders;
import dev.custody.api.model.ServerChangeView;
import dev.custody.control.AuditTrail;
import dev.custody.control.ChangeRequestCounter;
import dev.custody.model.AuditEvent;
import dev.custody.model.HandoverStatus;
import dev.custody.model.Names;
import dev.custody.model.RefusalReason;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records each changing request before it runs, so a request that cannot be recorded changes nothing, and runs it once for its request ID. It reads only
 * the conventions that all routes share, and therefore covers a new route without any code for it.
 */
record RequestAuditor(AuditTrail trail, ChangeRequestCounter changes, Lock changeLock, PauseMonitor pauses) {
    private static final Logger LOG = LoggerFactory.getLogger(RequestAuditor.class);
    private static final String REQUEST_ID = "request_id";
    private static final String DRY_RUN = "dry_run";
    private static final int MAX_DETAIL_LENGTH = 1000;

    void runAudited(Route route, String action, Context context) throws Exception {
        ApiCall call = new ApiCall(context);
        var arrival = new ChangeRequest.Arrival(pauses.getMonotonicMillis(), readArrivalCount(route, context));
        BodySummary body = call.summarizeBody(MAX_DETAIL_LENGTH);
        if (call.getFlag(DRY_RUN) || (body.dryRun() && route.path().equals(JobRoutes.JOBS_PATH))) {
            // A dry run stores no record. That of an apply reads it, because its client then changes both regions.
            runOnce(
                    route,
                    context,
                    route.path().equals(GroupRoutes.APPLY_PATH) ? context.header(RequestHeaders.REQUEST_ID) : null);
            return;
        }
        String requestId = resolveRequestId(context, body);
        call.setRequestId(requestId);
        admitChange(route, context, arrival);
        var event = new AuditEvent(
                UUID.randomUUID().toString(),
                System.currentTimeMillis(),
                call.getCaller().name(),
                action,
                requestId,
                null,
                AuditEvent.STARTED,
                describeRequest(context, body));
        LOG.info("request action={} actor={} request_id={}", action, event.actor(), event.requestId());
        Consumer<String> recordOutcome =
                route.servedWhileStarting() ? deferEvent(call, event) : trail.recordEvent(event);
        try {
            runOnce(route, context, body.requestId() == null ? context.header(RequestHeaders.REQUEST_ID) : requestId);
        } catch (Exception failure) {
            recordOutcome.accept(ApiServer.classifyError(failure).name().toLowerCase(Locale.ROOT));
            throw failure;
        }
        recordOutcome.accept(
                call.isRepeated()
                        ? AuditEvent.REPEATED
                        : classifyResponse(context.attribute(Route.RESPONSE_ATTRIBUTE)));
        if (context.attribute(Route.RESPONSE_ATTRIBUTE) instanceof ApplyResult apply) {
            recordRejections(event, apply);
        }
    }

    /** No group logs an apply that it rejects, so the reasons are recorded here. */
    private void recordRejections(AuditEvent request, ApplyResult apply) {
        List<AuditEvent> events = apply.results().stream()
                .filter(result ->
                        result.change() == ApplyResult.Change.REFUSED || result.change() == ApplyResult.Change.FAILED)
                .map(result -> new AuditEvent(
                        UUID.randomUUID().toString(),
                        System.currentTimeMillis(),
                        request.actor(),
                        request.action(),
                        request.requestId(),
                        result.group(),
                        result.change().name().toLowerCase(Locale.ROOT),
                        describeRejection(result)))
                .toList();
        if (!events.isEmpty()) {
            trail.submitEvents(events, () -> {});
        }
    }

    private static String describeRejection(ApplyResult.GroupChange result) {
        RefusalReason reason = result.reason();
        String prefix = reason == null ? "" : reason.name().toLowerCase(Locale.ROOT) + ": ";
        return AuditEvent.formatDetail(prefix + result.message(), MAX_DETAIL_LENGTH);
    }

    /** A route that is served without a quorum cannot wait for the trail, which needs one. It stores the event once it has one. */
    private Consumer<String> deferEvent(ApiCall call, AuditEvent event) {
        var latestEvent = new AtomicReference<>(event);
        call.setAuditRecorder(() -> {
            var _ = trail.recordEvent(requireNonNull(latestEvent.get()));
        });
        return outcome -> {
            AuditEvent finished = event.withOutcome(outcome);
            latestEvent.set(finished);
            trail.submitEvents(List.of(finished), () -> {});
        };
    }

    /** {@code suppliedId} is null if the client has given the request no ID. A job's ID does not identify a request about that job. */
    private void runOnce(Route route, Context context, @Nullable String suppliedId) throws Exception {
        RepeatPolicy policy = requireNonNull(route.repeatPolicy());
        if (suppliedId == null
                || suppliedId.equals(context.pathParamMap().get(REQUEST_ID))
                || policy == RepeatPolicy.JOIN_JOB
                || policy == RepeatPolicy.UNRECORDED) {
            route.handler().handle(context);
            return;
        }
        var call = new ApiCall(context);
        var request = new RecordedRequest(
                changes,
                policy,
                ApiException.validateInput(() -> Names.checkId("request", suppliedId)),
                route.path() + new TreeMap<>(context.pathParamMap()),
                policy == RepeatPolicy.REPLAY_RESPONSE ? call.digestParameters() : 0);
        String firstResponse = request.findFirstResponse();
        if (firstResponse != null) {
            call.markRepeated();
            context.contentType(ContentType.APPLICATION_JSON).result(firstResponse.getBytes(UTF_8));
            return;
        }
        call.setRecordedRequest(request);
        try {
            route.handler().handle(context);
        } catch (Exception failure) {
            request.recordFailure(ApiServer.classifyError(failure));
            throw failure;
        }
    }

    /** A group file can take long to arrive. Concurrent jobs for one group are plain use, and must not supersede each other. */
    private @Nullable Integer readArrivalCount(Route route, Context context) {
        boolean isUnguardedApply = route.path().equals(GroupRoutes.APPLY_PATH)
                && context.header(ChangeCount.HEADER) == null
                && !new ApiCall(context).getFlag(DRY_RUN);
        return isUnguardedApply ? changes.readLatestCount() : null;
    }

    private void admitChange(Route route, Context context, ChangeRequest.Arrival arrival) {
        if (route.servedWhileStarting()) {
            ChangeRequest.checkClientConnected(context);
            return;
        }
        new ApiCall(context).setChange(new ChangeRequest(context, changes, changeLock, pauses, arrival));
    }

    /** A response with status 200 can report groups that were refused or have failed. */
    private static String classifyResponse(@Nullable Object response) {
        Stream<Enum<?>> outcomes = switch (response) {
            case ApplyResult apply -> apply.results().stream().map(ApplyResult.GroupChange::change);
            case GroupRecoveryView recovery -> recovery.results().stream().map(GroupRecoveryView.Result::outcome);
            case null, default -> Stream.empty();
        };
        return outcomes.map(outcome -> outcome.name().toLowerCase(Locale.ROOT))
                .filter(List.of("refused", "failed")::contains)
                .findFirst()
                .orElse(isUnfinished(response) ? AuditEvent.ACCEPTED : AuditEvent.DONE);
    }

    private static boolean isUnfinished(@Nullable Object response) {
        return switch (response) {
            case ApplyResult apply ->
                apply.results().stream().anyMatch(result -> result.change() == ApplyResult.Change.STOPPING);
            case ServerChangeView change -> {
                HandoverStatus move = change.server().handover();
                yield move != null
                        && (move.kind() != HandoverStatus.Kind.EXTERNAL
                                || move.phase() == HandoverStatus.Phase.PENDING);
            }
            case null, default -> false;
        };
    }

    private static String resolveRequestId(Context context, BodySummary body) {
        String requestId = Stream.of(
                        body.requestId(),
                        context.pathParamMap().get(REQUEST_ID),
                        context.header(RequestHeaders.REQUEST_ID))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> UUID.randomUUID().toString());
        return ApiException.validateInput(() -> Names.checkId("request", requestId));
    }

    private static String describeRequest(Context context, BodySummary body) {
        String text = context.path()
                + (context.queryString() == null ? "" : "?" + context.queryString())
                + (body.text().isEmpty() ? "" : " " + body.text());
        return AuditEvent.formatDetail(text, MAX_DETAIL_LENGTH);
    }
}
