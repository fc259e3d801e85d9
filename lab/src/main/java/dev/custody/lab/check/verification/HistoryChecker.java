package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.Event;
import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.Event.GroupEvent;
import dev.custody.lab.check.history.Event.Stall;
import dev.custody.lab.check.history.Event.Start;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
        selectEvents(events, Event.RemovedDiskRead.class)
                .filter(read -> !Objects.equals(read.value(), read.expectedValue()))
                .forEach(read ->
                        violations.add(new Violation(Promise.SAFE_REMOVAL, read.group(), "wrong content: " + read)));
        selectEvents(events, Stall.class)
                .forEach(stall -> violations.add(new Violation(Promise.RECOVERY, stall.subject(), stall.message())));
        return violations;
    }

    /** Returns the promises whose tests need faults or operations that {@code events} lacks. */
    public static List<Promise> listSkippedPromises(List<Event> events) {
        Set<JobAction> doneActions = selectEvents(events, Event.JobAnswer.class)
                .filter(answer -> answer.result().outcome() == Outcome.DONE)
                .map(Event.JobAnswer::action)
                .collect(Collectors.toSet());
        return Stream.of(Promise.values())
                .filter(promise -> switch (promise) {
                    case BOUNDED_LAG, TRANSPARENT_FAILOVER, GUARDED_AUTO_TAKEOVER ->
                        !getStart(events).faultsRecorded();
                    case WITNESSED_TAKEOVER, SINGLE_WRITER -> !getStart(events).usesWitness();
                    case EXACT_RESTORE ->
                        !doneActions.contains(JobAction.RESTORE_IN_PLACE)
                                && !doneActions.contains(JobAction.RESTORE_AS_GROUP);
                    case HONEST_BRANCH_AGE -> !doneActions.contains(JobAction.KEEP_BRANCH);
                    case SECOND_COPY ->
                        selectEvents(events, Event.AwaitedCopies.class)
                                .findAny()
                                .isEmpty();
                    case EXACT_POINT, KEPT_POINT ->
                        selectEvents(events, Event.PointImage.class).findAny().isEmpty();
                    case ISOLATED_CLONE ->
                        selectEvents(events, Event.CloneStep.class).findAny().isEmpty();
                    case SAFE_REMOVAL ->
                        selectEvents(events, Event.RemovedDiskRead.class)
                                .findAny()
                                .isEmpty();
                    case CLEAN_RESIZE ->
                        selectEvents(events, Event.Resize.class).findAny().isEmpty();
                    case NO_LATE_WRITE ->
                        selectEvents(events, Event.Reconnection.class).findAny().isEmpty();
                    case FENCED_HANDOVER ->
                        selectEvents(events, Event.Handover.class).findAny().isEmpty();
                    case NO_STALE_WRITE ->
                        !getStart(events).faultsRecorded()
                                || selectEvents(events, Event.StaleClientProbe.class)
                                        .findAny()
                                        .isEmpty();
                    case GUARDED_RESTORE ->
                        !getStart(events).faultsRecorded()
                                || selectEvents(events, Event.AttachedRestore.class)
                                        .findAny()
                                        .isEmpty();
                    case LOSSLESS_FAILOVER ->
                        !doneActions.contains(JobAction.FAILOVER) && !doneActions.contains(JobAction.RELEASE);
                    default -> false;
                })
                .toList();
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
        var restores = new Restores(record, lineage);
        new ImageCheck(record, lineage, restores).checkImages();
        record.sessions.forEach(log -> ReadCheck.checkReads(record, log));
        var lagCheck = new LagCheck(record, lineage, restores, start.rpoMillis());
        lagCheck.checkStatuses();
        new CustodyCheck(record, faults).checkCustody();
        RequestCheck.checkRequests(record);
        BackupCheck.checkBackups(record);
        new ForkCheck(record, lineage).checkForks();
        new PointCheck(record, lineage, start).checkPoints();
        new BranchCheck(record, lineage, start).checkBranches();
        new OperationCheck(record, lineage, lagCheck).checkOperations();
        LateWriteCheck.checkReconnections(record);
        LateWriteCheck.checkHandovers(record);
        if (start.faultsRecorded()) {
            lagCheck.checkAcknowledgements(faults, start.strictRpo());
            ReleaseCheck.checkReleases(record, faults);
            ConnectionCheck.checkAttachedRestores(record, faults);
            ConnectionCheck.checkStaleClients(record, faults);
            ConnectionCheck.checkFailures(record, faults);
            AutomaticTakeoverCheck.checkTakeovers(record, start);
        }
        if (start.usesWitness()) {
            WitnessCheck.checkTakeovers(record, start, faults);
        }
        if (!record.isAudited()) {
            record.reportViolation(Promise.RECOVERY, "the history ends before the group's final state was read");
        }
        return record.violations;
    }
}
