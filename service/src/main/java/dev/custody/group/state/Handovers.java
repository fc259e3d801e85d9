package dev.custody.group.state;

import static java.util.Objects.requireNonNull;

import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.ExternalClient;
import dev.custody.mirror.Layout;
import dev.custody.model.HandoverStatus;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.ServerSpec;
import dev.custody.model.Stored;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The latest {@link Handover} of each server, and the hosts to which managed servers have moved. */
public final class Handovers {
    /** Below every fence, so a connection with this index never writes. */
    private static final long FENCED_INDEX = -1;

    /** By server name. */
    @Stored("handovers")
    private final Map<String, Handover> handovers = new TreeMap<>();

    /** By disk number, the target of the latest completed handover. */
    @Stored("completedTargets")
    private final Map<Integer, Handover.Target> completedTargets = new TreeMap<>();

    /** By server name. Each replaces the host in the spec. */
    @Stored("hosts")
    private final Map<String, String> hosts = new TreeMap<>();

    @Stored("logIndex")
    private long logIndex;

    @Stored("moveIndex")
    private long moveIndex;

    /** Returns the index of the last entry that changed a handover. */
    public long getLogIndex() {
        return logIndex;
    }

    /** Returns the index of the last entry that gave a managed server a host. */
    public long getMoveIndex() {
        return moveIndex;
    }

    public List<Handover> listHandovers() {
        return List.copyOf(handovers.values());
    }

    public @Nullable Handover findHandover(String serverName) {
        return handovers.get(serverName);
    }

    public @Nullable Handover findPendingHandover(int diskNumber) {
        for (Handover handover : handovers.values()) {
            if (handover.hasPhase(Phase.PENDING) && handover.diskNumbers().contains(diskNumber)) {
                return handover;
            }
        }
        return null;
    }

    /** Returns the host that the server has moved to, or null if the one in its spec applies. */
    public @Nullable String findHost(String serverName) {
        return hosts.get(serverName);
    }

    /** Returns a new set of the hosts that servers have moved to. */
    public Set<String> listHosts() {
        return new TreeSet<>(hosts.values());
    }

    /** A handover's target counts as attached at the entry that fenced the source. */
    public long resolveAttachIndex(Attachment attachment) {
        Long connectionId = attachment.handoverConnectionId();
        if (connectionId == null) {
            return attachment.logIndex();
        }
        Handover.Target target = completedTargets.get(attachment.diskNumber());
        return target != null && target.connectionId() == connectionId ? target.logIndex() : FENCED_INDEX;
    }

    /** Returns whether {@code writer} is a target of the completed handover that admitted {@code attachment}, or that client's later connection. */
    boolean sharesCompletion(Attachment attachment, ExternalClients.Writer writer) {
        Handover.Target target = completedTargets.get(writer.diskNumber());
        ExternalClient client = attachment.client();
        return target != null
                && target.logIndex() == resolveAttachIndex(attachment)
                && (target.connectionId() == writer.connectionId()
                        || (client != null
                                && writer.logIndex() > target.logIndex()
                                && writer.identity().equals(client.identity())));
    }

    void apply(long index, GroupCommand.HandoverCommand command, GroupState state) {
        logIndex = index;
        switch (command) {
            case GroupCommand.DeclareHandover(
                    var serverName,
                    var status,
                    var diskNumbers,
                    var instances,
                    var guard) -> {
                cancelIfPending(index, handovers.get(serverName), "another one was declared", state.getOwners());
                var handover = new Handover(index, serverName, status, diskNumbers, instances, Map.of(), guard);
                handovers.put(serverName, handover);
                if (status.kind() == HandoverStatus.Kind.RESTART) {
                    completeHandover(handover, state);
                }
            }
            case GroupCommand.AdmitHandoverTarget(int diskNumber, long connectionId, Long instanceNumber) -> {
                Handover handover = requireNonNull(findPendingHandover(diskNumber));
                handovers.put(
                        handover.serverName(),
                        handover.addTarget(diskNumber, new Handover.Target(connectionId, instanceNumber, index)));
            }
            case GroupCommand.RemoveHandoverTarget(int diskNumber) -> {
                Handover handover = requireNonNull(findPendingHandover(diskNumber));
                handovers.put(handover.serverName(), handover.removeTarget(diskNumber));
            }
            case GroupCommand.RecordTargetRead(Handover.TargetRead read) -> {
                Handover handover = requireNonNull(findPendingHandover(read.diskNumber()));
                handovers.put(handover.serverName(), handover.addRead(read));
            }
            case GroupCommand.RecordQcow2Disk(int diskNumber) -> {
                Handover handover = requireNonNull(findPendingHandover(diskNumber));
                handovers.put(handover.serverName(), handover.addQcow2Disk(diskNumber));
            }
            case GroupCommand.ExpireHandover(String serverName, String reason) ->
                handovers.put(
                        serverName, requireNonNull(handovers.get(serverName)).endWithoutFence(reason));
            case GroupCommand.CompleteHandover(String serverName, var _) ->
                completeHandover(requireNonNull(handovers.get(serverName)), state);
            case GroupCommand.CancelHandover(String serverName, String reason, var _) ->
                cancelIfPending(index, handovers.get(serverName), reason, state.getOwners());
        }
    }

    void recordNewOwner(long index, List<Integer> diskNumbers, DiskOwners owners) {
        diskNumbers.forEach(diskNumber -> cancelIfPending(
                index, findPendingHandover(diskNumber), "another instance has taken one of the disks", owners));
    }

    /** The source may attach another of its disks while the handover is pending. */
    void recordClaim(long index, GroupCommand.ClaimDisk claim, DiskOwners owners) {
        Handover handover = findPendingHandover(claim.diskNumber());
        if (handover != null && !mayBeSource(handover, claim, owners)) {
            recordNewOwner(index, List.of(claim.diskNumber()), owners);
        } else if (handover == null) {
            completeExpiredHandover(index, claim, owners);
        }
    }

    /** The target of an expired handover can still take the disks, and a cancellation can then no longer fence it. */
    private void completeExpiredHandover(long index, GroupCommand.ClaimDisk claim, DiskOwners owners) {
        for (Handover handover : listHandovers()) {
            if (handover.guard() != null
                    && Objects.equals(handover.guard().instanceNumber(), claim.instanceNumber())
                    && handover.diskNumbers().contains(claim.diskNumber())
                    && !ownsOtherDisk(handover, claim, owners)) {
                logIndex = index;
                claimRemainingDisks(handover, claim.instanceNumber(), owners);
                handovers.put(handover.serverName(), handover.endWithPhase(Phase.COMPLETED, ""));
            }
        }
    }

    private static boolean ownsOtherDisk(Handover handover, GroupCommand.ClaimDisk claim, DiskOwners owners) {
        return handover.diskNumbers().stream()
                .anyMatch(number -> number != claim.diskNumber() && owners.isOwner(number, claim.instanceNumber()));
    }

    private static boolean mayBeSource(Handover handover, GroupCommand.ClaimDisk claim, DiskOwners owners) {
        return handover.guard() != null
                && (Objects.equals(handover.guard().instanceNumber(), claim.instanceNumber())
                        || ownsOtherDisk(handover, claim, owners));
    }

    void recordSpecChange(long index, @Nullable Layout previousLayout, @Nullable Layout layout, DiskOwners owners) {
        for (Handover handover : listHandovers()) {
            String name = handover.serverName();
            ServerSpec previous =
                    previousLayout == null ? null : previousLayout.spec().findServer(name);
            ServerSpec server = layout == null ? null : layout.spec().findServer(name);
            if (Objects.equals(previous, server)) {
                continue;
            }
            logIndex = index;
            if (layout != null && server != null && keepsExternalDisks(handover, previous, server)) {
                handovers.put(
                        name,
                        handover.extendToDisks(server.listDiskNames().stream()
                                .map(layout.diskNames()::indexOf)
                                .toList()));
                continue;
            }
            cancelIfPending(index, handover, "the server's definition has changed", owners);
            if (previous == null
                    || server == null
                    || server.driver() == null
                    || !server.hosts().equals(previous.hosts())) {
                hosts.remove(name);
            }
            if (server == null) {
                handovers.remove(name);
            }
        }
    }

    /** An external hypervisor does not notice a cancellation, and would complete its migration to a fenced target. */
    private static boolean keepsExternalDisks(Handover handover, @Nullable ServerSpec previous, ServerSpec server) {
        return handover.guard() != null
                && previous != null
                && server.driver() == null
                && server.listDiskNames().containsAll(previous.listDiskNames());
    }

    /** A new epoch fences every connection and instance. */
    void removeHandovers(long index) {
        if (!handovers.isEmpty()) {
            logIndex = index;
        }
        handovers.clear();
        completedTargets.clear();
        hosts.clear();
    }

    private void completeHandover(Handover handover, GroupState state) {
        handover.diskNumbers().forEach(state::fenceWriter);
        handover.targets().forEach((diskNumber, target) -> {
            completedTargets.put(
                    diskNumber, new Handover.Target(target.connectionId(), target.instanceNumber(), logIndex));
            if (target.instanceNumber() != null) {
                state.getOwners().claimDisk(new GroupCommand.ClaimDisk(diskNumber, target.instanceNumber()));
            }
        });
        if (handover.guard() != null) {
            handover.targets().values().stream()
                    .map(Handover.Target::instanceNumber)
                    .filter(Objects::nonNull)
                    .max(Long::compare)
                    .ifPresent(number -> claimRemainingDisks(handover, number, state.getOwners()));
        }
        Handover.Instances instances = handover.instances();
        if (instances != null && handover.status().kind() == HandoverStatus.Kind.LIVE) {
            state.assignDisks(new GroupCommand.AssignDisks(
                    handover.diskNumbers(), instances.target(), handover.serverName(), instances.recoveryTerm()));
        }
        if (handover.status().kind() != HandoverStatus.Kind.EXTERNAL) {
            hosts.put(handover.serverName(), handover.status().toNode());
            moveIndex = logIndex;
        }
        handovers.put(handover.serverName(), handover.endWithPhase(Phase.COMPLETED, ""));
    }

    /** The source could otherwise reconnect to a disk that has no target connection. */
    private static void claimRemainingDisks(Handover handover, long instanceNumber, DiskOwners owners) {
        for (int diskNumber : handover.diskNumbers()) {
            if (!handover.targets().containsKey(diskNumber) && owners.canClaimDisk(diskNumber, instanceNumber)) {
                owners.claimDisk(new GroupCommand.ClaimDisk(diskNumber, instanceNumber));
            }
        }
    }

    /** Also fences the target of a handover that has expired without doing so. */
    private void cancelIfPending(long index, @Nullable Handover handover, String reason, DiskOwners owners) {
        if (handover != null && (handover.hasPhase(Phase.PENDING) || handover.guard() != null)) {
            Long targetNumber = handover.findExclusiveTargetNumber(owners);
            if (targetNumber != null) {
                handover.diskNumbers().forEach(diskNumber -> owners.fenceInstanceNumber(diskNumber, targetNumber));
            }
            logIndex = index;
            handovers.put(handover.serverName(), handover.endWithPhase(Phase.CANCELLED, reason));
        }
    }
}
