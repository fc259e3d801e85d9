package dev.custody.storage.engine;

import static java.util.Objects.requireNonNull;

import dev.custody.runtime.EventLoop;
import dev.custody.storage.CorruptDataException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs damage and passes it to the shard's listener. Reports made before a listener is set wait for it. */
final class DamageReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(DamageReporter.class);
    private static final int MAX_WAITING_COUNT = 10_000;
    private static final long LOG_INTERVAL_MILLIS = 10_000;

    private record Report(DiskGroupStore group, CorruptDataException damage) {}

    private final EventLoop loop;
    private final Queue<Report> waitingReports = new ArrayDeque<>();
    private @Nullable BiConsumer<UUID, CorruptDataException> listener;
    private long nextLogMillis = Long.MIN_VALUE;

    DamageReporter(EventLoop loop) {
        this.loop = loop;
    }

    void setListener(BiConsumer<UUID, CorruptDataException> newListener) {
        listener = newListener;
        loop.execute(this::deliverReports);
    }

    void reportDamage(DiskGroupStore group, CorruptDataException damage) {
        if (loop.getMonotonicMillis() >= nextLogMillis) {
            nextLogMillis = loop.getMonotonicMillis() + LOG_INTERVAL_MILLIS;
            LOGGER.error("groupId={} has damaged data: {}", group.getGroupId(), damage.getMessage());
        }
        if (waitingReports.size() < MAX_WAITING_COUNT) {
            waitingReports.add(new Report(group, damage));
        }
        if (listener != null) {
            loop.execute(this::deliverReports);
        }
    }

    /** Bypasses the queue and its limit. The listener has been set. */
    void reportDamageNow(DiskGroupStore group, CorruptDataException damage) {
        requireNonNull(listener).accept(group.getGroupId(), damage);
    }

    private void deliverReports() {
        for (int count = waitingReports.size(); count > 0; count--) {
            Report report = waitingReports.remove();
            if (!report.group().isRetired()) {
                requireNonNull(listener).accept(report.group().getGroupId(), report.damage());
            }
        }
    }
}
