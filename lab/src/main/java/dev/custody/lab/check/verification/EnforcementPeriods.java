package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.Event;
import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.lab.check.history.Event.StatusSample;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.check.history.Interval;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import java.util.ArrayList;
import java.util.List;

/**
 * Derives when a region had to enforce a group's RPO: from a status of {@code protected} until the next event that may
 * end enforcement. A fault of one node per region, or of the whole enforcing region, is no such event. Under the strict
 * policy, no fault is.
 */
final class EnforcementPeriods {
    /** The time that a region may need to react to such an event. */
    private static final long REACTION_MICROS = 3_000_000;

    private final List<StatusSample> samples;
    private final List<Interval> exemptions = new ArrayList<>();

    EnforcementPeriods(GroupRecord record, List<Fault> faults, String region, boolean isStrict) {
        samples = record.listEvents(StatusSample.class).stream()
                .filter(sample -> sample.region().equals(region))
                .toList();
        if (!isStrict) {
            faults.stream()
                    .filter(fault -> fault.kind() == FaultKind.LINK_CUT
                            || (fault.kind() == FaultKind.REGION_KILL
                                    && !fault.nodes().getFirst().startsWith(region + "-")))
                    .forEach(fault -> addExemption(fault.time()));
        }
        record.listEvents(JobAnswer.class).stream()
                .filter(answer -> answer.result().outcome() != Outcome.REFUSED && mayEndEnforcement(answer))
                .forEach(answer -> addExemption(answer.time()));
        if (record.listEvents(Event.CustodyLog.class).stream()
                .flatMap(log -> log.changes().stream())
                .anyMatch(GroupRecord::isAutomatic)) {
            addSplits();
        }
    }

    /** Returns the periods that began with a status at {@code epoch}. */
    List<Interval> listPeriods(long epoch) {
        List<Interval> periods = new ArrayList<>();
        for (StatusSample sample : samples) {
            if (sample.status().protection() == Protection.PROTECTED
                    && sample.status().epoch() == epoch
                    && (periods.isEmpty() || periods.getLast().precedes(sample.time()))
                    && exemptions.stream().noneMatch(sample.time()::overlaps)) {
                long endMicros = exemptions.stream()
                        .filter(sample.time()::precedes)
                        .mapToLong(Interval::startMicros)
                        .min()
                        .orElse(Long.MAX_VALUE);
                periods.add(new Interval(sample.time().endMicros(), endMicros));
            }
        }
        return periods;
    }

    private static boolean mayEndEnforcement(JobAnswer answer) {
        return GroupRecord.isStandDown(answer)
                || answer.action() == JobAction.TAKEOVER
                || answer.action() == JobAction.PAUSE_MIRROR;
    }

    /** An automatic takeover has no answer, so only the flag shows when the region learned of it. */
    private void addSplits() {
        for (int index = 1; index < samples.size(); index++) {
            if (samples.get(index).status().splitBrainRisk()
                    && !samples.get(index - 1).status().splitBrainRisk()) {
                addExemption(new Interval(
                        samples.get(index - 1).time().startMicros(),
                        samples.get(index).time().endMicros()));
            }
        }
    }

    private void addExemption(Interval time) {
        exemptions.add(new Interval(time.startMicros(), time.endMicros() + REACTION_MICROS));
    }
}
