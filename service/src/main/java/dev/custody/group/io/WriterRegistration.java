package dev.custody.group.io;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.AttachmentQueries;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.ExternalClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.UnguardedWriter;
import dev.custody.group.state.DiskOwners;
import dev.custody.group.state.ExternalClients;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.model.FeatureLevels;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Logs who may write a disk before an attach is answered: a client without an epoch, a handover's target, or an external server's instance. */
public record WriterRegistration(
        PrimaryContext context, DiskReader reader, HandoverTargets targets, AttachmentQueries queries) {
    /** A client that reconnects has closed its last connection, but that one's node may notice a moment later. */
    private static final Duration CLOSE_DELAY = Duration.ofSeconds(1);

    /** A client that has just sent DISC in the peer region can arrive before the report of that. */
    private static final Duration PEER_POLL_INTERVAL = Duration.ofMillis(100);

    private static final int MAX_PEER_POLL_COUNT = 30;

    /** Asks the gateways what the attach depends on. {@code callback} receives {@link ExternalClient#rivalConnectionId}. */
    public void prepareAttach(GroupRequest.Attach request, Consumer<@Nullable Long> callback) {
        prepareAttach(request, MAX_PEER_POLL_COUNT, callback);
    }

    private void prepareAttach(GroupRequest.Attach request, int remainingPollCount, Consumer<@Nullable Long> callback) {
        GroupRequest.Connection connection = request.connection();
        Attachment attachment =
                connection == null ? null : reader.attach(request).attachment();
        if (connection == null || attachment == null) {
            callback.accept(null);
            return;
        }
        ExternalClient client = attachment.client();
        if (remainingPollCount > 0
                && client != null
                && context.isLinkUp()
                && context.getProposed().getExternalClients().mayComeFromPeer(client)) {
            context.getLoop().schedule(PEER_POLL_INTERVAL, () -> {
                if (!context.isStopped()) {
                    prepareAttach(request, remainingPollCount - 1, callback);
                }
            });
            return;
        }
        ExternalClients.Writer writer =
                context.getProposed().getExternalClients().findWriter(attachment.diskNumber());
        if (targets.mayReplaceTarget(connection, attachment.diskNumber())) {
            targets.removeClosedTargets(_ -> callback.accept(null));
        } else if (writer != null
                && hasFencedClient(writer, connection)
                && !context.getProposed().isClientFenced(attachment.diskNumber(), writer.toClient())
                && !context.getProposed().refusesWrites(attachment)) {
            findRival(writer.connectionId(), true, callback);
        } else {
            callback.accept(null);
        }
    }

    /** {@code repeatAttach} evaluates the request again. */
    public void attachDisk(
            GroupRequest.Attach request,
            @Nullable Long rivalConnectionId,
            Consumer<GroupReply> respond,
            Runnable repeatAttach) {
        GroupReply.Attached reply = reader.attach(request);
        Attachment attachment = reply.attachment();
        if (attachment == null) {
            respond.accept(reply);
            return;
        }
        if (request.connection() != null && targets.isFencedTarget(request.connection(), attachment)) {
            respond.accept(refuseInstance(
                    "this client is fenced from disk %s of group %s, so it cannot be a handover's target; stop the replaced server and run `custody attachment clear`, or use an instance number"
                            .formatted(request.diskName(), context.getGroupName())));
            return;
        }
        if (request.unguardedWriter() != null) {
            registerWriter(request.unguardedWriter(), attachment);
        }
        boolean isEpochClientUncommitted = registerEpochClient(attachment);
        DiskOwners owners = context.getCommitted().getOwners();
        GroupRequest.Connection connection = request.connection();
        var granted =
                new GroupReply.Attached(null, "", judgeClient(attachment, rivalConnectionId), reply.writerSessionId());
        if (connection != null && targets.admitTarget(request, connection, attachment)) {
            Attachment target = judgeClient(attachment.markHandoverTarget(connection.connectionId()), null);
            context.publish(() -> respond.accept(new GroupReply.Attached(null, "", target, 0)));
        } else if (request.unguardedWriter() != null) {
            context.publish(() -> respond.accept(granted));
        } else if (isEpochClientUncommitted) {
            context.publish(repeatAttach);
        } else if (request.instanceId() != null && owners.isFenced(attachment)) {
            respond.accept(refuseInstance("server instance %s does not own disk %s of group %s"
                    .formatted(request.instanceId(), request.diskName(), context.getGroupName())));
        } else if (request.instanceNumber() == null || !owners.isFenced(attachment)) {
            respond.accept(granted);
        } else if (targets.isTargetNumber(attachment.diskNumber(), request.instanceNumber())) {
            respond.accept(refuseInstance(
                    "instance %d is the target of a pending handover of group %s, which admits one connection to disk %s, on its declared node"
                            .formatted(request.instanceNumber(), context.getGroupName(), request.diskName())));
        } else if (owners.canClaimDisk(attachment.diskNumber(), request.instanceNumber())) {
            // The new instance must not read before the earlier one's last write has committed.
            claimDisk(attachment, request.instanceNumber());
            context.publish(repeatAttach);
        } else {
            respond.accept(refuseInstance(
                    "instance %d cannot attach to disk %s of group %s: a managed server or a higher instance number owns it, or a cancelled handover has fenced that number"
                            .formatted(request.instanceNumber(), request.diskName(), context.getGroupName())));
        }
    }

    public void detachWriter(GroupRequest.DetachWriter request, Consumer<GroupReply> respond) {
        supersedePredecessors(request.connectionId());
        if (context.getProposed().getUnguardedWriters().containsWriter(request.connectionId())) {
            context.propose(new GroupCommand.RemoveUnguardedWriter(request.connectionId()));
        }
        if (context.getProposed().getExternalClients().containsConnection(request.connectionId())) {
            context.propose(new GroupCommand.RemoveDiskWriter(request.connectionId()));
        }
        Long abortedId = request.abortedConnectionId();
        if (abortedId != null
                && context.getProposed().getUnguardedWriters().containsWriter(abortedId)
                && context.hasFeatureLevel(FeatureLevels.SECOND)) {
            context.propose(new GroupCommand.RecordAbortedWriter(
                    abortedId, context.getLoop().getWallClockMillis()));
        }
        context.publish(() -> respond.accept(new GroupReply.Acknowledged()));
    }

    /** No earlier connection can write once this one has. A tool that only reads leaves the guest of its host a rightful writer. */
    private void supersedePredecessors(long connectionId) {
        GroupState state = context.getProposed();
        if (state.getExternalClients().containsConnection(connectionId)
                && context.hasFeatureLevel(FeatureLevels.SECOND)) {
            List<Long> predecessorIds = state.getUnguardedWriters().listPredecessorIds(connectionId);
            if (!predecessorIds.isEmpty()) {
                context.propose(new GroupCommand.RecordSupersededWriters(predecessorIds));
            }
        }
    }

    private static GroupReply.Attached refuseInstance(String message) {
        return new GroupReply.Attached(DiskError.NOT_OWNER, message, null, 0);
    }

    /** A connection that began to write after that fenced write is no evidence of a second server. */
    private boolean hasFencedClient(ExternalClients.Writer writer, GroupRequest.Connection connection) {
        Long ageMillis = connection.fencedWriteAgeMillis();
        return ageMillis != null && writer.timeMillis() <= context.getLoop().getWallClockMillis() - ageMillis;
    }

    /** The connection of a node that does not answer counts as closed, because its client must be able to leave that node. */
    private void findRival(long connectionId, boolean asksAgain, Consumer<@Nullable Long> callback) {
        queries.startQuery(context.getGroupName(), attachments -> {
            if (context.isStopped()) {
                return;
            }
            if (!attachments.containsConnection(connectionId)) {
                callback.accept(null);
            } else if (asksAgain) {
                context.getLoop().schedule(CLOSE_DELAY, () -> findRival(connectionId, false, callback));
            } else {
                callback.accept(connectionId);
            }
        });
    }

    private Attachment judgeClient(Attachment attachment, @Nullable Long rivalConnectionId) {
        ExternalClient client = attachment.client();
        if (client == null) {
            return attachment;
        }
        return attachment.withClient(
                context.getProposed().refusesWrites(attachment)
                        ? client.markStale()
                        : client.withRival(rivalConnectionId));
    }

    /** A connection that opens beside a stale entry may be that client's, so its own entry is stale too. */
    private void registerWriter(UnguardedWriter writer, Attachment attachment) {
        GroupState state = context.getProposed();
        if (!state.getUnguardedWriters().containsWriter(writer.connectionId())) {
            context.propose(new GroupCommand.AddUnguardedWriter(
                    writer.connectionId(), writer.description(), state.mayHaveUnmarkedWriters()));
        }
        if (state.getUnguardedWriters().refusesWrites(attachment)
                && !state.getUnguardedWriters().isWriterStale(writer.connectionId())) {
            context.propose(new GroupCommand.MarkWritersStale());
        }
    }

    /** Returns whether the attach must wait for that entry. */
    private boolean registerEpochClient(Attachment attachment) {
        int diskNumber = attachment.diskNumber();
        if (attachment.client() == null
                || attachment.server() == null
                || !context.hasFeatureLevel(FeatureLevels.SECOND)
                || context.getCommitted().getExternalClients().hasEpochClient(diskNumber)) {
            return false;
        }
        if (!context.getProposed().getExternalClients().hasEpochClient(diskNumber)
                && DiskReader.checkAccess(context.getProposed(), attachment, 0, 0) == null) {
            context.propose(new GroupCommand.RecordEpochClient(diskNumber));
        }
        return true;
    }

    private void claimDisk(Attachment attachment, long instanceNumber) {
        GroupState state = context.getProposed();
        if (DiskReader.checkAccess(state, attachment, 0, 0) == null
                && state.getOwners().canClaimDisk(attachment.diskNumber(), instanceNumber)) {
            context.propose(new GroupCommand.ClaimDisk(attachment.diskNumber(), instanceNumber));
        }
    }
}
