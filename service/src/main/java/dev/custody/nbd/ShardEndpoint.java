package dev.custody.nbd;

import dev.custody.gateway.Gateway;
import dev.custody.runtime.NettyEventLoop;

/** What a connection uses of its group's shard. All its parts are confined to {@code loop}. */
record ShardEndpoint(
        NettyEventLoop loop,
        Gateway gateway,
        ShardMemory memory,
        SpillDirectory spillDirectory,
        HalfClosedInput halfClosedInput) {}
