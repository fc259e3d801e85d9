package dev.custody.api;

import dev.custody.control.AuditTrail;
import dev.custody.control.RegionException;
import dev.custody.model.AuditEvent;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A trail of one page. */
final class InMemoryAuditTrail implements AuditTrail {
    final List<AuditEvent> events = new CopyOnWriteArrayList<>();
    volatile boolean available = true;

    @Override
    public void submitEvents(List<AuditEvent> newEvents, Runnable onDurable) {
        events.addAll(newEvents);
        onDurable.run();
    }

    @Override
    public Consumer<String> recordEvent(AuditEvent event) {
        if (!available) {
            throw new RegionException(RegionException.Kind.UNAVAILABLE, "no quorum", null);
        }
        events.add(event);
        return outcome -> events.set(events.indexOf(event), event.withOutcome(outcome));
    }

    @Override
    public Page listEvents(Predicate<AuditEvent> filter, long cursor, int limit) {
        return new Page(events.reversed().stream().filter(filter).limit(limit).toList(), null);
    }
}
