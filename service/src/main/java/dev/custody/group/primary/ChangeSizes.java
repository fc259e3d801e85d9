package dev.custody.group.primary;

import static java.util.Objects.requireNonNull;

import dev.custody.mirror.ChangeSize;
import dev.custody.mirror.Layout;
import dev.custody.storage.CacheMissException;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.Layers.ChangeEstimate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the changes between two layers without blocking the event loop. If an index is not in memory, the count runs in the
 * background, and upper bounds are returned meanwhile. Results that users see wait for it in {@link #buildWithCounts}.
 */
public final class ChangeSizes {
    /** Leaves time for the rest of a status within the API's timeout. */
    private static final Duration TIMEOUT = Duration.ofMillis(750);

    private record Key(
            long baseLayerId, long layerId, @Nullable Layout layout) {}

    private static final class Count {
        /** Any write that changes the size changes this too. */
        final ChangeEstimate estimate;

        final long sequenceNumber;
        ChangeSize size;
        boolean isPending;

        Count(ChangeEstimate estimate, long sequenceNumber, ChangeSize size) {
            this.estimate = estimate;
            this.sequenceNumber = sequenceNumber;
            this.size = size;
        }
    }

    private final PrimaryContext context;
    private final Map<Key, Count> counts = new HashMap<>();
    private final List<Request<?>> waitingRequests = new ArrayList<>();
    private long nextSequenceNumber;
    private @Nullable Request<?> runningRequest;

    ChangeSizes(PrimaryContext context) {
        this.context = context;
    }

    /** Returns upper bounds beyond {@link ChangeSize#exceedsCountLimit}, after damage, and until a background count ends. */
    public ChangeSize countChanges(long baseLayerId, long layerId, @Nullable Layout layout) {
        ChangeEstimate estimate = context.getLayers().estimateChanges(baseLayerId, layerId);
        ChangeSize bounds = ChangeSize.convertEstimate(estimate).limitToDisks(layout);
        if (estimate.extentCount() == 0 || ChangeSize.exceedsCountLimit(estimate)) {
            return bounds;
        }
        var key = new Key(baseLayerId, layerId, layout);
        Count count = counts.get(key);
        if (count == null || !(count.isPending || count.estimate.equals(estimate) || followsRequest(count))) {
            count = new Count(estimate, nextSequenceNumber++, bounds);
            startCount(key, count);
        }
        if (count.isPending && runningRequest != null) {
            runningRequest.lacksCount = true;
        }
        return count.isPending ? bounds : count.size;
    }

    /** Returns whether {@link #countChanges} has returned bounds that a background count is about to replace. */
    public boolean isCounting(long baseLayerId, long layerId, @Nullable Layout layout) {
        Count count = counts.get(new Key(baseLayerId, layerId, layout));
        return count != null && count.isPending;
    }

    /** Repeats {@code build}, which has no side effect, until it has had all its counts or {@link #TIMEOUT} has passed. */
    public <T> void buildWithCounts(Supplier<T> build, Consumer<T> onResult) {
        var request = new Request<>(build, onResult);
        if (!request.tryComplete(false)) {
            waitingRequests.add(request);
            context.getLoop().schedule(TIMEOUT, () -> {
                if (waitingRequests.remove(request) && !context.isStopped()) {
                    request.tryComplete(true);
                }
            });
        }
    }

    /** A count that began after a request may lack only writes that are concurrent with it. */
    private boolean followsRequest(Count count) {
        return runningRequest != null && count.sequenceNumber >= runningRequest.firstSequenceNumber;
    }

    private void startCount(Key key, Count count) {
        counts.keySet().removeIf(other -> !isRetained(other));
        counts.put(key, count);
        try {
            count.size = ChangeSize.sumExtents(
                    context.getLayers().withoutBlocking(), key.baseLayerId(), key.layerId(), key.layout());
        } catch (CacheMissException | CorruptDataException _) {
            countInBackground(key, count);
        }
    }

    private boolean isRetained(Key key) {
        return context.getLayers().containsLayer(key.layerId())
                && (key.baseLayerId() == Layers.EMPTY || context.getLayers().containsLayer(key.baseLayerId()));
    }

    private void countInBackground(Key key, Count count) {
        count.isPending = true;
        var size = new AtomicReference<>(count.size);
        Runnable finishCount = () -> {
            count.isPending = false;
            count.size = requireNonNull(size.get());
            for (Request<?> request : List.copyOf(waitingRequests)) {
                if (context.isStopped() || request.tryComplete(false)) {
                    waitingRequests.remove(request);
                }
            }
        };
        context.getLayers()
                .runQueriesInBackground(
                        Layers.Query.createUnlimited(key.baseLayerId(), key.layerId()),
                        queries -> size.set(
                                ChangeSize.sumExtents(queries, key.baseLayerId(), key.layerId(), key.layout())),
                        finishCount,
                        // The store reports the damage to its listener, which starts the repair.
                        _ -> {
                            finishCount.run();
                            counts.remove(key, count);
                        });
    }

    private final class Request<T> {
        final long firstSequenceNumber = nextSequenceNumber;
        final Supplier<T> build;
        final Consumer<T> onResult;
        boolean lacksCount;

        Request(Supplier<T> build, Consumer<T> onResult) {
            this.build = build;
            this.onResult = onResult;
        }

        boolean tryComplete(boolean acceptsBounds) {
            lacksCount = false;
            runningRequest = this;
            T result = build.get();
            runningRequest = null;
            if (lacksCount && !acceptsBounds) {
                return false;
            }
            onResult.accept(result);
            return true;
        }
    }
}
