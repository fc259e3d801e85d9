package dev.custody.gateway;

import static java.util.Objects.requireNonNullElse;

import dev.custody.group.rpc.AttachedClient;
import dev.custody.group.rpc.Attachment;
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
        this.gatewayId = loop.getRandom().nextLong();
    }

    /** The group's log lists a client of {@code GROUP/DISK} from before its attach is answered until {@link DiskHandle#closeHandle}. */
    public void attachDisk(ExportName export, String clientAddress, Consumer<AttachResult> callback) {
        long connectionId = gatewayId + ++connectionCount;
        UnguardedWriter unguarded = export.epoch() != null || !export.isWritable()
                ? null
                : new UnguardedWriter(connectionId, "%s (disk %s)".formatted(clientAddress, export.diskName()));
        attachIfKnown(
                export,
                clientAddress,
                unguarded,
                export.isWritable() ? new GroupRequest.Connection(nodeName, connectionId) : null,
                callback);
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
        // The client is listed from now on, because the primary may have granted an attach whose reply is in transit.
        Runnable removeClient = clients.addClient(new AttachedClient(
                export.groupName(),
                export.diskName(),
                export.withoutInstanceId().toString(),
                export.isWritable(),
                export.instanceId() != null,
                clientAddress,
                unguarded == null ? null : unguarded.connectionId()));
        Runnable unregisterClient = unguarded == null
                ? null
                : () -> group.callUntilAnswered(new GroupRequest.DetachWriter(unguarded.connectionId()), _ -> {});
        Consumer<AttachResult> deliverResult = result -> {
            switch (result) {
                case AttachResult.Attached(var handle) -> handle.addRevocationListener(removeClient);
                case AttachResult.Refused _ -> {
                    removeClient.run();
                    // A copy of the request whose reply was lost may have logged the client.
                    if (unregisterClient != null) {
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
                reply -> finishAttach(export, unregisterClient, group, reply, deliverResult),
                () -> deliverResult.accept(new AttachResult.Refused("group \"%s\" did not answer within %d s"
                        .formatted(export.groupName(), ATTACH_TIMEOUT.toSeconds()))));
    }

    private void finishAttach(
            ExportName export,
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
        var handle = new DiskHandle(group, attachment, writer, ++attachCount, unregisterClient);
        writer.addHandle(handle, reply.writerSessionId());
        callback.accept(new AttachResult.Attached(handle));
    }
}
