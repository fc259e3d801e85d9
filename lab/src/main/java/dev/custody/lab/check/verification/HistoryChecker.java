package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.Event;
import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.Event.GroupEvent;
import dev.custody.lab.check.history.Event.Stall;
import dev.custody.lab.check.history.Event.Start;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tests a history against every {@link Promise}. The result depends on nothing but the events. */
public final class HistoryChecker {
    private HistoryChecker() {}

    public static List<Violation> findViolations(List<Event> events) {
        Start start = getStart(events);
        List<Fault> faults = selectEvents(events, Fault.class).toList();
        List<Violation> violations = new ArrayList<>();
        selectEvents(events, GroupEvent.class)
                .collect(Collectors.groupingBy(GroupEvent::group, TreeMap::new, Collectors.toList()))
                .forEach((group, groupEvents) ->
                        violations.addAll(checkGroup(new GroupRecord(group, groupEvents), start, faults)));
        selectEvents(events, Stall.class)
                .forEach(stall -> violations.add(new Violation(Promise.RECOVERY, stall.subject(), stall.message())));
        return violations;
    }

    /** Returns the promises whose tests need the fault events, if {@code events} lacks those. */
    public static List<Promise> listSkippedPromises(List<Event> events) {
        return getStart(events).faultsRecorded()
                ? List.of()
                : List.of(Promise.BOUNDED_LAG, Promise.TRANSPARENT_FAILOVER);
    }

    public static <T extends Event> Stream<T> selectEvents(List<Event> events, Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast);
    }

    private static Start getStart(List<Event> events) {
        if (events.isEmpty() || !(events.getFirst() instanceof Start start)) {
            throw new IllegalArgumentException("the history does not begin with a Start event");
        }
        return start;
    }

    private static List<Violation> checkGroup(GroupRecord record, Start start, List<Fault> faults) {
        var lineage = new Lineage(record.sessions);
        new ImageCheck(record, lineage).checkImages();
        record.sessions.forEach(log -> ReadCheck.checkReads(record, log));
        var lagCheck = new LagCheck(record, lineage, start.rpoMillis());
        lagCheck.checkStatuses();
        new CustodyCheck(record, faults).checkCustody();
        RequestCheck.checkRequests(record);
        if (start.faultsRecorded()) {
            lagCheck.checkAcknowledgements(faults);
            ConnectionCheck.checkFailures(record, faults);
        }
        if (!record.isAudited()) {
            record.reportViolation(Promise.RECOVERY, "the history ends before the group's final state was read");
        }
        return record.violations;
    }
}
