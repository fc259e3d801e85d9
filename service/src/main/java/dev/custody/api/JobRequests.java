package dev.custody.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.GroupFileValidator;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobPriorityRequest;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.Json;
import dev.custody.api.model.PlanRow;
import dev.custody.control.jobs.JobParameters;
import dev.custody.model.Digests;
import dev.custody.model.JobAction;
import dev.custody.model.JobAction.Trait;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.security.GroupPatterns;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates the body of a job submission, and reduces it to the parameters that a retry must repeat. */
final class JobRequests {
    private static final int MAX_MESSAGE_LENGTH = 16 << 10;
    private static final Pattern CLIENT_USER = Pattern.compile("[^\\p{Cc}\\p{Cs}]{1,128}");
    private static final Duration MAX_RETENTION = Duration.ofDays(36_500);
    private static final int MAX_ATTEMPT = 1_000_000;

    private JobRequests() {}

    static void checkRequest(JobRequest request) {
        ApiCall.checkPresent("request_id", request.requestId());
        ApiCall.checkPresent("action", request.action());

        checkRequestId(request.requestId());
        if (request.backups() != null) {
            checkBackups(request, request.backups());
        } else if (request.plan() == null) {
            ApiCall.checkPresent("groups", request.groups());
            GroupFinder.checkSelection(requireNonNull(request.groups()));
        } else {
            PlanSteps.checkPlan(request, request.plan());
        }
        checkParameters(request);
        checkTarget(request);
        CallerScope.checkGroup(request.target().newGroup());
        if (request.groups() == null && (request.confirmedGroups() != null || request.peerEpochs() != null)) {
            throw ApiException.createInvalidRequest("confirmed_groups and peer_epochs apply only together with groups");
        }
        checkPriority(request.action(), request.priority());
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

    /** An end that has passed is left to the groups, because a repeated request must still get its result. */
    static void checkHoldEnd(JobAction action, JobTarget target, Duration maxDuration, long nowMillis) {
        Long untilMillis = target.holdUntilMillis();
        Long seconds = target.holdSeconds();
        if (untilMillis == null && seconds == null) {
            return;
        }
        checkUse(action, "the end of a hold", true, JobAction.HOLD_BACKUP);
        if (untilMillis != null && seconds != null) {
            throw ApiException.createInvalidRequest(
                    "target.hold_until_millis and target.hold_seconds exclude each other");
        }
        boolean isInRange = seconds != null
                ? seconds > 0 && seconds <= maxDuration.toSeconds()
                : requireNonNull(untilMillis) > 0 && untilMillis - nowMillis <= maxDuration.toMillis();
        if (!isInRange) {
            throw ApiException.createInvalidRequest(
                    "the hold must end between now and %s, the limit that max_hold_duration sets"
                            .formatted(Instant.ofEpochSecond(nowMillis / 1_000).plus(maxDuration)));
        }
    }

    static void checkPriorityRequest(JobAction action, JobPriorityRequest request) {
        checkHasTransfers(action, "priority");
        if (request.reset() == (request.priority() != null)) {
            throw ApiException.createInvalidRequest("request body: expected either priority or reset");
        }
        checkPriority(action, request.priority());
        if (request.groups() != null) {
            GroupFinder.checkSelection(GroupSelection.selectNames(request.groups()));
        }
    }

    private static void checkPriority(JobAction action, @Nullable Integer priority) {
        checkUse(action, "priority", priority != null, Trait.STANDS_DOWN);
        if (priority != null && (priority < 1 || priority > GroupFileValidator.MAX_RANK)) {
            throw ApiException.createInvalidRequest(
                    "priority: %d is outside the range 1 to %d".formatted(priority, GroupFileValidator.MAX_RANK));
        }
    }

    static void checkHasTransfers(JobAction action, String subject) {
        checkUse(action, subject, true, Trait.STANDS_DOWN);
    }

    static void checkRequestId(String requestId) {
        ApiException.validateInput(() -> Names.checkId("request", requestId));
    }

    static JobParameters deriveParameters(JobRequest request) {
        BackupSelection backups = request.backups();
        GroupSelection groups = backups != null ? backups.selectGroups() : request.groups();
        GroupPatterns scope = CallerScope.getGroups();
        // Without names, tokens with other groups select other groups, so neither may join the other's job.
        String digest = groups == null || !groups.names().isEmpty() || scope.allowsAllGroups()
                ? digestSelection(request)
                : digestValues(List.of(digestSelection(request), new TreeSet<>(scope.patterns())));
        return new JobParameters(request.action(), request.force(), digest, request.target());
    }

    private static void checkBackups(JobRequest request, BackupSelection backups) {
        if (request.groups() != null
                || request.plan() != null
                || request.target().backupId() != null) {
            throw ApiException.createInvalidRequest("backups excludes groups, plan and target.backup_id");
        }
        if (!backups.hasCriteria()) {
            throw ApiException.createInvalidRequest(
                    "backups needs at least one of ids, created_by, cause, selector and empty");
        }
        if (backups.createdBy() != null) {
            checkRequestId(backups.createdBy());
        }
        GroupFinder.checkSelection(ApiException.validateInput(backups::selectGroups));
        Set<String> confirmedIds = backups.confirmedIds();
        if (confirmedIds != null) {
            ApiException.validateInput(new BackupSelection(confirmedIds, null, Map.of(), false)::selectGroups);
        }
    }

    private static void checkParameters(JobRequest request) {
        JobAction action = request.action();
        JobTarget target = request.target();
        checkUse(action, "force", request.force(), Trait.ACCEPTS_FORCE);
        checkUse(action, "backups", request.backups() != null, Trait.ACCEPTS_BACKUPS);
        checkUse(action, "peer_epochs", request.peerEpochs() != null, Trait.STANDS_DOWN);
        Map<String, String> messages = request.confirmedMessages();
        checkUse(
                action,
                "confirmed_messages",
                messages != null,
                JobAction.CLEAR_ATTACHMENTS,
                JobAction.RESTORE_IN_PLACE);
        if (messages != null
                && messages.values().stream()
                        .anyMatch(message -> message == null || message.length() > MAX_MESSAGE_LENGTH)) {
            throw ApiException.createInvalidRequest(
                    "confirmed_messages: expected strings of up to %d characters".formatted(MAX_MESSAGE_LENGTH));
        }
        checkUse(action, "target.at", target.at() != null, Trait.ACCEPTS_TIME);
        checkUse(action, "target.all_copies", target.allCopies(), Trait.ACCEPTS_ALL_COPIES);
        checkUse(action, "target.start_servers", target.startServers(), Trait.CREATES_CLONE);
        checkUse(action, "target.new_group", target.newGroup() != null, JobAction.RESTORE_AS_GROUP);
        checkUse(action, "target.require_peer_copy", target.requirePeerCopy(), JobAction.DELETE_BACKUP);
        checkUse(action, "target.restore_request_id", target.restoreRequestId() != null, JobAction.COPY_BACKUP);
        checkUse(action, "target.backup_in_peer", target.backupInPeer(), JobAction.RESTORE_IN_PLACE);
        checkUse(action, "target.allow_unreachable_peer", target.allowUnreachablePeer(), JobAction.RESTORE_IN_PLACE);
        checkUse(action, "target.expire_after_seconds", target.expireAfterSeconds() != null, JobAction.CREATE_BACKUP);
        checkUse(action, "target.local_only", target.localOnly(), JobAction.CREATE_BACKUP);
        checkUse(action, "target.quiesce", target.quiesce(), JobAction.CREATE_BACKUP);
        checkUse(action, "target.purge", target.purge(), JobAction.DELETE_GROUP);
    }

    private static void checkUse(JobAction action, String parameter, boolean isSet, Trait trait) {
        checkUse(
                action,
                parameter,
                isSet,
                Stream.of(JobAction.values())
                        .filter(candidate -> candidate.hasTrait(trait))
                        .toArray(JobAction[]::new));
    }

    private static void checkUse(JobAction action, String parameter, boolean isSet, JobAction... acceptingActions) {
        if (isSet && !List.of(acceptingActions).contains(action)) {
            String names = Stream.of(acceptingActions).map(JobAction::name).collect(Collectors.joining(", "));
            String phrase = acceptingActions.length == 1 ? " applies only to action " : " applies only to actions ";
            throw ApiException.createInvalidRequest(parameter + phrase + names.toLowerCase(Locale.ROOT));
        }
    }

    private static void checkTarget(JobRequest request) {
        JobAction action = request.action();
        JobTarget target = request.target();
        String backupId = target.backupId();
        if (target.at() != null) {
            checkPointTime(request, target.at());
        } else if (action.needsBackup() != (backupId != null || request.backups() != null)) {
            throw ApiException.createInvalidRequest(
                    "target.backup_id is required for the actions on a backup, and applies to no other");
        }
        if (backupId != null) {
            String groupName =
                    Names.findGroupOfBackup(ApiException.validateInput(() -> Names.checkId("backup", backupId)));
            if (groupName == null
                    || !GroupSelection.selectNames(List.of(groupName)).equals(request.groups())) {
                throw ApiException.createInvalidRequest(
                        "groups must name exactly the group of backup \"%s\"".formatted(backupId));
            }
        }
        if (target.allCopies() && target.requirePeerCopy()) {
            throw ApiException.createInvalidRequest("target.all_copies excludes target.require_peer_copy");
        }
        if (target.restoreRequestId() != null) {
            ApiCall.checkPresent("target.backup_id", backupId);
            checkRequestId(target.restoreRequestId());
        }
        Long retentionSeconds = target.expireAfterSeconds();
        if (retentionSeconds != null && (retentionSeconds < 1 || retentionSeconds > MAX_RETENTION.toSeconds())) {
            throw ApiException.createInvalidRequest("target.expire_after_seconds: %d is outside the range 1 to %d"
                    .formatted(retentionSeconds, MAX_RETENTION.toSeconds()));
        }
        if (action == JobAction.RESTORE_AS_GROUP) {
            ApiCall.checkPresent("target.new_group", target.newGroup());
            ApiException.validateInput(() -> Names.checkNewGroupName(target.newGroup()));
        }
    }

    private static void checkPointTime(JobRequest request, JobTarget.PointTime at) {
        JobAction action = request.action();
        GroupSelection groups = request.groups();
        if (groups == null
                || request.target().backupId() != null
                || request.target().backupInPeer()) {
            throw ApiException.createInvalidRequest(
                    "target.at needs groups, and excludes target.backup_id and target.backup_in_peer");
        }
        if (at.timeMillis() <= 0) {
            throw ApiException.createInvalidRequest(
                    "target.at.time_millis: %d is not a time after 1970".formatted(at.timeMillis()));
        }
        if (action == JobAction.RESTORE_AS_GROUP && groups.names().size() != 1) {
            throw ApiException.createInvalidRequest("groups must name exactly one group for action restore_as_group");
        }
    }

    /** The digest is stored with the job, so this canonical form must not change. */
    private static String digestSelection(JobRequest request) {
        if (request.plan() != null) {
            return PlanRow.digestRows(request.plan());
        }
        BackupSelection backups = request.backups();
        if (backups != null) {
            List<Object> values = new ArrayList<>(List.of(
                    new TreeSet<>(backups.ids()),
                    requireNonNullElse(backups.createdBy(), ""),
                    new TreeMap<>(backups.selector()),
                    backups.empty()));
            if (backups.cause() != null) {
                values.add(backups.cause());
            }
            return digestValues(values);
        }
        return digestGroups(requireNonNull(request.groups()));
    }

    static String digestGroups(GroupSelection groups) {
        return digestValues(
                List.of(new TreeSet<>(groups.names()), new TreeMap<>(groups.selector()), groups.split(), groups.all()));
    }

    private static String digestValues(List<Object> canonical) {
        return HexFormat.of()
                .formatHex(
                        Digests.computeSha256(Json.MAPPER.valueToTree(canonical).toString()));
    }
}
