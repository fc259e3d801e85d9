package dev.custody.control;

import dev.custody.control.AuditSegments.Segment;
import dev.custody.model.AuditEvent;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Keeps the audit trail within its size. Past the expired segments it deletes only from the actor that takes the most space, so one
 * actor's events cannot displace those of an actor with fewer. Not thread-safe.
 */
final class AuditRetention {
    /** Without it, the shares of former actors would shrink those of the present ones for good. */
    static final Duration PROTECTED_AGE = Duration.ofDays(90);

    /** A segment of release 0.4.0 or earlier can have several actors. */
    private record Summary(Set<String> actors, long newestTimeMillis) {}

    private record Share(Deque<Segment> segments, long costBytes) {}

    private record Batch(int round, String actor) {}

    private final AuditSegments segments;
    private final long retainedBytes;
    private final Map<Segment, Summary> summaries = new HashMap<>();

    AuditRetention(AuditSegments segments, long retainedBytes) {
        this.segments = segments;
        this.retainedBytes = retainedBytes;
    }

    /** Divides {@code events} into few lists of one actor each, in which every group's events keep their order. */
    static List<List<AuditEvent>> splitByActor(List<AuditEvent> events) {
        Map<Batch, List<AuditEvent>> batches =
                new TreeMap<>(Comparator.comparingInt(Batch::round).thenComparing(Batch::actor));
        Map<String, Batch> lastBatchesByGroup = new HashMap<>();
        for (AuditEvent event : events) {
            Batch batch = lastBatchesByGroup.merge(
                    String.valueOf(event.group()),
                    new Batch(0, event.actor()),
                    (last, _) ->
                            last.actor().equals(event.actor()) ? last : new Batch(last.round() + 1, event.actor()));
            batches.computeIfAbsent(batch, _ -> new ArrayList<>()).add(event);
        }
        return List.copyOf(batches.values());
    }

    /** Deletes each actor's oldest segments first, so that an interrupted run leaves no gap in an actor's events. */
    void pruneSegments(long nowMillis) {
        List<Segment> stored = segments.listNewestFirst();
        summaries.keySet().retainAll(Set.copyOf(stored));
        long excessBytes = stored.stream().mapToLong(Segment::costBytes).sum() - retainedBytes;
        Map<Set<String>, Deque<Segment>> segmentsByActors = new HashMap<>();
        for (Segment segment : stored.reversed()) {
            if (excessBytes <= 0) {
                return;
            }
            Summary summary = summaries.computeIfAbsent(segment, this::readSummary);
            if (summary.newestTimeMillis() < nowMillis - PROTECTED_AGE.toMillis()) {
                segments.deleteSegment(segment);
                excessBytes -= segment.costBytes();
            } else {
                segmentsByActors
                        .computeIfAbsent(summary.actors(), _ -> new ArrayDeque<>())
                        .add(segment);
            }
        }

        var shares =
                new PriorityQueue<>(Comparator.comparingLong(Share::costBytes).reversed());
        segmentsByActors
                .values()
                .forEach(owned -> shares.add(new Share(
                        owned, owned.stream().mapToLong(Segment::costBytes).sum())));
        while (excessBytes > 0) {
            Share largest = shares.remove();
            Segment segment = largest.segments().removeFirst();
            segments.deleteSegment(segment);
            excessBytes -= segment.costBytes();
            shares.add(new Share(largest.segments(), largest.costBytes() - segment.costBytes()));
        }
    }

    /** A segment that another node has deleted counts as expired. */
    private Summary readSummary(Segment segment) {
        List<AuditEvent> events = segments.readSegment(segment);
        return new Summary(
                events.stream().map(AuditEvent::actor).collect(Collectors.toUnmodifiableSet()),
                events.stream().mapToLong(AuditEvent::timeMillis).max().orElse(0));
    }
}
