package dev.custody.transport;

import dev.custody.transport.NodeHeartbeat.ShardHeartbeat;
import java.util.ArrayList;
import java.util.List;

/** What one shard's loop and the heartbeat loop exchange about one other node, without waking each other. Thread-safe. */
final class HeartbeatMailbox {
    private final List<byte[]> unsentMessages = new ArrayList<>();
    private int localSilentTicks = Ticks.IDLE_TIMEOUT;
    private int remoteSilentTicks = Ticks.IDLE_TIMEOUT;

    /** Records a tick of the local shard, and returns the ticks since the remote shard is known to have run. */
    synchronized int recordShardTick() {
        localSilentTicks = -1;
        remoteSilentTicks = Math.min(remoteSilentTicks + 1, Ticks.IDLE_TIMEOUT);
        return remoteSilentTicks;
    }

    synchronized void addMessage(byte[] encodedMessage) {
        unsentMessages.add(encodedMessage);
    }

    /** Records a tick of the heartbeat loop, and returns whether messages are waiting. */
    synchronized boolean recordHeartbeatTick() {
        localSilentTicks = Math.min(localSilentTicks + 1, Ticks.IDLE_TIMEOUT);
        return !unsentMessages.isEmpty();
    }

    synchronized ShardHeartbeat takeHeartbeat() {
        var heartbeat = new ShardHeartbeat(localSilentTicks, List.copyOf(unsentMessages));
        unsentMessages.clear();
        return heartbeat;
    }

    synchronized void recordRemoteSilence(int silentTicks) {
        remoteSilentTicks = Math.clamp(silentTicks, 0, remoteSilentTicks);
    }
}
