package dev.custody.lab.scenarios;

import dev.custody.lab.link.LinkControl;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Cuts and heals the link after seeded random delays until it is closed, and leaves the link up. */
final class LinkFlapper implements AutoCloseable {
    private static final long MIN_DELAY_MILLIS = 500;

    private final SplittableRandom random = new SplittableRandom(1);
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final AtomicInteger cutCount = new AtomicInteger();
    private final CompletableFuture<Void> end;

    LinkFlapper(LinkControl link, long maxDelayMillis) {
        end = CompletableFuture.runAsync(() -> flapUntilStopped(link, maxDelayMillis), Thread::startVirtualThread);
    }

    int getCutCount() {
        return cutCount.get();
    }

    @Override
    public void close() {
        stopSignal.countDown();
        end.join();
    }

    private void flapUntilStopped(LinkControl link, long maxDelayMillis) {
        try {
            do {
                link.cutLink();
                cutCount.incrementAndGet();
                waitForStop(maxDelayMillis);
                link.healLink();
            } while (!waitForStop(maxDelayMillis));
        } catch (IOException | InterruptedException exception) {
            throw new CompletionException(exception);
        }
    }

    private boolean waitForStop(long maxDelayMillis) throws InterruptedException {
        return stopSignal.await(random.nextLong(MIN_DELAY_MILLIS, maxDelayMillis), TimeUnit.MILLISECONDS);
    }
}
