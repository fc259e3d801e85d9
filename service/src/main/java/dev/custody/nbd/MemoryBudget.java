package dev.custody.nbd;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of one shard's requests, from the arrival of a header until its reply has been sent.
 *
 * <p>Requests to a stalled or throttled group keep their memory, so every limit is a share of what remains free. Within
 * a group, clients that hold nothing are served in order of arrival, and before any deep queue is refilled. Their small
 * requests can pass meanwhile, in a separate allowance, because the group's holders may be stalled.
 */
final class MemoryBudget {
    /** A group that holds nothing may take half of what is free below this. */
    private static final long SHARD_LIMIT_BYTES = 160 << 20;

    /** With a client's first request, its group may hold a third of what other groups leave free below this. */
    private static final long FIRST_REQUEST_LIMIT_BYTES = 128 << 20;

    /** The same, with a client's further requests. */
    private static final long DEEP_QUEUE_LIMIT_BYTES = 96 << 20;

    private static final long BYPASS_BYTES_PER_GROUP = 5 << 20;

    /** A request of this size in each of a shard's thousand groups still leaves room for large ones. */
    private static final long MAX_SMALL_REQUEST_BYTES = 32 << 10;

    /** A connection that uses the budget. */
    interface Client {
        UUID getGroupId();

        /** Asks the client to retry its refused reservation, in a later task. */
        void scheduleRetry();

        /** Returns whether a retry would do nothing, because the client's group has not admitted its request yet. */
        boolean isAwaitingAdmission();

        /** Closes the connection if it is waiting for its peer, and has made no progress since the previous call. */
        void closeIfStalled();
    }

    private final Map<Client, Long> heldBytesByClient = new LinkedHashMap<>();
    private final Map<UUID, Long> heldBytesByGroup = new HashMap<>();
    private long shardBytes;

    /** These clients hold one request each, which counts in {@link #bypassBytesByGroup} and not as their group's. */
    private final Set<Client> bypassingClients = new HashSet<>();

    private final Map<UUID, Long> bypassBytesByGroup = new HashMap<>();

    /** No queue is empty. */
    private final Map<UUID, WaiterQueue> waitersByGroup = new HashMap<>();

    private final RecentAdmissions recentAdmissions = new RecentAdmissions();

    /**
     * Returns whether the request would take memory that is kept for groups which are serving. Its group must then be asked first,
     * because a stalled or held one would keep the memory for as long as that lasts.
     */
    boolean needsAdmission(Client client, long byteCount) {
        return byteCount > MAX_SMALL_REQUEST_BYTES
                && shardBytes + byteCount > DEEP_QUEUE_LIMIT_BYTES
                && !heldBytesByClient.containsKey(client);
    }

    /** A refused client that holds memory retries when it releases some; any other is told when to retry. */
    boolean tryReserve(Client client, long byteCount) {
        UUID groupId = client.getGroupId();
        Client nextWaiter = findNextWaiter(groupId);
        if (heldBytesByClient.containsKey(client)) {
            if (nextWaiter != null
                    || bypassingClients.contains(client)
                    || !fitsShare(groupId, byteCount, DEEP_QUEUE_LIMIT_BYTES)) {
                return false;
            }
        } else if ((nextWaiter != null && !nextWaiter.equals(client)) || !fitsFirstRequest(groupId, byteCount)) {
            if (!fitsBypass(groupId, byteCount)) {
                waitersByGroup.computeIfAbsent(groupId, _ -> new WaiterQueue()).addWaiter(client, byteCount);
                return false;
            }
            bypassingClients.add(client);
        }
        addBytes(client, byteCount);
        cancelRetry(client);
        return true;
    }

    /** Call it after {@link #tryReserve} has accepted a request for which {@link #needsAdmission} was true. */
    void recordAdmission(Client client, long byteCount, long nowMillis) {
        recentAdmissions.addAdmission(client, byteCount, nowMillis);
        wakeWaiters();
    }

    void removeOverdueAdmissions(long nowMillis) {
        recentAdmissions.removeOverdueAdmissions(nowMillis);
        wakeWaiters();
    }

    void releaseBytes(Client client, long byteCount) {
        recentAdmissions.removeAdmission(client);
        addBytes(client, -byteCount);
        bypassingClients.remove(client);
    }

    void cancelRetry(Client client) {
        waitersByGroup.computeIfPresent(client.getGroupId(), (_, waiters) -> {
            waiters.removeWaiter(client);
            return waiters.isEmpty() ? null : waiters;
        });
        wakeNextWaiter(client.getGroupId());
    }

    /** A paused client keeps its connection unless others are waiting for the memory that it holds. */
    void evictStalledClients() {
        boolean isShardExhausted = waitersByGroup.entrySet().stream()
                .anyMatch(entry ->
                        !fitsEmptyGroup(entry.getKey(), entry.getValue().getMaxRequestBytes()));
        heldBytesByClient.keySet().stream()
                .filter(holder -> isShardExhausted || waitersByGroup.containsKey(holder.getGroupId()))
                .toList()
                .forEach(Client::closeIfStalled);
    }

    /** Growth can unblock a waiter too, because the larger one before it may then lose its turn. */
    private void addBytes(Client client, long byteCount) {
        heldBytesByClient.merge(client, byteCount, MemoryBudget::sumOrRemove);
        (bypassingClients.contains(client) ? bypassBytesByGroup : heldBytesByGroup)
                .merge(client.getGroupId(), byteCount, MemoryBudget::sumOrRemove);
        shardBytes += byteCount;
        wakeWaiters();
    }

    private void wakeWaiters() {
        waitersByGroup.keySet().forEach(this::wakeNextWaiter);
    }

    static @Nullable Long sumOrRemove(long heldBytes, long addedBytes) {
        return heldBytes + addedBytes == 0 ? null : heldBytes + addedBytes;
    }

    void wakeNextWaiter(UUID groupId) {
        WaiterQueue waiters = waitersByGroup.get(groupId);
        if (waiters == null) {
            return;
        }
        Client waiter = findNextWaiter(groupId);
        if (waiter != null && fitsFirstRequest(groupId, waiters.getRequestBytes(waiter))) {
            waiter.scheduleRetry();
        }
        Client bypassingWaiter =
                waiters.findFirstWaiter(size -> fitsBypass(groupId, size), client -> !client.isAwaitingAdmission());
        if (bypassingWaiter != null) {
            bypassingWaiter.scheduleRetry();
        }
    }

    /** A request that other groups leave no room for has no turn, because those groups may be stalled. */
    private @Nullable Client findNextWaiter(UUID groupId) {
        WaiterQueue waiters = waitersByGroup.get(groupId);
        return waiters == null ? null : waiters.findFirstWaiter(size -> fitsEmptyGroup(groupId, size), _ -> true);
    }

    private boolean fitsFirstRequest(UUID groupId, long byteCount) {
        return heldBytesByGroup.containsKey(groupId)
                ? fitsShare(groupId, byteCount, FIRST_REQUEST_LIMIT_BYTES)
                : fitsEmptyGroup(groupId, byteCount);
    }

    /** Returns whether the request would fit if its group held nothing. */
    private boolean fitsEmptyGroup(UUID groupId, long byteCount) {
        return 2 * byteCount <= computeFreeBytes(groupId, byteCount) + getGroupBytes(groupId);
    }

    private boolean fitsBypass(UUID groupId, long byteCount) {
        long newBypassBytes = bypassBytesByGroup.getOrDefault(groupId, 0L) + byteCount;
        return newBypassBytes <= BYPASS_BYTES_PER_GROUP
                && newBypassBytes <= computeFreeBytes(groupId, byteCount) - byteCount;
    }

    /** For a large request, recent admissions count twice. Groups that stall together thus take only half of what was free. */
    private long computeFreeBytes(UUID groupId, long byteCount) {
        long recentBytes = byteCount > MAX_SMALL_REQUEST_BYTES ? recentAdmissions.getBytesOfOtherGroups(groupId) : 0;
        return SHARD_LIMIT_BYTES - shardBytes - recentBytes;
    }

    private boolean fitsShare(UUID groupId, long byteCount, long limitBytes) {
        long groupBytes = getGroupBytes(groupId);
        return 3 * (groupBytes + byteCount) <= limitBytes - (shardBytes - groupBytes);
    }

    private long getGroupBytes(UUID groupId) {
        return heldBytesByGroup.getOrDefault(groupId, 0L);
    }
}
