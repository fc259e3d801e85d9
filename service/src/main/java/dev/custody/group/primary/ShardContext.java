package dev.custody.group.primary;

import dev.custody.group.rpc.GroupClient;
import dev.custody.model.RegionPair;
import dev.custody.replication.Catalog;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import dev.custody.witness.WitnessAgent;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a node, or the simulator, injects into one shard.
 *
 * @param createCrossShardClient turns the shard's own client into one for the groups of all shards
 * @param regionPair supplies null until the regions are paired; no group exists before that
 */
public record ShardContext(
        EventLoop loop,
        Network regionNetwork,
        Network linkNetwork,
        Catalog catalog,
        ServerSupervisor servers,
        UnaryOperator<GroupClient> createCrossShardClient,
        Supplier<@Nullable RegionPair> regionPair,
        AuditSink audit,
        WitnessAgent witness) {}
