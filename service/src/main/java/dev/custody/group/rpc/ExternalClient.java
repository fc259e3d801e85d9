package dev.custody.group.rpc;

import dev.custody.model.Wire;
import org.jspecify.annotations.Nullable;

/**
 * A writable connection of a client that Custody does not manage.
 *
 * @param identity the client's IP address and certificate subject, or the node whose Unix socket it uses; null if an instance number identifies it
 * @param epoch that of its export name
 * @param isStale whether its writes were refused when it attached. It then never writes, also after a clear
 * @param rivalConnectionId the disk's writing connection, if that was open when this client returned after a fenced write
 */
public record ExternalClient(
        @Wire(1) long connectionId,
        @Wire(2) @Nullable String identity,
        @Wire(3) @Nullable Long epoch,
        @Wire(4) boolean isStale,
        @Wire(5) @Nullable Long rivalConnectionId) {
    public ExternalClient markStale() {
        return new ExternalClient(connectionId, identity, epoch, true, rivalConnectionId);
    }

    public ExternalClient withRival(@Nullable Long newRivalConnectionId) {
        return new ExternalClient(connectionId, identity, epoch, isStale, newRivalConnectionId);
    }

    /** Returns whether {@link #identity} has the IP address {@code host}. */
    public boolean hasHost(String host) {
        return identity != null && (identity.equals(host) || identity.startsWith(host + " "));
    }

    /** Returns whether the export name could have been in use while the region was at {@code custodyEpoch}. */
    public boolean mayHaveAttachedAt(long custodyEpoch) {
        return epoch == null || epoch <= custodyEpoch;
    }
}
