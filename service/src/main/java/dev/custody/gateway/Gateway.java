package dev.custody.gateway;

import static java.util.Objects.requireNonNullElse;

import dev.custody.group.rpc.AttachedClient;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.ExternalClient;
import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.LocalClients;
import dev.custody.group.rpc.UnguardedWriter;
import dev.custody.replication.Catalog;
import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's access to the disks of its groups, from any node of the region. All calls and callbacks, including those
 * of its {@link DiskHandle}s, run on the shard's event loop.
 */
public final class Gateway {
    static final Duration ATTACH_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration CATALOG_RETRY_INTERVAL = Duration.ofMillis(200);

    private final String nodeName;
    private final EventLoop loop;
    private final GroupClient client;
    private final Catalog catalog;
    private final LocalClients clients;
    private final FencedWrites fencedWrites;

    /** Random, so it identifies this node and boot. */
    private final long gatewayId;

    private final Map<WriterKey, DiskWriter> writers = new HashMap<>();
    private long attachCount;
    private long connectionCount;

    /** A handle from an earlier custody, from before a recovery or of a fenced instance must not fail the writes of a current one. */
    private record WriterKey(
            UUID groupId,
            int diskNumber,
            long activeSinceEpoch,
            long recoveryTerm,
            @Nullable UUID instanceId,
            @Nullable Long instanceNumber,
            @Nullable Long handoverConnectionId) {}

    public Gateway(String nodeName, EventLoop loop, GroupClient client, Catalog catalog, LocalClients clients) {
        this.nodeName = nodeName;
        this.loop = loop;
        this.client = client;
        this.catalog = catalog;
        this.clients = clients;
        this.fencedWrites = new FencedWrites(loop);
        this.gatewayId = loop.getRandom().nextLong();
    }

    /** Attaches a client within this process. It has an identity only if {@code clientAddress} is HOST:PORT. */
    public void attachDisk(ExportName export, String clientAddress, Consumer<AttachResult> callback) {
        attachClient(export, clientAddress, formatIdentity(clientAddress, null), callback);
    }

    /** The group's log lists a client of {@code GROUP/DISK} from before its attach is answered until {@link DiskHandle#closeHandle}. */
    public void attachDisk(
            ExportName export,
            String clientAddress,
            @Nullable String certificateSubject,
            Consumer<AttachResult> callback) {
        // The client of a Unix socket runs on this node's host.
        String identity =
                requireNonNullElse(formatIdentity(clientAddress, certificateSubject), "socket of " + nodeName);
        attachClient(export, clientAddress, identity, callback);
    }

    private void attachClient(
            ExportName export, String clientAddress, @Nullable String clientIdentity, Consumer<AttachResult> callback) {
        if (!export.isWritable()) {
            attachIfKnown(export, clientAddress, null, null, callback);
            return;
        }
        long connectionId = gatewayId + ++connectionCount;
        UnguardedWriter unguarded = export.epoch() != null
                ? null
                : new UnguardedWriter(
                        connectionId, clientAddress + UnguardedWriter.formatDiskSuffix(export.diskName()));
        String identity = export.instanceNumber() == null ? clientIdentity : null;
        var connection = new GroupRequest.Connection(
                nodeName,
                connectionId,
                export.instanceId() == null
                        ? new ExternalClient(connectionId, identity, export.epoch(), false, null)
                        : null,
                identity == null ? null : fencedWrites.findAgeMillis(export, identity));
        attachIfKnown(export, clientAddress, unguarded, connection, callback);
    }

    /** Returns null for the client of a Unix socket, whose address has no port. */
    private static @Nullable String formatIdentity(String clientAddress, @Nullable String certificateSubject) {
        int portIndex = clientAddress.lastIndexOf(':');
        return portIndex < 0
                ? null
                : clientAddress.substring(0, portIndex)
                        + (certificateSubject == null ? "" : " as " + certificateSubject);
    }

    /** Like {@link #attachDisk}, for a handle that gives only its size and flags to the client. It logs nothing. */
    public void describeDisk(ExportName export, String clientAddress, Consumer<AttachResult> callback) {
        // An attach with an instance number would fence the running instance.
        var unnumberedExport = new ExportName(
                export.groupName(),
                export.diskName(),
                export.epoch(),
                export.backupId(),
                export.instanceId(),
                null,
                export.isLiveReadOnly());
        attachIfKnown(unnumberedExport, clientAddress, null, null, callback);
    }

    private void attachIfKnown(
            ExportName export,
            String clientAddress,
            @Nullable UnguardedWriter unguarded,
            GroupRequest.@Nullable Connection connection,
            Consumer<AttachResult> callback) {
        long deadlineMillis = loop.getMonotonicMillis() + ATTACH_TIMEOUT.toMillis();
        awaitPlacement(
                export,
                deadlineMillis,
                () -> sendAttach(export, clientAddress, unguarded, connection, callback),
                callback);
    }

    /** The catalog can lag for any time, so only a synchronized one shows that a group does not exist. */
    private void awaitPlacement(
            ExportName export, long deadlineMillis, Runnable onPlaced, Consumer<AttachResult> onRefused) {
        if (isKnownGroup(export)) {
            onPlaced.run();
            return;
        }
        catalog.synchronizeView(isSynchronized -> {
            if (isKnownGroup(export)) {
                onPlaced.run();
            } else if (isSynchronized) {
                onRefused.accept(new AttachResult.Refused(
                        "group \"%s\" does not exist in this region".formatted(export.groupName())));
            } else if (loop.getMonotonicMillis() < deadlineMillis) {
                loop.schedule(
                        CATALOG_RETRY_INTERVAL, () -> awaitPlacement(export, deadlineMillis, onPlaced, onRefused));
            } else {
                onRefused.accept(new AttachResult.Refused(
                        "group \"%s\" is unknown to this node, and ZooKeeper did not answer within %d s"
                                .formatted(export.groupName(), ATTACH_TIMEOUT.toSeconds())));
            }
        });
    }

    /** Lists the disks of this shard's active groups and backups. A group that does not answer is omitted. */
    public void listExports(Consumer<List<ExportName>> callback) {
        List<GroupCaller> groups = catalog.listPlacements().stream()
                .map(placement -> new GroupCaller(loop, client, placement.groupId()))
                .toList();
        new ExportListing(groups, callback).sendCalls();
    }

    private boolean isKnownGroup(ExportName export) {
        return catalog.findPlacement(export.getGroupId()) != null;
    }

    private void sendAttach(
            ExportName export,
            String clientAddress,
            @Nullable UnguardedWriter unguarded,
            GroupRequest.@Nullable Connection connection,
            Consumer<AttachResult> callback) {
        var group = new GroupCaller(loop, client, export.getGroupId());
        ExternalClient externalClient = connection == null ? null : connection.client();
        // The client is listed from now on, because the primary may have granted an attach whose reply is in transit.
        Runnable removeClient = clients.addClient(new AttachedClient(
                export.groupName(),
                export.diskName(),
                export.withoutInstanceId().toString(),
                export.isWritable(),
                export.instanceId() != null,
                clientAddress,
                unguarded == null ? null : unguarded.connectionId(),
                externalClient));
        Runnable unregisterClient = externalClient == null || (unguarded == null && externalClient.identity() == null)
                ? null
                : () -> group.callUntilAnswered(new GroupRequest.DetachWriter(externalClient.connectionId()), _ -> {});
        Consumer<AttachResult> deliverResult = result -> {
            switch (result) {
                case AttachResult.Attached(var handle) -> handle.addRevocationListener(removeClient);
                case AttachResult.Refused _ -> {
                    removeClient.run();
                    // A copy of the request whose reply was lost may have logged the client.
                    if (unguarded != null && unregisterClient != null) {
                        unregisterClient.run();
                    }
                }
            }
            callback.accept(result);
        };
        group.callWithTimeout(
                new GroupRequest.Attach(
                        export.diskName(),
                        export.epoch(),
                        export.backupId(),
                        export.instanceId(),
                        export.instanceNumber(),
                        unguarded,
                        connection),
                ATTACH_TIMEOUT,
                reply -> finishAttach(export, externalClient, unregisterClient, group, reply, deliverResult),
                () -> deliverResult.accept(new AttachResult.Refused("group \"%s\" did not answer within %d s"
                        .formatted(export.groupName(), ATTACH_TIMEOUT.toSeconds()))));
    }

    private void finishAttach(
            ExportName export,
            @Nullable ExternalClient externalClient,
            @Nullable Runnable unregisterClient,
            GroupCaller group,
            GroupReply.Attached reply,
            Consumer<AttachResult> callback) {
        Attachment attachment = reply.attachment();
        if (reply.error() != null || attachment == null) {
            callback.accept(new AttachResult.Refused(reply.message()));
            return;
        }
        if (!export.isWritable()) {
            callback.accept(new AttachResult.Attached(new DiskHandle(group, attachment, null, ++attachCount, null)));
            return;
        }
        var key = new WriterKey(
                group.groupId(),
                attachment.diskNumber(),
                attachment.activeSinceEpoch(),
                attachment.recoveryTerm(),
                export.instanceId(),
                export.instanceNumber(),
                attachment.handoverConnectionId());
        DiskWriter existing = writers.get(key);
        if (existing != null && existing.isSuperseded(reply.writerSessionId(), attachment.logIndex())) {
            existing.handleFence();
        }
        // Each server instance and each handover's target has its own session, so it needs the same ordering as another
        // gateway.
        long writerGatewayId = gatewayId
                ^ (export.instanceId() == null ? 0 : export.instanceId().getLeastSignificantBits())
                ^ (export.instanceNumber() == null ? 0 : ~export.instanceNumber());
        DiskWriter writer = writers.computeIfAbsent(
                key,
                _ -> new DiskWriter(
                        group,
                        requireNonNullElse(attachment.handoverConnectionId(), writerGatewayId),
                        finished -> writers.remove(key, finished)));
        // A primary of release 0.4.0 omits the client, and the connection can outlast that primary.
        Attachment identified = attachment.client() == null ? attachment.withClient(externalClient) : attachment;
        var handle = new DiskHandle(group, identified, writer, ++attachCount, unregisterClient);
        String identity = externalClient == null ? null : externalClient.identity();
        if (identity != null && export.epoch() != null) {
            handle.setFenceListener(() -> fencedWrites.recordWrite(export, identity));
        }
        writer.addHandle(handle, reply.writerSessionId());
        callback.accept(new AttachResult.Attached(handle));
    }
}
