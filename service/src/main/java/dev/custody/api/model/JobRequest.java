package dev.custody.api.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/jobs}, sent to the region that is to change. The response is a {@link JobView}, at once.
 * A known {@code requestId} joins its job if {@code action}, {@code groups}, {@code force} and {@code target} are the same, and is a
 * {@code request_id_conflict} if not.
 *
 * @param requestId 1 to 128 letters, digits, '.', '_', ':' or '-', starting with a letter or digit
 * @param force for a takeover, or for a restore, a drill or a failover that is to ignore clients
 * @param dryRun evaluates the groups and stores nothing; the response is finished, and {@code done} means "would be
 *     accepted"
 * @param clientUser the login that the client claims, for the audit trail; the job's operator is the token's name
 * @param attempt if it exceeds the job's {@link JobView#attempt}, or is null, the job's {@code interrupted} and
 *     {@code peer_unreachable} groups are retried. Send 1 for a new request and the job's attempt plus 1 for a retry;
 *     resending either after a node failure then starts no further attempt.
 * @param priority for a resync or reseed: its transfers' priority on the link, in place of each group's own
 * @param plan takes the place of {@code groups} for a step of a resync plan
 * @param backups takes the place of {@code groups} and {@code target.backupId} for an action on many backups
 * @param confirmedGroups a new job takes only these of the selected groups, and refuses one whose epoch in this region
 *     differs from the value, unless that is null
 * @param peerEpochs for a new resync or reseed, the peer region's epochs that the client has seen, by group. A region
 *     cannot know them while the link is down
 * @param confirmedMessages for a new clear or restore in place, the message of each group's dry run. A group is refused
 *     if the client entries, the point, or the changes of its disks and servers differ by then
 */
public record JobRequest(
        String requestId,
        JobAction action,
        @Nullable GroupSelection groups,
        boolean force,
        boolean dryRun,
        @Nullable String clientUser,
        @Nullable Integer attempt,
        JobTarget target,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer priority,
        @Nullable List<PlanRow> plan,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BackupSelection backups,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, @Nullable Long> confirmedGroups,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, Long> peerEpochs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, String> confirmedMessages) {
    public JobRequest {
        target = requireNonNullElse(target, JobTarget.NONE);
    }

    public JobRequest(
            String requestId,
            JobAction action,
            GroupSelection groups,
            boolean force,
            boolean dryRun,
            @Nullable String clientUser,
            @Nullable Integer attempt) {
        this(
                requestId,
                action,
                groups,
                force,
                dryRun,
                clientUser,
                attempt,
                JobTarget.NONE,
                null,
                null,
                null,
                null,
                null,
                null);
    }
}
