package dev.custody.control;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.function.Supplier;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;

/** An operator's order that all running nodes exit. Each order raises the version of one znode. See journal/region-stop.md. */
final class StopOrder {
    private static final String NAME = "order";

    /** A node that was cut off for longer ignores an order, because the region may have been started again since. */
    private static final Duration MAX_CACHE_AGE = Duration.ofSeconds(10);

    /** Only the cache's listener uses it, under the cache's lock. */
    private int seenVersion;

    private volatile boolean isReceived;

    static CuratorOp planOrder(CuratorFramework curator, RegionCaches caches) throws Exception {
        String path = Znodes.STOP + "/" + NAME;
        return caches.stopOrders().getValues().containsKey(NAME)
                ? curator.transactionOp().setData().forPath(path)
                : curator.transactionOp().create().forPath(path);
    }

    /** Returns -1 before the first order. */
    static int getVersion(ZnodeCache<Integer> cache) {
        return cache.getValues().getOrDefault(NAME, -1);
    }

    /** Runs {@code listener}, which must not block, at the first order after this call. */
    void followCache(ZnodeCache<Integer> cache, Supplier<Duration> cacheAge, Runnable listener) {
        seenVersion = getVersion(cache);
        cache.addListener((_, version) -> {
            int previousVersion = seenVersion;
            // A region recovery can lower the version.
            seenVersion = requireNonNullElse(version, -1);
            if (seenVersion > previousVersion && !isReceived && cacheAge.get().compareTo(MAX_CACHE_AGE) < 0) {
                isReceived = true;
                listener.run();
            }
        });
    }

    boolean isReceived() {
        return isReceived;
    }
}
