package dev.custody.group.primary;

import dev.custody.mirror.ChangeSize;
import dev.custody.model.Blocks;
import dev.custody.storage.Layers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the changes from a base layer to the head in the background, however many ranges they have. A write that
 * commits during a scan may be missing from its count, like one that commits after it.
 */
public final class ChangeCounter {
    private static final int EXTENTS_PER_STEP = 4_096;

    /** A count is reused for this many times its scan's duration, so that polling cannot keep a scan running. */
    private static final int REUSE_FACTOR = 9;

    private record Count(long baseLayerId, ChangeSize size, long expiryMillis) {}

    private final PrimaryContext context;
    private final LongSupplier baseLayerId;
    private final List<Consumer<@Nullable ChangeSize>> callbacks = new ArrayList<>();
    private @Nullable Count latestCount;
    private boolean isScanning;

    /** {@code baseLayerId} supplies a layer that the committed state retains. */
    public ChangeCounter(PrimaryContext context, LongSupplier baseLayerId) {
        this.context = context;
        this.baseLayerId = baseLayerId;
    }

    /** {@code callback} receives null after damage, or after {@code timeout}. The scan then continues for later calls. */
    public void countChanges(Duration timeout, Consumer<@Nullable ChangeSize> callback) {
        if (latestCount != null
                && latestCount.baseLayerId() == baseLayerId.getAsLong()
                && context.getLoop().getMonotonicMillis() < latestCount.expiryMillis()) {
            callback.accept(latestCount.size());
            return;
        }
        callbacks.add(callback);
        context.getLoop().schedule(timeout, () -> {
            if (callbacks.remove(callback) && !context.isStopped()) {
                callback.accept(null);
            }
        });
        if (!isScanning) {
            isScanning = true;
            context.startScan(new Scan());
        }
    }

    private final class Scan implements ScanQueue.Scan {
        private final long scannedBaseLayerId = baseLayerId.getAsLong();
        private final long startMillis = context.getLoop().getMonotonicMillis();
        private ChangeSize size = new ChangeSize(0, 0);
        private long address;

        @Override
        public void startStep(Consumer<BooleanSupplier> onRead) {
            if (scannedBaseLayerId != baseLayerId.getAsLong()) {
                onRead.accept(() -> endScan(null));
                return;
            }
            long headLayerId = context.getCommitted().getChain().getHeadLayerId();
            context.getLayers()
                    .listChangesInBackground(
                            new Layers.Query(
                                    scannedBaseLayerId, headLayerId, address, Blocks.END_ADDRESS, 0, EXTENTS_PER_STEP),
                            slice -> onRead.accept(() -> addSlice(slice)),
                            // The store reports the damage to its listener, which starts the repair.
                            _ -> onRead.accept(() -> endScan(null)));
        }

        private boolean addSlice(Layers.ExtentSlice slice) {
            if (scannedBaseLayerId != baseLayerId.getAsLong()) {
                return endScan(null);
            }
            size = size.addExtents(
                    slice.extents(), context.getCommitted().getChain().getLayout());
            address = slice.endAddress();
            long nowMillis = context.getLoop().getMonotonicMillis();
            return address < Blocks.END_ADDRESS
                    || endScan(
                            new Count(scannedBaseLayerId, size, nowMillis + REUSE_FACTOR * (nowMillis - startMillis)));
        }

        private boolean endScan(@Nullable Count count) {
            latestCount = count;
            isScanning = false;
            List<Consumer<@Nullable ChangeSize>> waiting = List.copyOf(callbacks);
            callbacks.clear();
            waiting.forEach(callback -> callback.accept(count == null ? null : count.size()));
            return false;
        }
    }
}
