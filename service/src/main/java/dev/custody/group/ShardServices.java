package dev.custody.group;

import dev.custody.mirror.TransferScheduler;
import dev.custody.runtime.DeferredTasks;
import dev.custody.storage.ShardStore;
import java.util.Map;
import java.util.UUID;

/** What the groups of one shard share. {@code primaries} holds the groups that this node currently leads, and {@code groups} reaches those of all shards. */
record ShardServices(
        ShardContext context,
        ShardStore store,
        GroupClient groups,
        AttachmentQueries attachments,
        TransferScheduler transfers,
        WriteAdmission admission,
        DeferredTasks deferredTasks,
        ScanQueue scans,
        SpaceReservations reservations,
        PrimaryTicker ticker,
        Map<UUID, GroupPrimary> primaries) {}
