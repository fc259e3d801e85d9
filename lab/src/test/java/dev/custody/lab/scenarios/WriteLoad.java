package dev.custody.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** One paced writer for each of some groups in one region. Like a server, it reconnects and retries after a failure. */
final class WriteLoad implements AutoCloseable {
    private final List<CompletableFuture<Void>> writerEnds = new ArrayList<>();
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final Map<String, AtomicLong> acknowledgedCountByGroup = new HashMap<>();

    WriteLoad(String region, List<GroupModel> groups, int writeBytes, Duration interval) {
        for (GroupModel group : groups) {
            var count = new AtomicLong();
            acknowledgedCountByGroup.put(group.getName(), count);
            long startNanos = System.nanoTime() + interval.toNanos() * writerEnds.size() / groups.size();
            GroupModel.Writer writer = group.openWriter(region);
            writerEnds.add(CompletableFuture.runAsync(
                    () -> writeUntilStopped(writer, writeBytes, startNanos, interval, count),
                    Thread::startVirtualThread));
        }
    }

    /** Returns once every group has acknowledged a further write. */
    void waitForWrites() {
        Map<String, Long> initialCounts = new HashMap<>();
        acknowledgedCountByGroup.forEach((name, count) -> initialCounts.put(name, count.get()));
        Scenario.waitUntilAsserted(() -> {
            initialCounts
                    .entrySet()
                    .removeIf(entry ->
                            acknowledgedCountByGroup.get(entry.getKey()).get() > entry.getValue());
            assertThat(initialCounts.keySet())
                    .as("groups without a further write")
                    .isEmpty();
        });
    }

    long getAcknowledgedCount() {
        return acknowledgedCountByGroup.values().stream()
                .mapToLong(AtomicLong::get)
                .sum();
    }

    /** Returns when no write is in flight. */
    @Override
    public void close() {
        stopSignal.countDown();
        writerEnds.forEach(CompletableFuture::join);
    }

    private void writeUntilStopped(
            GroupModel.Writer writer, int writeBytes, long startNanos, Duration interval, AtomicLong count) {
        try (writer) {
            for (long dueNanos = startNanos;
                    !stopSignal.await(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                    dueNanos = Math.max(dueNanos + interval.toNanos(), System.nanoTime())) {
                try {
                    writer.appendWrite(writeBytes);
                    count.incrementAndGet();
                } catch (IOException _) {
                    // The gateway was killed or the region stood down. The history keeps the write as unacknowledged.
                }
            }
        } catch (IOException | InterruptedException exception) {
            throw new CompletionException(exception);
        }
    }
}
