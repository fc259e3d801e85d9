package dev.custody.transport;

import java.time.Duration;

/**
 * The transport's intervals, counted in ticks of the shard's loop. Ticks stop while the loop is stalled or the process
 * is paused, so a node never mistakes its own absence for the silence of others.
 */
final class Ticks {
    static final Duration DURATION = Duration.ofMillis(250);
    static final int HEARTBEAT_INTERVAL = 3;
    static final int TIMEOUT = 12;
    static final int EARLY_TIMEOUT = 8;

    /** A bulk connection is closed together with its control connection, so its own timeout is only a fallback. */
    static final int BULK_TIMEOUT = 240;

    static final int BULK_HEARTBEAT_INTERVAL = 20;

    /** A transfer's connection whose frames stay unanswered this long is dialed again; inside a region, with its control connection. */
    static final int BULK_STALL_TIMEOUT = 3 * BULK_HEARTBEAT_INTERVAL;

    /** The interval of node heartbeats while they carry batched messages. */
    static final int BATCH_INTERVAL = 2;

    /** A shard sends its own heartbeats when the node's last one is older than this. */
    static final int MAX_NODE_HEARTBEAT_AGE = HEARTBEAT_INTERVAL + 2;

    /** While node heartbeats arrive, an unused connection is probed only often enough to keep a firewall's state. */
    static final int IDLE_HEARTBEAT_INTERVAL = 240;

    static final int IDLE_TIMEOUT = 3 * IDLE_HEARTBEAT_INTERVAL;

    /** How long the bulk connections after the first stay open without a message. */
    static final int STRIPE_IDLE_TIMEOUT = 120;

    private static final int MIN_DIAL_INTERVAL = 2;
    private static final int MAX_DIALS_PER_TICK = 16;

    private Ticks() {}

    /** Grows with the {@code nodeCount} that a shard dials, so that a cut or a region's start cannot flood the network with SYNs. */
    static int computeDialInterval(int nodeCount) {
        return Math.max(MIN_DIAL_INTERVAL, nodeCount / MAX_DIALS_PER_TICK);
    }
}
