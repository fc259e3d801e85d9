package dev.custody.nbd;

import static java.util.Objects.requireNonNull;

import dev.custody.nbd.MemoryBudget.Client;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One group's refused clients that hold nothing, in order of arrival, with the sizes of their requests. */
final class WaiterQueue {
    private final Map<Client, Long> bytesByClient = new LinkedHashMap<>();
    private final NavigableMap<Long, Long> clientCountByBytes = new TreeMap<>();

    /** A client that is already waiting keeps its position. */
    void addWaiter(Client client, long byteCount) {
        decrementCount(bytesByClient.put(client, byteCount));
        clientCountByBytes.merge(byteCount, 1L, Long::sum);
    }

    void removeWaiter(Client client) {
        decrementCount(bytesByClient.remove(client));
    }

    boolean isEmpty() {
        return bytesByClient.isEmpty();
    }

    long getRequestBytes(Client client) {
        return requireNonNull(bytesByClient.get(client));
    }

    /** The queue must not be empty. */
    long getMaxRequestBytes() {
        return clientCountByBytes.lastKey();
    }

    /**
     * Returns the oldest eligible waiter whose size fits. The queue must not be empty, and {@code fitsSize} must accept
     * every size below one that it accepts. Each request of the shard calls this, so a blocked queue is not traversed.
     */
    @Nullable
    Client findFirstWaiter(LongPredicate fitsSize, Predicate<Client> isEligible) {
        if (!fitsSize.test(clientCountByBytes.firstKey())) {
            return null;
        }
        for (Map.Entry<Client, Long> waiter : bytesByClient.entrySet()) {
            if (isEligible.test(waiter.getKey()) && fitsSize.test(waiter.getValue())) {
                return waiter.getKey();
            }
        }
        return null;
    }

    private void decrementCount(@Nullable Long byteCount) {
        if (byteCount != null) {
            clientCountByBytes.merge(byteCount, -1L, MemoryBudget::sumOrRemove);
        }
    }
}
