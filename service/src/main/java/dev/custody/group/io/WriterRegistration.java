package dev.custody.group.io;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.UnguardedWriter;
import dev.custody.group.state.DiskOwners;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.Handover;
import java.util.function.Consumer;

/** Logs who may write a disk before an attach is answered: a client without an epoch, a handover's target, or an external server's instance. */
public record WriterRegistration(PrimaryContext context, DiskReader reader) {
    /** {@code repeatAttach} evaluates the request again. */
    public void attachDisk(GroupRequest.Attach request, Consumer<GroupReply> respond, Runnable repeatAttach) {
        GroupReply.Attached reply = reader.attach(request);
        Attachment attachment = reply.attachment();
        if (attachment == null) {
            respond.accept(reply);
            return;
        }
        if (request.unguardedWriter() != null) {
            registerWriter(request.unguardedWriter());
        }
        DiskOwners owners = context.getCommitted().getOwners();
        GroupRequest.Connection connection = request.connection();
        if (connection != null && admitHandoverTarget(request, connection, attachment)) {
            var admitted =
                    new GroupReply.Attached(null, "", attachment.markHandoverTarget(connection.connectionId()), 0);
            context.publish(() -> respond.accept(admitted));
        } else if (request.unguardedWriter() != null) {
            context.publish(() -> respond.accept(reply));
        } else if (request.instanceId() != null && owners.isFenced(attachment)) {
            respond.accept(refuseInstance("server instance %s does not own disk %s of group %s"
                    .formatted(request.instanceId(), request.diskName(), context.getGroupName())));
        } else if (request.instanceNumber() == null || !owners.isFenced(attachment)) {
            respond.accept(reply);
        } else if (owners.canClaimDisk(attachment.diskNumber(), request.instanceNumber())) {
            // The new instance must not read before the earlier one's last write has committed.
            claimDisk(attachment, request.instanceNumber());
            context.publish(repeatAttach);
        } else {
            respond.accept(refuseInstance(
                    "instance %d cannot attach to disk %s of group %s: a managed server or a higher instance number owns it"
                            .formatted(request.instanceNumber(), request.diskName(), context.getGroupName())));
        }
    }

    public void detachWriter(GroupRequest.DetachWriter request, Consumer<GroupReply> respond) {
        if (context.getProposed().getUnguardedWriters().containsWriter(request.connectionId())) {
            context.propose(new GroupCommand.RemoveUnguardedWriter(request.connectionId()));
        }
        context.publish(() -> respond.accept(new GroupReply.Acknowledged()));
    }

    private static GroupReply.Attached refuseInstance(String message) {
        return new GroupReply.Attached(DiskError.NOT_OWNER, message, null, 0);
    }

    /** Returns whether the connection is the disk's target. Only the first is, because a later one may have replaced it. */
    private boolean admitHandoverTarget(
            GroupRequest.Attach request, GroupRequest.Connection connection, Attachment attachment) {
        int diskNumber = attachment.diskNumber();
        Handover handover = context.getProposed().getHandovers().findPendingHandover(diskNumber);
        if (handover == null || !handover.status().toNode().equals(connection.nodeName())) {
            return false;
        }
        if (handover.targets().containsKey(diskNumber)) {
            return handover.hasTarget(diskNumber, connection.connectionId());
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

    private void registerWriter(UnguardedWriter writer) {
        if (!context.getProposed().getUnguardedWriters().containsWriter(writer.connectionId())) {
            context.propose(new GroupCommand.AddUnguardedWriter(
                    writer.connectionId(),
                    writer.description(),
                    context.getProposed().mayHaveUnmarkedWriters()));
        }
    }

    private void claimDisk(Attachment attachment, long instanceNumber) {
        GroupState state = context.getProposed();
        if (DiskReader.checkAccess(state, attachment, 0, 0) == null
                && state.getOwners().canClaimDisk(attachment.diskNumber(), instanceNumber)) {
            context.propose(new GroupCommand.ClaimDisk(attachment.diskNumber(), instanceNumber));
        }
    }
}
