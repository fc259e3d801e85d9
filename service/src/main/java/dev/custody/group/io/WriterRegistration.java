package dev.custody.group.io;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.UnguardedWriter;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import java.util.function.Consumer;

/** Logs who may write a disk before an attach is answered: a client without an epoch, or an external server's instance. */
public record WriterRegistration(PrimaryContext context, DiskReader reader) {
    /** {@code repeatAttach} evaluates the request again. */
    public void attachDisk(GroupRequest.Attach request, Consumer<GroupReply> respond, Runnable repeatAttach) {
        GroupReply.Attached reply = reader.attach(request);
        Attachment attachment = reply.attachment();
        if (attachment != null && request.unguardedWriter() != null) {
            registerWriter(request.unguardedWriter());
            context.publish(() -> respond.accept(reply));
        } else if (attachment == null
                || request.instanceNumber() == null
                || !context.getCommitted().getOwners().isFenced(attachment)) {
            respond.accept(reply);
        } else if (context.getCommitted().getOwners().canClaimDisk(attachment.diskNumber(), request.instanceNumber())) {
            // The new instance must not read before the earlier one's last write has committed.
            claimDisk(attachment, request.instanceNumber());
            context.publish(repeatAttach);
        } else {
            String message =
                    "instance %d cannot attach to disk %s of group %s: a managed server or a higher instance number owns it"
                            .formatted(request.instanceNumber(), request.diskName(), context.getGroupName());
            respond.accept(new GroupReply.Attached(DiskError.NOT_OWNER, message, null, 0));
        }
    }

    public void detachWriter(GroupRequest.DetachWriter request, Consumer<GroupReply> respond) {
        if (context.getProposed().getUnguardedWriters().containsWriter(request.connectionId())) {
            context.propose(new GroupCommand.RemoveUnguardedWriter(request.connectionId()));
        }
        context.publish(() -> respond.accept(new GroupReply.Acknowledged()));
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
        if (state.getCustody().isActiveSince(attachment.activeSinceEpoch())
                && state.getOwners().canClaimDisk(attachment.diskNumber(), instanceNumber)) {
            context.propose(new GroupCommand.ClaimDisk(attachment.diskNumber(), instanceNumber));
        }
    }
}
