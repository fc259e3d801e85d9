package dev.custody.mirror.link;

import dev.custody.mirror.link.LinkMessage.CreditRequest;
import java.util.Collection;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** The shards that request credit in one traffic class, in the order of their grants. It is valid for one round. */
final class GrantQueue {
    /** {@code startTime} cannot change while the entry waits, because virtual time only advances to the lowest one. */
    private record Entry(ShardAccounts shard, int shardOrdinal, CreditRequest request, double startTime) {}

    private static final Comparator<Entry> STRICT_ORDER =
            Comparator.comparing(Entry::request, CreditRequest.ORDER).thenComparingInt(Entry::shardOrdinal);
    private static final Comparator<Entry> FAIR_ORDER =
            Comparator.comparingDouble(Entry::startTime).thenComparingInt(Entry::shardOrdinal);

    private final TrafficClass trafficClass;
    private final FairSelector<ShardAccounts> selector;
    private final Queue<Entry> entries;

    GrantQueue(TrafficClass trafficClass, FairSelector<ShardAccounts> selector, Collection<ShardAccounts> shards) {
        this.trafficClass = trafficClass;
        this.selector = selector;
        this.entries = new PriorityQueue<>(trafficClass.isOrdered() ? STRICT_ORDER : FAIR_ORDER);
        int shardOrdinal = 0;
        for (ShardAccounts shard : shards) {
            enqueueNextRequest(shard, shardOrdinal++);
        }
    }

    boolean hasRequest() {
        return !entries.isEmpty();
    }

    /** Grants up to {@code maxBytes} of the first request, and returns the amount. */
    long grantChunk(int maxBytes) {
        Entry entry = entries.remove();
        ShardAccounts shard = entry.shard();
        long byteCount = Math.min(entry.request().byteCount(), maxBytes);
        shard.addCredit(trafficClass, byteCount);
        selector.recordService(shard, byteCount, shard.getAccount(trafficClass).getWeight());
        enqueueNextRequest(shard, entry.shardOrdinal());
        return byteCount;
    }

    private void enqueueNextRequest(ShardAccounts shard, int shardOrdinal) {
        CreditRequest request = shard.getAccount(trafficClass).findNextRequest();
        if (request != null) {
            entries.add(new Entry(shard, shardOrdinal, request, selector.getStartTime(shard)));
        }
    }
}
