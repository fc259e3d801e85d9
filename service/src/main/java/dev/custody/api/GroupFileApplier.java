package dev.custody.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyRequest;
import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.ApplyResult.Change;
import dev.custody.api.model.ApplyResult.GroupChange;
import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupFileValidator;
import dev.custody.api.model.GroupFileValidator.ValidGroup;
import dev.custody.api.model.Json;
import dev.custody.control.ChangeScope;
import dev.custody.control.NodeStatus;
import dev.custody.control.Region;
import dev.custody.control.RegionException;
import dev.custody.custody.Refusal;
import dev.custody.group.backup.DiskOrigins;
import dev.custody.group.backup.RetainedDisks;
import dev.custody.group.command.ServerCheck;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.Digests;
import dev.custody.model.DiskSource;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.Outcome;
import dev.custody.model.Placement;
import dev.custody.model.RecoveryState;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionHosts;
import dev.custody.model.RegionPair;
import dev.custody.model.ServerSpec;
import dev.custody.model.ServerStopText;
import dev.custody.model.SpecDifference;
import dev.custody.model.SpecEffect;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a group file to this region. Every group is checked before any is changed. */
final class GroupFileApplier {
    /** Covers the election of a new group's first primary. */
    private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(30);

    private final Region region;
    private final GroupCalls calls;

    GroupFileApplier(Region region, GroupCalls calls) {
        this.region = region;
        this.calls = calls;
    }

    /** Each group refuses its spec if it has changed since the state that was read before {@code checkNotSuperseded}. */
    ApplyResult applyFile(ApplyRequest request, boolean dryRun, ApiCall call) {
        Map<String, ValidGroup> groups = validateFile(new GroupFile(request.groups()));
        groups.keySet().forEach(CallerScope::checkGroup);
        groups.values()
                .forEach(group ->
                        group.sources().values().forEach(source -> CallerScope.checkGroup(source.getGroupName())));
        // An apply at another epoch is another request, because that condition protects every later change of custody.
        call.setRequestSubject(() -> digestSpecs(groups.values())
                + (request.expectedEpochs() == null ? "" : new TreeMap<>(request.expectedEpochs())));
        List<String> continuedNames = request.pendingGroups();
        if (continuedNames != null) {
            if (!groups.keySet().containsAll(continuedNames)) {
                throw ApiException.createInvalidRequest("pending_groups: expected only names from groups");
            }
            groups.keySet().retainAll(Set.copyOf(continuedNames));
        }
        ChangeScope scope = continuedNames == null
                ? ChangeScope.createForApply(groups.keySet())
                : ChangeScope.createForContinuedApply(groups.keySet());
        boolean isRepeat = (dryRun || continuedNames != null) && call.checkRecordWithoutStoring(scope);
        call.beginChange(scope);
        Set<String> placedNames = groups.keySet().stream()
                .filter(name -> region.findPlacement(name) != null)
                .collect(Collectors.toSet());
        Map<String, GroupReply.Detail> details = calls.readDetails(placedNames, GroupCalls.COMMAND_TIMEOUT);
        refuseIfRecoveryWaits(listRecoveringPlacements(placedNames));
        Map<String, GroupChange> changes = planChanges(groups, placedNames, details);
        groups.values().forEach(group -> checkRemovalsConfirmed(request, group.spec(), details, changes));
        groups.keySet().forEach(name -> checkEpoch(name, request.findExpectedEpoch(name), details.get(name), changes));
        new DependencyCheck(region, calls)
                .checkFile(
                        GroupFileValidator.createGraph(groups.values()),
                        Stream.concat(
                                        listPendingGroups(changes).stream(),
                                        streamUnchangedActiveGroups(changes, details))
                                .toList(),
                        details);
        if (!listPendingGroups(changes).isEmpty() && !hasRejection(changes)) {
            if (!placedNames.containsAll(listPendingGroups(changes))) {
                region.checkGroupCreation();
            }
            call.checkNotSuperseded(scope);
        }
        sendSpecs(
                listPendingGroups(changes).stream()
                        .filter(placedNames::contains)
                        .toList(),
                groups,
                details,
                changes,
                true,
                call);
        listPendingGroups(changes).stream()
                .filter(name -> !placedNames.contains(name))
                .forEach(name -> checkSourcesOfNewGroup(requireNonNull(groups.get(name)), changes));
        if (hasRejection(changes)) {
            listPendingGroups(changes)
                    .forEach(name -> changes.put(
                            name,
                            createChange(
                                    name,
                                    Change.SKIPPED,
                                    "not applied, because another group of the file failed its check")));
        } else if (!dryRun) {
            List<String> pendingNames = listPendingGroups(changes);
            List<String> newNames = pendingNames.stream()
                    .filter(name -> !placedNames.contains(name))
                    .toList();
            if (!newNames.isEmpty()) {
                createPlacements(newNames);
            }
            sendSpecs(
                    Stream.concat(pendingNames.stream(), streamUnchangedActiveGroups(changes, details))
                            .toList(),
                    groups,
                    details,
                    changes,
                    false,
                    call);
        }
        return new ApplyResult(region.getName(), dryRun, List.copyOf(changes.values()), dryRun && isRepeat);
    }

    /** One command, such as an import, can apply several files with its request ID. */
    private static String digestSpecs(Collection<ValidGroup> groups) {
        MessageDigest digest = Digests.createSha256();
        groups.forEach(group -> digest.update(ApiCall.formatCanonicalJson(Json.MAPPER.valueToTree(group.spec()))
                .getBytes(UTF_8)));
        return HexFormat.of().formatHex(digest.digest());
    }

    private Map<String, ValidGroup> validateFile(GroupFile file) {
        RegionPair pair = region.findRegionPair();
        if (pair == null) {
            throw new ApiException(
                    ApiError.Code.NOT_PAIRED,
                    "region %s is not paired; run `custody region pair`".formatted(region.getName()));
        }
        GroupFileValidator validator = new GroupFileValidator(List.of(pair.localRegion(), pair.peerRegion()));
        Set<String> nodeNames =
                region.listNodes().stream().map(NodeStatus::name).collect(Collectors.toSet());
        Map<String, ValidGroup> groups = new LinkedHashMap<>();
        for (ValidGroup group : ApiException.validateInput(() -> validator.validateFile(file))) {
            checkHosts(group.spec(), nodeNames);
            if (group.spec().onIsolation() == GroupSpec.OnIsolation.HOLD
                    && region.getWitness().address() == null) {
                throw new ApiException(
                        ApiError.Code.REFUSED,
                        "group \"%s\": on_isolation: hold needs a witness, and region %s has none. Next: custody region pair --witness HOST:PORT"
                                .formatted(group.spec().name(), region.getName()));
            }
            groups.put(group.spec().name(), group);
        }
        return groups;
    }

    private void checkHosts(GroupSpec spec, Set<String> nodeNames) {
        for (ServerSpec server : spec.servers()) {
            String host = server.hosts().get(region.getName());
            if (host != null && !nodeNames.contains(host)) {
                throw ApiException.createInvalidRequest(
                        "group \"%s\": server \"%s\": hosts: region %s has no node \"%s\"; see `custody node list`"
                                .formatted(spec.name(), server.name(), region.getName(), host));
            }
        }
    }

    private Map<String, GroupChange> planChanges(
            Map<String, ValidGroup> groups, Set<String> placedNames, Map<String, GroupReply.Detail> details) {
        Map<String, GroupChange> changes = new LinkedHashMap<>();
        groups.forEach((name, group) -> changes.put(
                name, placedNames.contains(name) ? planPlacedGroup(group, details.get(name)) : planNewGroup(group)));

        // The standby checks too, because otherwise its missing driver would show only at a takeover.
        List<RegionHosts.Host> hosts = region.listHosts();
        groups.forEach((name, group) -> {
            Placement placement = region.findPlacement(name);
            GroupReply.Detail detail = details.get(name);
            var check = new ServerCheck(
                    new RegionHosts(region.getName(), placement == null ? null : placement.homeNode(), hosts));
            // A standby's spec can be outdated.
            GroupSpec previousSpec =
                    detail != null && detail.status().state() == CustodyState.ACTIVE ? detail.spec() : null;
            Refusal refusal = check.checkAppliedSpec(group.spec(), previousSpec);
            if (refusal != null) {
                changes.put(name, new GroupChange(name, Change.REFUSED, refusal.reason(), refusal.message()));
            }
        });
        return changes;
    }

    /** The primary refuses the spec if the one in {@code details} is no longer current. */
    private static void checkRemovalsConfirmed(
            ApplyRequest request,
            GroupSpec spec,
            Map<String, GroupReply.Detail> details,
            Map<String, GroupChange> changes) {
        GroupReply.Detail detail = details.get(spec.name());
        if (detail == null
                || detail.spec() == null
                || requireNonNull(changes.get(spec.name())).change() != Change.UPDATED) {
            return;
        }
        Set<String> keptNames = spec.listDisks().stream().map(DiskSpec::name).collect(Collectors.toSet());
        detail.spec().listDisks().stream()
                .map(DiskSpec::name)
                .filter(name -> !keptNames.contains(name) && !request.mayRemoveDisk(spec.name(), name))
                .findFirst()
                .ifPresent(name -> changes.put(
                        spec.name(),
                        new GroupChange(
                                spec.name(),
                                Change.REFUSED,
                                RefusalReason.INVALID_SPEC_CHANGE,
                                "the file lacks disk %s of group %s, whose removal was not confirmed. Next: custody group show %2$s, then apply the file again"
                                        .formatted(name, spec.name()))));
    }

    /** The primary refuses the spec if {@code detail} is no longer current. */
    private void checkEpoch(
            String name,
            @Nullable Long expectedEpoch,
            GroupReply.@Nullable Detail detail,
            Map<String, GroupChange> changes) {
        if (expectedEpoch == null || requireNonNull(changes.get(name)).change() == Change.FAILED) {
            return;
        }
        if (detail == null
                || detail.status().deleted()
                || detail.status().state() != CustodyState.ACTIVE
                || detail.status().epoch() != expectedEpoch) {
            changes.put(
                    name,
                    new GroupChange(
                            name,
                            Change.REFUSED,
                            RefusalReason.EPOCH_CHANGED,
                            "group %s is no longer active in %s at epoch %d, so its disks may have been replaced. Next: custody group show %1$s"
                                    .formatted(name, region.getName(), expectedEpoch)));
        }
    }

    private GroupChange planNewGroup(ValidGroup group) {
        String name = group.spec().name();
        if (group.activeRegion() == null) {
            throw ApiException.createInvalidRequest(
                    "group \"%s\": active_region is required, because the group does not exist in region %s"
                            .formatted(name, region.getName()));
        }
        return group.activeRegion().equals(region.getName())
                ? createChange(name, Change.CREATED, "")
                : createChange(name, Change.SKIPPED, "the group is created in region " + group.activeRegion());
    }

    private GroupChange planPlacedGroup(ValidGroup group, GroupReply.@Nullable Detail detail) {
        String name = group.spec().name();
        if (detail == null) {
            return createTimeoutFailure(name);
        }
        GroupReply.Status status = detail.status();
        CustodyState peerState =
                status.peer() == null ? CustodyState.STANDBY : status.peer().state();
        // Without a spec, an earlier apply placed the group and failed before it sent one.
        if ((status.deleted() && peerState != CustodyState.ACTIVE)
                || (detail.spec() == null && peerState == CustodyState.STANDBY)) {
            return planNewGroup(group);
        }
        if (status.state() == CustodyState.STANDBY) {
            return new GroupChange(
                    name,
                    Change.SKIPPED,
                    detail.spec() == null || status.deleted() ? null : RefusalReason.NOT_ACTIVE,
                    "region %s is the group's standby".formatted(region.getName()));
        }
        if (status.deleted()) {
            return createChange(name, Change.CREATED, "");
        }
        return group.spec().equals(detail.spec())
                ? createChange(name, Change.UNCHANGED, "")
                : new GroupChange(
                        name,
                        Change.UPDATED,
                        null,
                        "",
                        SpecDifference.compareSpecs(detail.spec(), group.spec()),
                        List.of(),
                        null);
    }

    private void createPlacements(List<String> groupNames) {
        try {
            region.createGroups(groupNames).join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RegionException cause ? cause : exception;
        }
    }

    private List<Placement> listRecoveringPlacements(Collection<String> groupNames) {
        return groupNames.stream()
                .map(region::findPlacement)
                .filter(Objects::nonNull)
                .filter(placement -> placement.recovery().phase() == RecoveryState.Phase.REGION_RECOVERED)
                .toList();
    }

    private void refuseIfRecoveryWaits(List<Placement> placements) {
        List<String> stoppedNames = RegionRoutes.listStoppedNodes(placements, region.listNodes());
        if (!stoppedNames.isEmpty()) {
            throw RegionException.createRecoveryRefusal(region.getName(), stoppedNames);
        }
    }

    /** Replaces the entry in {@code changes} of every group that does not accept its spec. */
    private void sendSpecs(
            List<String> groupNames,
            Map<String, ValidGroup> groups,
            Map<String, GroupReply.Detail> details,
            Map<String, GroupChange> changes,
            boolean dryRun,
            ApiCall call) {
        Function<String, GroupRequest<GroupReply.Command>> createRequest = name -> new GroupRequest.ApplySpec(
                requireNonNull(groups.get(name)).spec(),
                dryRun,
                details.containsKey(name) ? requireNonNull(details.get(name)).logIndex() : 0L,
                call.getFlag("force"),
                call.getRequestId(),
                call.getCaller().name(),
                call.getFlag("remove_disks"),
                requireNonNull(groups.get(name)).sources());
        Map<String, GroupReply.Command> replies = calls.callGroups(groupNames, createRequest, APPLY_TIMEOUT);
        for (String name : groupNames) {
            GroupReply.Command reply = replies.get(name);
            if (reply == null) {
                changes.put(name, createTimeoutFailure(name));
            } else if (reply.result().outcome() == Outcome.DONE
                    || reply.result().outcome() == Outcome.RUNNING) {
                changes.computeIfPresent(name, (_, planned) -> addReply(planned, reply));
            } else {
                CommandResult result = reply.result();
                changes.put(
                        name,
                        new GroupChange(
                                name,
                                result.outcome() == Outcome.REFUSED ? Change.REFUSED : Change.FAILED,
                                result.reason(),
                                result.message()));
            }
        }
    }

    /** The check's effects stay, because they name the servers that have stopped since. */
    private static GroupChange addReply(GroupChange planned, GroupReply.Command reply) {
        boolean isStopping = reply.result().outcome() == Outcome.RUNNING;
        return new GroupChange(
                planned.group(),
                isStopping ? Change.STOPPING : planned.change(),
                null,
                isStopping
                        ? reply.result().message()
                        : requireNonNullElse(
                                ServerStopText.findClauses(reply.result().message()), ""),
                planned.differences(),
                planned.listAllEffects().isEmpty() ? reply.effects() : planned.listAllEffects(),
                reply.result().backupId());
    }

    /** A group without a placement has no primary to check the sources of its disks. */
    private void checkSourcesOfNewGroup(ValidGroup group, Map<String, GroupChange> changes) {
        String name = group.spec().name();
        List<SpecEffect> effects = new ArrayList<>();
        for (Map.Entry<String, DiskSource> entry : group.sources().entrySet()) {
            DiskSource source = entry.getValue();
            GroupReply.RetainedDisk disk = region.findPlacement(source.getGroupName()) == null
                    ? RetainedDisks.refuseUnknownBackup(region.getName(), source)
                    : calls.callGroups(
                                    List.of(source.getGroupName()),
                                    _ -> new GroupRequest.RetainDisk(source, name, null),
                                    APPLY_TIMEOUT)
                            .get(source.getGroupName());
            if (disk == null) {
                changes.put(name, createTimeoutFailure(name));
                return;
            }
            var retention = new DiskOrigins.Retention(entry.getKey(), source, null, disk);
            CommandResult failure = retention.findFailure(group.spec());
            if (failure != null) {
                changes.put(name, new GroupChange(name, Change.REFUSED, failure.reason(), failure.message()));
                return;
            }
            effects.add(retention.toEffect(false));
        }
        changes.put(name, new GroupChange(name, Change.CREATED, null, "", List.of(), effects, null));
    }

    private static List<String> listPendingGroups(Map<String, GroupChange> changes) {
        return changes.values().stream()
                .filter(change -> change.change() == Change.CREATED || change.change() == Change.UPDATED)
                .map(GroupChange::group)
                .toList();
    }

    /** These get their spec too, so that they refuse another one from an earlier request that a paused node still holds. */
    private static Stream<String> streamUnchangedActiveGroups(
            Map<String, GroupChange> changes, Map<String, GroupReply.Detail> details) {
        return changes.values().stream()
                .filter(change -> change.change() == Change.UNCHANGED)
                .map(GroupChange::group)
                .filter(name -> requireNonNull(details.get(name)).status().state() == CustodyState.ACTIVE);
    }

    private static boolean hasRejection(Map<String, GroupChange> changes) {
        return changes.values().stream()
                .anyMatch(change -> change.change() == Change.REFUSED || change.change() == Change.FAILED);
    }

    private static GroupChange createTimeoutFailure(String groupName) {
        return createChange(
                groupName,
                Change.FAILED,
                "the group's primary did not answer; check `custody status`, then apply the file again");
    }

    private static GroupChange createChange(String groupName, Change change, String message) {
        return new GroupChange(groupName, change, null, message);
    }
}
