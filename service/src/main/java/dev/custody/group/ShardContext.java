package dev.custody.group;

import dev.custody.model.RegionPair;
import dev.custody.replication.Catalog;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a node, or the simulator, injects into one shard.
 *
 * @param regionPair supplies null until the regions are paired; no group exists before that
 */
public record ShardContext(
        EventLoop loop,
        Network regionNetwork,
        Network linkNetwork,
        Catalog catalog,
        ServerSupervisor servers,
        Supplier<@Nullable RegionPair> regionPair,
        AuditSink audit) {}
