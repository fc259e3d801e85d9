package dev.custody.group;

import dev.custody.group.delta.TransferScheduler;
import dev.custody.group.io.ReadCredits;
import dev.custody.group.peer.OutageMonitor;
import dev.custody.group.peer.PathMonitor;
import dev.custody.group.primary.BranchBudget;
import dev.custody.group.primary.PrimaryTicker;
import dev.custody.group.primary.ReadinessQueries;
import dev.custody.group.primary.ScanQueue;
import dev.custody.group.primary.ShardContext;
import dev.custody.group.primary.ShardSpace;
import dev.custody.group.primary.WriteAdmission;
import dev.custody.group.rpc.AttachmentQueries;
import dev.custody.group.rpc.GroupClient;
import dev.custody.runtime.DeferredTasks;
import dev.custody.runtime.flow.CreditPool;
import dev.custody.storage.ShardStore;
import java.util.Map;
import java.util.UUID;

/** What the groups of one shard share. {@code primaries} holds the groups that this node currently leads, and {@code groups} reaches those of all shards. */
record ShardServices(
        ShardContext context,
        ShardStore store,
        GroupClient groups,
        AttachmentQueries attachments,
        ReadinessQueries readiness,
        TransferScheduler transfers,
        WriteAdmission admission,
        DeferredTasks deferredTasks,
        ScanQueue scans,
        ReadCredits localReads,
        ReadCredits cloneReads,
        CreditPool writeMemory,
        ShardSpace space,
        BranchBudget branchBudget,
        PrimaryTicker ticker,
        PathMonitor paths,
        OutageMonitor outages,
        Map<UUID, GroupPrimary> primaries) {}
