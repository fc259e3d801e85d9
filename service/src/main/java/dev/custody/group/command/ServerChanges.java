package dev.custody.group.command;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.custody.Refusal;
import dev.custody.custody.RegionCustody;
import dev.custody.group.io.HandoverTargets;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest.ChangeServer;
import dev.custody.group.rpc.RegionAttachments;
import dev.custody.group.state.DiskOwners;
import dev.custody.group.state.DiskOwners.Owner;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.Handover;
import dev.custody.group.state.ServerStops;
import dev.custody.mirror.Layout;
import dev.custody.model.DriverType;
import dev.custody.model.FeatureLevels;
import dev.custody.model.HandoverStatus;
import dev.custody.model.HandoverStatus.Kind;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.RegionHosts;
import dev.custody.model.ServerAction;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerSpec;
import dev.custody.model.ServerStatus;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists a group's servers, and hands over, migrates or restarts one. A method that returns a string returns its refusal, or null. */
public record ServerChanges(PrimaryContext context, ServerControl servers, HeldMigrations heldMigrations) {
    public GroupReply.Servers listServers() {
        GroupState state = context.getCommitted();
        Layout layout = state.getChain().getLayout();
        if (layout == null || !state.getCustody().current().isActive()) {
            return new GroupReply.Servers(List.of(), state.getLogIndex());
        }
        Map<String, ServerCondition> conditions = mapConditions();
        List<ServerStatus> statuses = layout.spec().servers().stream()
                .map(server -> {
                    Handover handover = state.getHandovers().findHandover(server.name());
                    return new ServerStatus(
                            context.getGroupName(),
                            server.name(),
                            server.driver(),
                            server.driver() == null ? null : findPresentHost(server, conditions.get(server.name())),
                            conditions.get(server.name()),
                            handover == null ? null : handover.status(),
                            handover != null
                                    && handover.status().kind() == Kind.RESTART
                                    && state.getServerStops()
                                            .listKilledServers(handover.status().requestId())
                                            .contains(server.name()));
                })
                .toList();
        return new GroupReply.Servers(statuses, state.getLogIndex());
    }

    /** While the peer holds newer custody, a running server stays on its former host. */
    private String findPresentHost(ServerSpec server, @Nullable ServerCondition condition) {
        String assignedHost = servers.getHost(server, context.getCommitted());
        List<String> instanceHosts = context.getCommitted().getOwners().copyInstanceIds().entrySet().stream()
                .filter(entry -> entry.getValue().containsKey(server.name()))
                .map(Map.Entry::getKey)
                .toList();
        return condition != null || instanceHosts.isEmpty() || instanceHosts.contains(assignedHost)
                ? assignedHost
                : instanceHosts.getFirst();
    }

    /** The end or the replacement of an external handover depends on the open connections, so attaches wait meanwhile. */
    public void changeServer(
            ChangeServer request,
            HandoverTargets targets,
            UnmanagedClientCheck clientCheck,
            Consumer<GroupReply> respond) {
        Handover latest = context.getProposed().getHandovers().findHandover(request.serverName());
        boolean isPlainCancellation = request.action() == ServerAction.CANCEL_HANDOVER && !request.ifDetached();
        // One that was declared below feature level 2 has no guard.
        if (latest == null || (latest.guard() == null && !request.ifDetached()) || isPlainCancellation) {
            decideChange(request, null, respond);
        } else {
            targets.removeClosedTargets(clientCheck.<RegionAttachments>deferAttachesUntil(
                    attachments -> decideChange(request, attachments, respond)));
        }
    }

    private void decideChange(
            ChangeServer request, @Nullable RegionAttachments attachments, Consumer<GroupReply> respond) {
        var reply = new GroupReply.ServerChanged(applyChange(request, attachments));
        context.publish(() -> respond.accept(reply));
    }

    private @Nullable String applyChange(ChangeServer request, @Nullable RegionAttachments attachments) {
        GroupState state = context.getProposed();
        if (!state.getCustody().current().isActive()) {
            return "the group is not active in region " + context.getRegions().localRegion();
        }
        ServerSpec server = getLayout().spec().findServer(request.serverName());
        if (server == null) {
            return "the group has no such server";
        }
        Handover latest = state.getHandovers().findHandover(server.name());
        boolean isRepeated = latest != null && latest.status().requestId().equals(request.requestId());
        if (latest != null && !isRepeated && latest.logIndex() > request.readLogIndex()) {
            return "request %s has changed the server meanwhile, and request %s never acts after a later one; to make the change now, use a new request ID"
                    .formatted(latest.status().requestId(), request.requestId());
        }
        // A new epoch and the server's removal both delete its handover.
        if (latest == null && state.hasSpecOrCustodyChangedAfter(request.readLogIndex())) {
            return "the group's spec or custody has changed since request %s was first sent; to make the change now, use a new request ID"
                    .formatted(request.requestId());
        }
        if (request.action() == ServerAction.COMPLETE_HANDOVER || request.action() == ServerAction.CANCEL_HANDOVER) {
            return latest == null ? "it has no handover" : endHandover(request, latest, attachments);
        }
        if (latest != null && isRepeated) {
            return checkRepetition(request, latest.status());
        }
        // An external target that has attached may be the running guest, and one that has not has nothing to lose.
        if (latest != null
                && latest.hasPhase(Phase.PENDING)
                && (latest.instances() != null || !latest.targets().isEmpty())) {
            return "its handover to node %s is pending, and must first be completed or cancelled"
                    .formatted(latest.status().toNode());
        }
        if (request.nodeName() != null
                && servers.describeHosts().hosts().stream()
                        .noneMatch(host -> host.name().equals(request.nodeName()))) {
            return "region %s has no node %s".formatted(context.getRegions().localRegion(), request.nodeName());
        }
        if (request.action() != ServerAction.DECLARE_HANDOVER) {
            return server.driver() == null
                    ? "it has no driver; declare its hypervisor's migration with `custody attachment handover`"
                    : moveServer(request, server);
        }
        if (server.driver() != null) {
            return "it has a driver; use `custody server migrate`";
        }
        String refusal = checkInstanceNumber(request.instanceNumber(), server, latest);
        if (refusal == null) {
            declareHandover(request, requireNonNull(request.nodeName()), server.listDiskNames(), null);
        }
        return refusal;
    }

    private @Nullable String checkInstanceNumber(@Nullable Long number, ServerSpec server, @Nullable Handover latest) {
        if (number == null) {
            return null;
        }
        if (!context.hasFeatureLevel(FeatureLevels.SECOND)) {
            return "an instance number needs release 0.5.0 on all nodes of both regions";
        }
        // The declaration cancels a pending handover, which fences the number of that one's target.
        DiskOwners owners = context.getProposed().getOwners();
        Long pendingNumber = latest == null ? null : latest.findExclusiveTargetNumber(owners);
        boolean isUsable = server.listDiskNames().stream()
                .map(getLayout().diskNames()::indexOf)
                .allMatch(diskNumber -> owners.canClaimDisk(diskNumber, number)
                        ? pendingNumber == null || number > pendingNumber
                        : owners.acceptsInstance(diskNumber, number));
        return isUsable
                ? null
                : "instance number %d is fenced, or an earlier handover has used it; give the target a higher one"
                        .formatted(number);
    }

    /** A cancellation fences the target, and a completion every other connection. */
    private @Nullable String checkDetached(
            Handover handover, boolean completes, @Nullable RegionAttachments attachments) {
        if (attachments == null || handover.status().kind() != Kind.EXTERNAL) {
            return "--if-detached applies only to the handover of an external server";
        }
        if (!completes) {
            boolean isNodeSilent =
                    attachments.unreachableNodes().contains(handover.status().toNode());
            return handover.targets().values().stream()
                            .anyMatch(target -> handover.guard() != null
                                    || isNodeSilent
                                    || attachments.containsConnection(target.connectionId()))
                    ? "its target may still be attached"
                    : null;
        }
        List<String> diskNames = handover.diskNumbers().stream()
                .map(getLayout().diskNames()::get)
                .toList();
        boolean hasOtherWriter = attachments.entries().stream()
                .filter(entry -> entry.client().writable()
                        && diskNames.contains(entry.client().diskName()))
                .anyMatch(entry -> handover.targets().values().stream()
                        .noneMatch(target -> entry.hasConnectionId(target.connectionId())));
        return hasOtherWriter || !attachments.unreachableNodes().isEmpty()
                ? "the source may still be attached; see `custody attachment list %s`".formatted(context.getGroupName())
                : null;
    }

    private static @Nullable String checkRepetition(ChangeServer request, HandoverStatus latest) {
        if (latest.phase() == Phase.CANCELLED) {
            return "request %s was cancelled: %s".formatted(request.requestId(), latest.reason());
        }
        return latest.kind() == getKind(request) && matchesTarget(request, latest)
                ? null
                : "request %s has already made another change".formatted(request.requestId());
    }

    private @Nullable String endHandover(
            ChangeServer request, Handover handover, @Nullable RegionAttachments attachments) {
        HandoverStatus status = handover.status();
        boolean completes = request.action() == ServerAction.COMPLETE_HANDOVER;
        if (!matchesTarget(request, status)) {
            return "its latest handover is to node %s, not to node %s".formatted(status.toNode(), request.nodeName());
        }
        if (handover.hasPhase(Phase.COMPLETED)) {
            return completes
                    ? null
                    : "its handover to node %s has already fenced the source".formatted(status.toNode());
        }
        // The cancellation of an expired handover fences its target's number.
        if (handover.hasPhase(Phase.CANCELLED) && (completes || handover.guard() == null)) {
            return completes ? "its handover was cancelled: " + status.reason() : null;
        }
        if (completes && status.kind() != Kind.EXTERNAL) {
            return "a managed server's migration completes by itself";
        }
        if (completes && !handover.targets().keySet().containsAll(handover.listRequiredDiskNumbers())) {
            return "only %d of its %d disks are attached on node %s"
                    .formatted(handover.targets().size(), handover.diskNumbers().size(), status.toNode());
        }
        String refusal = request.ifDetached() ? checkDetached(handover, completes, attachments) : null;
        if (refusal != null) {
            return refusal;
        }
        proposeUnlessDryRun(
                request,
                completes
                        ? new GroupCommand.CompleteHandover(handover.serverName())
                        : new GroupCommand.CancelHandover(
                                handover.serverName(), "request %s has cancelled it".formatted(request.requestId())));
        return null;
    }

    private @Nullable String moveServer(ChangeServer request, ServerSpec server) {
        GroupState state = context.getProposed();
        RegionCustody custody = state.getCustody();
        if (custody.getPeerEpoch() > custody.current().epoch()) {
            return "the peer region holds newer custody, so no instance starts in this one";
        }
        String sourceHost = servers.getHost(server, state);
        String targetHost = requireNonNullElse(request.nodeName(), sourceHost);
        RegionHosts hosts = servers.describeHosts();
        ServerSpec moved = server.withHost(hosts.regionName(), targetHost);
        Refusal refusal = new ServerCheck(hosts)
                .checkFailoverTarget(getLayout().spec().withServers(context.getGroupName(), List.of(moved)));
        if (refusal != null) {
            return refusal.message();
        }
        UUID sourceId = state.getOwners()
                .copyInstanceIds()
                .getOrDefault(sourceHost, Map.of())
                .get(server.name());
        ServerStops.Stop loggedStop =
                sourceId == null ? null : state.getServerStops().getStops().get(sourceId);
        Owner source = sourceId == null ? null : new Owner(sourceId, sourceHost);
        if (request.action() == ServerAction.RESTART) {
            // The stop comes first, because a repeated request does nothing once the declaration has committed.
            if (sourceId != null && (loggedStop == null || !loggedStop.isKilled())) {
                Set<String> requestIds = new LinkedHashSet<>(loggedStop == null ? List.of() : loggedStop.requestIds());
                requestIds.add(request.requestId());
                var stop = new ServerStops.Stop(sourceHost, server.name(), List.copyOf(requestIds), false);
                proposeUnlessDryRun(
                        request,
                        new GroupCommand.StopInstances(
                                Map.of(sourceId, stop), context.getLoop().getWallClockMillis()));
            }
            declareHandover(
                    request, targetHost, List.of(), source == null ? null : new Handover.Instances(source, source, 0));
            return null;
        }
        if (hosts.listPossibleHosts(moved).getFirst().driverTypes().get(server.driver()) != DriverType.QEMU) {
            return "only a virtual machine can be migrated; use `custody server restart --to-host`";
        }
        if (targetHost.equals(sourceHost)) {
            return "it is already on node " + targetHost;
        }
        ServerCondition condition = mapConditions().get(server.name());
        if (source == null || loggedStop != null || (condition != null && !condition.mayStillStart())) {
            return "it is not running; use `custody server restart --to-host`";
        }
        var instances =
                new Handover.Instances(source, new Owner(context.generateId(), targetHost), context.getRecoveryTerm());
        Map<String, Owner> owners =
                state.getOwners().mapOwnersByName(getLayout().diskNames(), context.getRecoveryTerm());
        if (!server.listDiskNames().stream().map(owners::get).allMatch(instances.source()::equals)) {
            return "its running instance does not own all its disks; use `custody server restart --to-host`";
        }
        String restartReason = servers.findRestartReason(sourceHost, server.name());
        if (restartReason != null) {
            return restartReason + "; use `custody server restart --to-host`";
        }
        String holdRefusal = heldMigrations.findRefusal();
        if (holdRefusal == null) {
            declareHandover(request, targetHost, server.listDiskNames(), instances);
        }
        return holdRefusal;
    }

    private void declareHandover(
            ChangeServer request, String nodeName, List<String> diskNames, Handover.@Nullable Instances instances) {
        proposeUnlessDryRun(
                request,
                new GroupCommand.DeclareHandover(
                        request.serverName(),
                        new HandoverStatus(request.requestId(), getKind(request), nodeName, Phase.PENDING, ""),
                        diskNames.stream().map(getLayout().diskNames()::indexOf).toList(),
                        instances,
                        getKind(request) == Kind.EXTERNAL && context.hasFeatureLevel(FeatureLevels.SECOND)
                                ? Handover.TargetGuard.create(request.instanceNumber())
                                : null));
    }

    private static Kind getKind(ChangeServer request) {
        return switch (request.action()) {
            case MIGRATE -> Kind.LIVE;
            case RESTART -> Kind.RESTART;
            default -> Kind.EXTERNAL;
        };
    }

    private static boolean matchesTarget(ChangeServer request, HandoverStatus status) {
        return request.nodeName() == null || request.nodeName().equals(status.toNode());
    }

    private Map<String, ServerCondition> mapConditions() {
        Map<String, ServerCondition> conditions = new HashMap<>();
        // A host's last report can predate a logged stop.
        context.getCommitted().getServerStops().getStops().values().stream()
                .filter(this::isOnCurrentHost)
                .forEach(stop -> conditions.put(
                        stop.serverName(),
                        new ServerCondition(
                                stop.serverName(), stop.host(), ServerCondition.State.PENDING, "stopping")));
        servers.listServersNotRunning().forEach(condition -> conditions.put(condition.name(), condition));
        return conditions;
    }

    private boolean isOnCurrentHost(ServerStops.Stop stop) {
        Layout layout = context.getCommitted().getChain().getLayout();
        ServerSpec server = layout == null ? null : layout.spec().findServer(stop.serverName());
        return server != null && servers.getHost(server, context.getCommitted()).equals(stop.host());
    }

    private Layout getLayout() {
        return requireNonNull(context.getProposed().getChain().getLayout(), "an active group has a spec");
    }

    private void proposeUnlessDryRun(ChangeServer request, GroupCommand command) {
        if (!request.dryRun()) {
            context.propose(command);
        }
    }
}
