package dev.custody.nbd;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Bounds the memory of one shard's requests, from the arrival of a header until its reply has been sent.
 *
 * <p>Requests to a stalled or throttled group keep their memory, so the limits are per group. A group's deep queues may
 * take half of what all others leave free, and a quarter of the budget is open only to clients that hold nothing.
 */
final class MemoryBudget {
    static final long SHARD_LIMIT_BYTES = 128 << 20;
    private static final long DEEP_QUEUE_LIMIT_BYTES = SHARD_LIMIT_BYTES * 3 / 4;
    /** Limits the first requests of many connections. It exceeds the 32 MiB that a group's deep queues can reach. */
    private static final long GROUP_LIMIT_BYTES = 48 << 20;

    /** A connection that uses the budget. */
    interface Client {
        UUID getGroupId();

        /** Asks the client to retry its refused reservation, in a later task. */
        void scheduleRetry();

        /** Closes the connection if it is waiting for its peer, and has made no progress since the previous call. */
        void closeIfStalled();
    }

    /** The memory of one group or of the whole shard, and the clients that its limit has refused. */
    private static final class Account {
        final Set<Client> waitingClients = new LinkedHashSet<>();
        long heldBytes;

        void releaseBytes(long byteCount) {
            heldBytes -= byteCount;
            if (!waitingClients.isEmpty()) {
                waitingClients.forEach(Client::scheduleRetry);
                waitingClients.clear();
            }
        }
    }

    private final Map<Client, Long> heldBytesByClient = new LinkedHashMap<>();
    /** The groups that hold memory. */
    private final Map<UUID, Account> groups = new HashMap<>();

    private final Account shard = new Account();

    /** A refused client that holds memory retries when it releases some; any other is told when to retry. */
    boolean tryReserve(Client client, long byteCount) {
        Account group = groups.get(client.getGroupId());
        long newShardBytes = shard.heldBytes + byteCount;
        if (group != null && heldBytesByClient.containsKey(client)) {
            if (group.heldBytes + byteCount > (DEEP_QUEUE_LIMIT_BYTES - newShardBytes) / 2) {
                return false;
            }
        } else if (group != null && group.heldBytes + byteCount > GROUP_LIMIT_BYTES) {
            group.waitingClients.add(client);
            return false;
        } else if (newShardBytes > SHARD_LIMIT_BYTES) {
            shard.waitingClients.add(client);
            return false;
        }
        heldBytesByClient.merge(client, byteCount, Long::sum);
        groups.computeIfAbsent(client.getGroupId(), _ -> new Account()).heldBytes += byteCount;
        shard.heldBytes = newShardBytes;
        return true;
    }

    void releaseBytes(Client client, long byteCount) {
        heldBytesByClient.computeIfPresent(client, (_, held) -> held == byteCount ? null : held - byteCount);
        groups.computeIfPresent(client.getGroupId(), (_, group) -> {
            group.releaseBytes(byteCount);
            return group.heldBytes == 0 ? null : group;
        });
        shard.releaseBytes(byteCount);
    }

    void cancelRetry(Client client) {
        shard.waitingClients.remove(client);
        Account group = groups.get(client.getGroupId());
        if (group != null) {
            group.waitingClients.remove(client);
        }
    }

    /** A paused client keeps its connection unless others are waiting for the memory that it holds. */
    void evictStalledClients() {
        heldBytesByClient.keySet().stream()
                .filter(this::blocksOtherClients)
                .toList()
                .forEach(Client::closeIfStalled);
    }

    private boolean blocksOtherClients(Client holder) {
        Account group = requireNonNull(groups.get(holder.getGroupId()));
        return !shard.waitingClients.isEmpty() || !group.waitingClients.isEmpty();
    }
}
