package dev.custody.group.io;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.ExternalClient;
import dev.custody.group.state.ExternalClients;
import dev.custody.group.state.GroupCommand;
import dev.custody.model.FeatureLevels;

/** Logs which unmanaged client writes each disk, and refuses the writes of those whose caches may be outdated. */
record ClientFence(PrimaryContext context) {
    /** Also fences the identity of a client that has returned while its successor is connected. */
    boolean refusesWrites(Attachment attachment) {
        if (context.getProposed().refusesWrites(attachment) || getClients().awaitsConfirmation(attachment.client())) {
            return true;
        }
        ExternalClient client = attachment.client();
        if (client == null
                || client.rivalConnectionId() == null
                || client.identity() == null
                || !getClients().isWriter(attachment.diskNumber(), client.rivalConnectionId())) {
            return false;
        }
        context.propose(new GroupCommand.RecordRivalWriter(
                attachment.diskNumber(),
                client.connectionId(),
                client.identity(),
                context.getLoop().getWallClockMillis()));
        return true;
    }

    /** Call it before a write of {@code attachment} is logged. */
    void recordWriter(Attachment attachment) {
        int diskNumber = attachment.diskNumber();
        ExternalClient client = attachment.client();
        if (client == null || client.identity() == null) {
            if (getClients().findWriter(diskNumber) != null) {
                context.propose(new GroupCommand.RecordDiskWriter(diskNumber, 0, null, 0, false));
            }
        } else if (!getClients().isWriter(diskNumber, client.connectionId())
                && context.hasFeatureLevel(FeatureLevels.SECOND)) {
            context.propose(new GroupCommand.RecordDiskWriter(
                    diskNumber,
                    client.connectionId(),
                    client.identity(),
                    context.getLoop().getWallClockMillis(),
                    client.epoch() != null));
        }
        // A client that attached below feature level 2 has no such entry yet.
        if (client != null
                && client.epoch() != null
                && !getClients().hasEpochClient(diskNumber)
                && context.hasFeatureLevel(FeatureLevels.SECOND)) {
            context.propose(new GroupCommand.RecordEpochClient(diskNumber));
        }
    }

    private ExternalClients getClients() {
        return context.getProposed().getExternalClients();
    }
}
