package dev.custody.group;

import dev.custody.mirror.TransferScheduler;
import dev.custody.storage.ShardStore;
import java.util.Map;
import java.util.UUID;

/** What the groups of one shard share. {@code primaries} holds the groups that this node currently leads. */
record ShardServices(
        ShardContext context,
        ShardStore store,
        TransferScheduler transfers,
        WriteAdmission admission,
        ScanQueue scans,
        SpaceReservations reservations,
        PrimaryTicker ticker,
        Map<UUID, GroupPrimary> primaries) {}
