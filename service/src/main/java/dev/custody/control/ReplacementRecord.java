package dev.custody.control;

import static dev.custody.control.Znodes.CBOR;

import dev.custody.model.Stored;
import java.util.UUID;
import org.apache.curator.framework.CuratorFramework;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores that the peer has replaced this region, so that it refuses custody commands while that peer is silent too. */
record ReplacementRecord(CuratorFramework curator, ZnodeCache<ReplacementRecord.Entry> cache) {
    private static final Logger LOG = LoggerFactory.getLogger(ReplacementRecord.class);
    private static final String NAME = "state";
    private static final String PATH = Znodes.REPLACED + "/" + NAME;

    /** The region {@code peerId} has adopted {@code replacementId} in place of this one. */
    record Entry(
            @Stored("peerId") UUID peerId,
            @Stored("replacementId") UUID replacementId) {}

    /** Returns null unless {@code peerId} has replaced this region. */
    @Nullable
    UUID findReplacementId(UUID peerId) {
        Entry entry = cache.getValues().get(NAME);
        return entry != null && entry.peerId().equals(peerId) ? entry.replacementId() : null;
    }

    void storeEntry(Entry entry) {
        if (!entry.equals(cache.getValues().get(NAME))) {
            LOG.error("the peer has replaced this region with region_id={}; stop these nodes", entry.replacementId());
            StoreClient.tryWrite(() -> curator.create().orSetData().forPath(PATH, CBOR.encode(entry)));
            StoreClient.awaitResult(cache.synchronizeValues());
        }
    }

    /** Call it when the peer accepts this region, as after a region recovery that has undone the replacement. */
    void deleteEntry() {
        if (cache.getValues().containsKey(NAME)) {
            StoreClient.tryWrite(() -> curator.delete().forPath(PATH));
        }
    }
}
