package dev.custody.api;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.JobRequest;
import dev.custody.api.model.PlanRow;
import dev.custody.control.ChangeScope;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.PlannedCustody;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A region's part in a resync plan. A client sends the whole plan to both regions. Each stores a job for the takeovers that it has,
 * and one for its stand-downs, whose rows wait for the other region's takeovers.
 */
final class PlanSteps {
    private PlanSteps() {}

    /** Checks everything that does not depend on the region. */
    static void checkPlan(JobRequest request, List<PlanRow> rows) {
        boolean isTakeover = request.action() == JobAction.TAKEOVER;
        if ((!isTakeover && request.action() != JobAction.RESYNC) || request.force() || request.groups() != null) {
            throw ApiException.createInvalidRequest(
                    "plan applies only to actions takeover and resync, without groups and force");
        }
        if (isTakeover != request.requestId().endsWith(PlanRow.TAKEOVER_SUFFIX)) {
            throw ApiException.createInvalidRequest(
                    "request_id: expected ID%s for a plan's takeover, and ID for its resync"
                            .formatted(PlanRow.TAKEOVER_SUFFIX));
        }
        if (rows.isEmpty()) {
            throw ApiException.createInvalidRequest("plan: expected at least one row");
        }
        Set<String> groupNames = new HashSet<>();
        for (PlanRow row : rows) {
            checkRow(row);
            if (!groupNames.add(row.group())) {
                throw ApiException.createInvalidRequest("plan: group \"%s\" has two rows".formatted(row.group()));
            }
        }
        GroupFinder.checkSelection(PlanRow.selectGroups(rows));
    }

    /** Returns the job that precedes the resync {@code request} of a plan in {@code region}, or null if it has no takeover there. */
    static @Nullable JobRequest findTakeoverStep(JobRequest request, String region) {
        List<PlanRow> rows = request.plan();
        if (rows == null
                || request.action() != JobAction.RESYNC
                || rows.stream().noneMatch(row -> row.keep().equals(region) && row.needsTakeover())) {
            return null;
        }
        String requestId = request.requestId() + PlanRow.TAKEOVER_SUFFIX;
        JobRequests.checkRequestId(requestId);
        return new JobRequest(
                requestId,
                JobAction.TAKEOVER,
                null,
                false,
                false,
                request.clientUser(),
                request.attempt(),
                JobTarget.NONE,
                null,
                rows,
                null,
                null,
                null,
                null);
    }

    static ChangeScope deriveScope(JobRequest request) {
        return ChangeScope.createForJob(
                request.requestId(),
                JobAction.RESYNC,
                requireNonNull(request.plan()).stream().map(PlanRow::group));
    }

    /** Returns, by group name, the precondition of each step that {@code request} has in {@code region}. */
    static Map<String, PlannedCustody> listPreconditions(JobRequest request, List<PlanRow> rows, String region) {
        Map<String, PlannedCustody> preconditions = new HashMap<>();
        for (PlanRow row : rows) {
            if (!row.regions().containsKey(region)) {
                throw ApiException.createInvalidRequest(
                        "plan: the regions of group \"%s\" do not include %s".formatted(row.group(), region));
            }
            PlannedCustody.Side survivor = row.findSide(row.keep());
            PlannedCustody.Side loser = row.findSide(row.findLosingRegion());
            boolean survives = row.keep().equals(region);
            if (request.action() == JobAction.TAKEOVER && survives && row.needsTakeover()) {
                preconditions.put(row.group(), new PlannedCustody(survivor, loser, null));
            } else if (request.action() == JobAction.RESYNC && !survives) {
                String takeoverRequestId = row.needsTakeover() ? request.requestId() + PlanRow.TAKEOVER_SUFFIX : null;
                preconditions.put(row.group(), new PlannedCustody(loser, survivor, takeoverRequestId));
            }
        }
        return preconditions;
    }

    private static void checkRow(PlanRow row) {
        ApiCall.checkPresent("a row of plan", row);
        ApiCall.checkPresent("plan[].group", row.group());
        ApiCall.checkPresent("plan[].regions", row.regions());
        if (row.regions().size() != 2 || !row.regions().containsKey(row.keep())) {
            throw ApiException.createInvalidRequest(
                    "plan: group \"%s\" needs two regions, one of which is keep".formatted(row.group()));
        }
        for (PlannedCustody.Side side : row.regions().values()) {
            if (side == null || side.state() == null || side.state() == CustodyState.STANDBY || side.epoch() < 1) {
                throw ApiException.createInvalidRequest(
                        "plan: each region of group \"%s\" needs state active or released, and an epoch above 0"
                                .formatted(row.group()));
            }
        }
    }
}
