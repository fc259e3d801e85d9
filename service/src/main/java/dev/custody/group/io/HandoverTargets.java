package dev.custody.group.io;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.AttachmentQueries;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.RegionAttachments;
import dev.custody.group.state.DiskOwners;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.Handover;
import dev.custody.model.HandoverStatus.Phase;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Admits the connections of a handover's target, ends each admission with its connection, and cancels a handover without a target. */
public final class HandoverTargets {
    private static final Duration TARGET_TIMEOUT = Duration.ofSeconds(60);

    /** A migration's target only probes its disks until the source has stopped. */
    private static final int MAX_READ_COUNT = 64;

    /** A hypervisor reads this many bytes to guess a disk's format and geometry, and does not cache them. */
    private static final int PROBE_BYTES = 512;

    private static final byte[] QCOW2_MAGIC = {'Q', 'F', 'I', (byte) 0xfb};

    private final PrimaryContext context;
    private final AttachmentQueries queries;

    /** By the log index of each pending handover, the monotonic time at which it is next checked for a target. */
    private final Map<Long, Long> checkMillisByLogIndex = new HashMap<>();

    public HandoverTargets(PrimaryContext context, AttachmentQueries queries) {
        this.context = context;
        this.queries = queries;
    }

    /** Returns whether the connection could be the disk's target, if the admitted one has closed. */
    boolean mayReplaceTarget(GroupRequest.Connection connection, int diskNumber) {
        Handover handover = context.getProposed().getHandovers().findPendingHandover(diskNumber);
        return handover != null
                && handover.guard() != null
                && handover.status().toNode().equals(connection.nodeName())
                && handover.targets().containsKey(diskNumber)
                && !handover.hasTarget(diskNumber, connection.connectionId());
    }

    /** Returns whether the connection is the disk's target. Only the first is, because a later one may have replaced it. */
    boolean admitTarget(GroupRequest.Attach request, GroupRequest.Connection connection, Attachment attachment) {
        int diskNumber = attachment.diskNumber();
        Handover handover = context.getProposed().getHandovers().findPendingHandover(diskNumber);
        if (handover == null || !handover.status().toNode().equals(connection.nodeName())) {
            return false;
        }
        if (handover.targets().containsKey(diskNumber)) {
            return handover.hasTarget(diskNumber, connection.connectionId());
        }
        Handover.TargetGuard guard = handover.guard();
        if (guard != null && guard.isDeclared() && !Objects.equals(guard.instanceNumber(), request.instanceNumber())) {
            return false;
        }
        DiskOwners owners = context.getProposed().getOwners();
        boolean mayOwnDisk = handover.instances() != null
                ? handover.instances().target().instanceId().equals(request.instanceId())
                : !owners.isFenced(attachment)
                        || (request.instanceNumber() != null
                                && owners.canClaimDisk(diskNumber, request.instanceNumber()));
        if (mayOwnDisk) {
            context.propose(new GroupCommand.AdmitHandoverTarget(
                    diskNumber, connection.connectionId(), request.instanceNumber()));
        }
        return mayOwnDisk;
    }

    /**
     * Returns whether the connection would be the target of a handover, but may belong to a replaced server. Its attach must fail,
     * so that a migration does too, before the guest arrives.
     */
    boolean isFencedTarget(GroupRequest.Connection connection, Attachment attachment) {
        GroupState state = context.getProposed();
        Handover handover = state.getHandovers().findPendingHandover(attachment.diskNumber());
        return handover != null
                && handover.status().toNode().equals(connection.nodeName())
                && !handover.hasTarget(attachment.diskNumber(), connection.connectionId())
                && state.isClientFenced(attachment.diskNumber(), attachment.client());
    }

    /** Returns whether {@code instanceNumber} is only that of a pending handover's target, which takes the disk only at the fence. */
    boolean isTargetNumber(int diskNumber, long instanceNumber) {
        Handover handover = context.getProposed().getHandovers().findPendingHandover(diskNumber);
        return handover != null
                && Objects.equals(
                        handover.findExclusiveTargetNumber(context.getProposed().getOwners()), instanceNumber);
    }

    /** Asks the gateways, ends the admissions whose connections have closed, and passes the answers to {@code callback}. */
    public void removeClosedTargets(Consumer<RegionAttachments> callback) {
        // A gateway lists a connection from before its attach, so only an earlier admission can be judged by the
        // answer.
        List<Handover> handovers = listPendingHandovers();
        queries.startQuery(context.getGroupName(), attachments -> {
            if (context.isStopped()) {
                return;
            }
            for (Handover handover : handovers) {
                if (!attachments.unreachableNodes().contains(handover.status().toNode())) {
                    handover.targets().forEach((diskNumber, target) -> {
                        if (!attachments.containsConnection(target.connectionId())) {
                            removeTarget(diskNumber, target.connectionId());
                        }
                    });
                }
            }
            callback.accept(attachments);
        });
    }

    /** Runs {@code task} once {@code request} may be served. The read of an undeclared instance is logged first. */
    public void runAfterRecordingRead(GroupRequest<?> request, Runnable task) {
        switch (request) {
            case GroupRequest.Read read -> recordRead(read.attachment(), read.offset(), read.length(), task);
            case GroupRequest.ListAllocation list -> recordRead(list.attachment(), list.offset(), list.length(), task);
            default -> task.run();
        }
    }

    /** Returns a responder that first logs it if an undeclared instance has read the header of a qcow2 image. */
    public Consumer<GroupReply> wrapResponder(GroupRequest.Read read, Consumer<GroupReply> respond) {
        if (read.offset() != 0 || read.attachment().handoverConnectionId() == null) {
            return respond;
        }
        return reply -> {
            if (reply instanceof GroupReply.Data data
                    && Arrays.equals(Arrays.copyOf(data.data(), QCOW2_MAGIC.length), QCOW2_MAGIC)
                    && !context.isStopped()
                    && isUndeclaredInstance(context.getProposed(), read.attachment())) {
                context.propose(
                        new GroupCommand.RecordQcow2Disk(read.attachment().diskNumber()));
                context.getLog().runAfterCommit(() -> respond.accept(reply));
            } else {
                respond.accept(reply);
            }
        };
    }

    /** Returns the pending handover whose undeclared instance has read a byte of {@code write}, or null. */
    static @Nullable Handover findHandoverWithRead(PrimaryContext context, GroupRequest.Write write) {
        int diskNumber = write.attachment().diskNumber();
        Handover handover = context.getProposed().getHandovers().findPendingHandover(diskNumber);
        return handover != null
                        && handover.guard() != null
                        && handover.guard().reads().stream()
                                .anyMatch(read -> read.overlapsRange(diskNumber, write.offset(), write.length()))
                ? handover
                : null;
    }

    /**
     * Gives the disks to an undeclared instance that has read a byte of {@code write}, as its attach would have done without the
     * handover. Returns whether that has fenced the write.
     */
    static boolean fenceSourceIfRead(PrimaryContext context, GroupRequest.Write write) {
        Handover handover = findHandoverWithRead(context, write);
        if (handover == null) {
            return false;
        }
        boolean isAttached = handover.targets().containsKey(write.attachment().diskNumber());
        context.propose(
                isAttached
                        ? new GroupCommand.CompleteHandover(handover.serverName())
                        : new GroupCommand.CancelHandover(handover.serverName(), "its target has disconnected"));
        return isAttached;
    }

    public void advance(long nowMillis) {
        List<Handover> handovers = listPendingHandovers();
        checkMillisByLogIndex
                .keySet()
                .retainAll(handovers.stream().map(Handover::logIndex).toList());
        long nextMillis = nowMillis + TARGET_TIMEOUT.toMillis();
        for (Handover handover : handovers) {
            if (nowMillis >= checkMillisByLogIndex.computeIfAbsent(handover.logIndex(), _ -> nextMillis)) {
                checkMillisByLogIndex.put(handover.logIndex(), nextMillis);
                if (handover.targets().isEmpty()) {
                    expireHandover(handover);
                } else {
                    removeClosedTargets(_ -> {});
                }
            }
        }
    }

    /** A target that has lost its connection reconnects only when the guest arrives, and must then be able to claim the disks. */
    private void expireHandover(Handover handover) {
        String reason = "no target was attached for %d s".formatted(TARGET_TIMEOUT.toSeconds());
        context.propose(
                handover.guard() != null && handover.guard().wasAdmitted()
                        ? new GroupCommand.ExpireHandover(handover.serverName(), reason)
                        : new GroupCommand.CancelHandover(handover.serverName(), reason));
    }

    private void recordRead(Attachment attachment, long offset, long length, Runnable task) {
        if (offset + length <= PROBE_BYTES || !isUndeclaredInstance(context.getCommitted(), attachment)) {
            task.run();
            return;
        }
        GroupState state = context.getProposed();
        Handover handover = state.getHandovers().findPendingHandover(attachment.diskNumber());
        if (handover != null && handover.guard() != null && isUndeclaredInstance(state, attachment)) {
            var read = new Handover.TargetRead(attachment.diskNumber(), offset, length);
            if (!handover.guard().reads().contains(read)) {
                context.propose(
                        handover.guard().reads().size() < MAX_READ_COUNT
                                ? new GroupCommand.RecordTargetRead(read)
                                : new GroupCommand.CompleteHandover(handover.serverName()));
            }
        }
        // The source's earlier writes commit first, so the read returns them.
        context.getLog().runAfterCommit(task);
    }

    private static boolean isUndeclaredInstance(GroupState state, Attachment attachment) {
        if (attachment.handoverConnectionId() == null) {
            return false;
        }
        Handover handover = state.getHandovers().findPendingHandover(attachment.diskNumber());
        return handover != null
                && handover.guard() != null
                && !handover.guard().isDeclared()
                && !handover.guard().qcow2DiskNumbers().contains(attachment.diskNumber())
                && handover.hasTarget(attachment.diskNumber(), attachment.handoverConnectionId())
                && state.getOwners().isFenced(attachment);
    }

    private void removeTarget(int diskNumber, long connectionId) {
        Handover handover = context.getProposed().getHandovers().findPendingHandover(diskNumber);
        if (handover != null && handover.hasTarget(diskNumber, connectionId)) {
            context.propose(new GroupCommand.RemoveHandoverTarget(diskNumber));
        }
    }

    private List<Handover> listPendingHandovers() {
        return context.getProposed().getHandovers().listHandovers().stream()
                .filter(handover -> handover.hasPhase(Phase.PENDING) && handover.guard() != null)
                .toList();
    }
}
