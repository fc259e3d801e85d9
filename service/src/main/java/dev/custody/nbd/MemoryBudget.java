package dev.custody.nbd;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the memory of one shard's requests, from the arrival of a header until its reply has been sent.
 *
 * <p>Half of the budget is open only to clients that hold nothing. Deep queues to a stalled group therefore slow the
 * shard's other clients, but do not stop them.
 */
final class MemoryBudget {
    static final long SHARD_LIMIT_BYTES = 128 << 20;
    static final long CLIENT_LIMIT_BYTES = 32 << 20;

    /** A connection that uses the budget. */
    interface Client {
        /** Asks the client to retry its refused reservation, in a later task. */
        void scheduleRetry();

        /** Closes the connection if it is waiting for its peer, and has made no progress since the previous call. */
        void closeIfStalled();
    }

    private final Map<Client, Long> heldBytesByClient = new LinkedHashMap<>();
    private final Set<Client> waitingClients = new LinkedHashSet<>();
    private long totalHeldBytes;

    /** A refused client that holds memory retries when it releases some; any other is told when to retry. */
    boolean tryReserve(Client client, long byteCount) {
        long heldBytes = heldBytesByClient.getOrDefault(client, 0L);
        if (heldBytes == 0 && totalHeldBytes + byteCount > SHARD_LIMIT_BYTES) {
            waitingClients.add(client);
            return false;
        }
        if (heldBytes > 0
                && (heldBytes + byteCount > CLIENT_LIMIT_BYTES || totalHeldBytes + byteCount > SHARD_LIMIT_BYTES / 2)) {
            return false;
        }
        heldBytesByClient.put(client, heldBytes + byteCount);
        totalHeldBytes += byteCount;
        return true;
    }

    void releaseBytes(Client client, long byteCount) {
        heldBytesByClient.computeIfPresent(client, (_, held) -> held == byteCount ? null : held - byteCount);
        totalHeldBytes -= byteCount;
        waitingClients.forEach(Client::scheduleRetry);
        waitingClients.clear();
    }

    void cancelRetry(Client client) {
        waitingClients.remove(client);
    }

    /** A paused client keeps its connection unless others are waiting for the memory that it holds. */
    void evictStalledClients() {
        if (!waitingClients.isEmpty()) {
            List.copyOf(heldBytesByClient.keySet()).forEach(Client::closeIfStalled);
        }
    }
}
