package dev.custody.control;

import dev.custody.control.AuditSegments.Segment;
import dev.custody.model.AuditEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.apache.curator.framework.CuratorFramework;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the audit trail in ZooKeeper, within the size that {@link AuditRetention} enforces. Submitted events are batched,
 * so a job of thousands of groups costs a few writes on each node. journal/audit-trail.md has the alternatives.
 */
public final class ZooKeeperAuditTrail implements AuditTrail {
    private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperAuditTrail.class);
    private static final long DEFAULT_RETAINED_BYTES = 32 << 20;
    private static final Duration FLUSH_INTERVAL = Duration.ofMillis(500);
    private static final int PRUNE_INTERVAL_SEGMENTS = 64;
    private static final int MAX_SEGMENT_EVENT_COUNT = 1000;
    /** At three bytes a character, this keeps a segment below the 1 MiB limit of a znode. */
    private static final int MAX_SEGMENT_DETAIL_LENGTH = 200_000;

    /** Bounds the work of one query whose filter matches little. */
    private static final int MAX_SCANNED_EVENT_COUNT = 10_000;

    private record Submission(List<AuditEvent> events, Runnable onDurable) {}

    private record PendingOutcome(Segment segment, AuditEvent event) {}

    private final AuditSegments segments;
    private final Worker worker;
    private final AuditRetention retention;
    private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();
    private final Queue<PendingOutcome> pendingOutcomes = new ConcurrentLinkedQueue<>();

    /** {@code curator} need not be started yet. */
    public static ZooKeeperAuditTrail start(CuratorFramework curator, Worker worker) {
        return start(curator, worker, DEFAULT_RETAINED_BYTES);
    }

    static ZooKeeperAuditTrail start(CuratorFramework curator, Worker worker, long retainedBytes) {
        var trail = new ZooKeeperAuditTrail(new AuditSegments(curator), worker, retainedBytes);
        worker.scheduleRepeatedly(FLUSH_INTERVAL, trail::flushSubmissions);
        return trail;
    }

    private ZooKeeperAuditTrail(AuditSegments segments, Worker worker, long retainedBytes) {
        this.segments = segments;
        this.worker = worker;
        retention = new AuditRetention(segments, retainedBytes);
    }

    @Override
    public void submitEvents(List<AuditEvent> events, Runnable onDurable) {
        submissions.add(new Submission(events, onDurable));
    }

    @Override
    public Consumer<String> recordEvent(AuditEvent event) {
        Segment segment = appendSegment(List.of(event));
        return outcome -> {
            try {
                segments.replaceSegment(segment, List.of(event.withOutcome(outcome)));
            } catch (RegionException _) {
                LOG.warn(
                        "outcome={} of request_id={} enters the audit trail once ZooKeeper answers",
                        outcome,
                        event.requestId());
                pendingOutcomes.add(new PendingOutcome(segment, event.withOutcome(outcome)));
            }
        };
    }

    /** An event's position is its segment's sequence number, then its index. A cursor is above the positions to list. */
    @Override
    public Page listEvents(Predicate<AuditEvent> filter, long cursor, int limit) {
        List<AuditEvent> found = new ArrayList<>();
        Set<String> foundIds = new HashSet<>();
        int scannedCount = 0;
        for (Segment segment : segments.listNewestFirst()) {
            long firstPosition = segment.sequence() * MAX_SEGMENT_EVENT_COUNT;
            List<AuditEvent> events = firstPosition < cursor ? segments.readSegment(segment) : List.of();
            for (int index = (int) Math.clamp(cursor - firstPosition, 0, events.size()) - 1; index >= 0; index--) {
                if (found.size() == limit || scannedCount++ == MAX_SCANNED_EVENT_COUNT) {
                    return new Page(found, firstPosition + index + 1);
                }
                AuditEvent event = events.get(index);
                if (filter.test(event) && foundIds.add(event.id())) {
                    found.add(event);
                }
            }
        }
        return new Page(found, null);
    }

    /** A failure leaves the outcomes and submissions queued. */
    private void flushSubmissions() {
        if (StoreClient.findConnectedHandle(segments.curator()) == null) {
            return;
        }
        for (PendingOutcome pending : List.copyOf(pendingOutcomes)) {
            segments.replaceSegment(pending.segment(), List.of(pending.event()));
            pendingOutcomes.remove();
        }
        List<Submission> batch = List.copyOf(submissions);
        AuditRetention.splitByActor(batch.stream()
                        .flatMap(submission -> submission.events().stream())
                        .toList())
                .stream()
                .flatMap(events -> events.stream().gather(Gatherers.windowFixed(MAX_SEGMENT_EVENT_COUNT)))
                .forEach(this::appendEvents);
        batch.forEach(_ -> submissions.remove().onDurable().run());
    }

    private void appendEvents(List<AuditEvent> events) {
        if (events.size() > 1
                && events.stream().mapToInt(event -> event.detail().length()).sum() > MAX_SEGMENT_DETAIL_LENGTH) {
            appendEvents(events.subList(0, events.size() / 2));
            appendEvents(events.subList(events.size() / 2, events.size()));
        } else {
            appendSegment(events);
        }
    }

    private Segment appendSegment(List<AuditEvent> events) {
        Segment segment = segments.appendSegment(events);
        if (segment.sequence() % PRUNE_INTERVAL_SEGMENTS == 0) {
            worker.execute(() -> retention.pruneSegments(System.currentTimeMillis()));
        }
        return segment;
    }
}
