package dev.custody.api;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.Json;
import dev.custody.control.jobs.JobParameters;
import dev.custody.model.Digests;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** Validates the body of a job submission, and reduces it to the parameters that a retry must repeat. */
final class JobRequests {
    private static final Pattern CLIENT_USER = Pattern.compile("[^\\p{Cc}\\p{Cs}]{1,128}");
    private static final int MAX_ATTEMPT = 1_000_000;

    private JobRequests() {}

    static void checkRequest(JobRequest request) {
        ApiCall.checkPresent("request_id", request.requestId());
        ApiCall.checkPresent("action", request.action());
        ApiCall.checkPresent("groups", request.groups());
        checkRequestId(request.requestId());
        GroupFinder.checkSelection(request.groups());
        if (request.force() && request.action() != JobAction.TAKEOVER) {
            throw ApiException.createInvalidRequest("force applies only to action takeover");
        }
        if (request.clientUser() != null
                && !CLIENT_USER.matcher(request.clientUser()).matches()) {
            throw ApiException.createInvalidRequest(
                    "client_user: expected 1 to 128 characters without control characters or unpaired surrogates");
        }
        if (request.attempt() != null && (request.attempt() < 1 || request.attempt() > MAX_ATTEMPT)) {
            throw ApiException.createInvalidRequest(
                    "attempt: %d is outside the range 1 to %d".formatted(request.attempt(), MAX_ATTEMPT));
        }
    }

    static void checkRequestId(String requestId) {
        ApiException.validateInput(() -> Names.checkId("request", requestId));
    }

    static JobParameters deriveParameters(JobRequest request) {
        return new JobParameters(request.action(), request.force(), digestSelection(request.groups()));
    }

    /** The digest is stored with the job, so this canonical form must not change. */
    private static String digestSelection(GroupSelection selection) {
        List<Object> canonical = List.of(
                new TreeSet<>(selection.names()),
                new TreeMap<>(selection.selector()),
                selection.split(),
                selection.all());
        return HexFormat.of()
                .formatHex(
                        Digests.computeSha256(Json.MAPPER.valueToTree(canonical).toString()));
    }
}
