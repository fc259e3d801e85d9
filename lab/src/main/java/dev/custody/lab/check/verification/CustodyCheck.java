package dev.custody.lab.check.verification;

import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupHistory;
import dev.custody.api.model.GroupView;
import dev.custody.lab.check.history.Event;
import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.lab.check.history.Event.StatusSample;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.check.history.Interval;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks epochs, stand-downs, their backups' labels and the flag against what clients saw of both regions. */
final class CustodyCheck {
    /** At some instant of {@code time}, the region held custody at {@code epoch} or was a standby that followed it. */
    private record Observation(String region, long epoch, boolean holdsCustody, Interval time) {
        /** Rises with every change of a region's record, because a region stands down only for a higher epoch. */
        boolean mayFollow(Observation earlier) {
            return epoch > earlier.epoch || (epoch == earlier.epoch && holdsCustody == earlier.holdsCustody);
        }
    }

    private final GroupRecord record;
    private final List<Fault> faults;
    private final List<Observation> observations = new ArrayList<>();

    CustodyCheck(GroupRecord record, List<Fault> faults) {
        this.record = record;
        this.faults = faults;
        for (StatusSample sample : record.listEvents(StatusSample.class)) {
            boolean holdsCustody = sample.status().state() != CustodyState.STANDBY;
            observations.add(new Observation(sample.region(), sample.status().epoch(), holdsCustody, sample.time()));
        }
        for (JobAnswer answer : record.listCompletedRequests()) {
            Long epoch = answer.result().epoch();
            if ((answer.action() == JobAction.TAKEOVER || answer.action() == JobAction.RESTORE_IN_PLACE)
                    && epoch != null) {
                observations.add(new Observation(answer.region(), epoch, true, answer.time()));
            }
        }
        record.listEvents(Event.CustodyLog.class).forEach(this::addUnrequestedTakeovers);
    }

    /** No answer reports an automatic takeover or the one that ends a failover, so its time is unknown. */
    private void addUnrequestedTakeovers(Event.CustodyLog log) {
        Set<String> failoverIds = record.listEvents(JobAnswer.class).stream()
                .filter(answer -> answer.action() == JobAction.FAILOVER)
                .map(JobAnswer::requestId)
                .collect(Collectors.toSet());
        log.changes().stream()
                .filter(change -> change.action().equals("takeover")
                        && (GroupRecord.isAutomatic(change) || failoverIds.contains(removeEpochSuffix(change))))
                .forEach(change -> observations.add(
                        new Observation(log.region(), change.epoch(), true, new Interval(0, Long.MAX_VALUE))));
    }

    /** A failover's takeover is logged as {@code ID/EPOCH} if its region already had a request with that ID. */
    private static String removeEpochSuffix(GroupHistory.Event change) {
        return change.requestId().replace("/" + change.epoch(), "");
    }

    void checkCustody() {
        checkEpochsAreUnique();
        observations.stream()
                .collect(Collectors.groupingBy(Observation::region))
                .values()
                .forEach(this::checkEpochsRise);
        record.listEvents(StatusSample.class).forEach(this::checkFlag);
        for (JobAnswer answer : record.listCompletedRequests()) {
            if (GroupRecord.isStandDown(answer)) {
                checkPeerWasReachable(answer);
                record.listOriginalBackups().stream()
                        .filter(backup -> backup.label().requestId().equals(answer.requestId())
                                && backup.region().equals(answer.region()))
                        .forEach(backup -> checkStandDown(answer, backup.label()));
            }
        }
    }

    private void checkEpochsAreUnique() {
        Map<Long, Observation> holdersByEpoch = new HashMap<>();
        Set<Long> tiedEpochs = new HashSet<>();
        for (Observation observation : observations) {
            if (observation.holdsCustody()) {
                Observation holder = holdersByEpoch.computeIfAbsent(observation.epoch(), _ -> observation);
                if (!holder.region().equals(observation.region()) && tiedEpochs.add(holder.epoch())) {
                    record.reportViolation(
                            Promise.UNIQUE_EPOCH, "both regions held one epoch: %s, %s", holder, observation);
                }
            }
        }
    }

    private void checkEpochsRise(List<Observation> regionObservations) {
        Map<List<?>, Observation> firstByRecord = new HashMap<>();
        for (Observation observation : regionObservations) {
            firstByRecord.merge(
                    List.of(observation.epoch(), observation.holdsCustody()),
                    observation,
                    (left, right) -> left.time().endMicros() <= right.time().endMicros() ? left : right);
        }
        for (Observation earlier : firstByRecord.values()) {
            regionObservations.stream()
                    .filter(later -> earlier.time().precedes(later.time()) && !later.mayFollow(earlier))
                    .findFirst()
                    .ifPresent(later -> record.reportViolation(
                            later.holdsCustody() ? Promise.UNIQUE_EPOCH : Promise.GUARDED_STAND_DOWN,
                            "a record changed without a higher epoch, from %s to %s",
                            earlier,
                            later));
        }
    }

    private void checkFlag(StatusSample sample) {
        GroupView.Status status = sample.status();
        GroupView.Peer peer = status.peer();
        if (status.state() == CustodyState.ACTIVE
                && peer != null
                && peer.state() == CustodyState.ACTIVE
                && !status.splitBrainRisk()) {
            record.reportViolation(Promise.SPLIT_FLAGGED, "both regions are active without the flag: %s", sample);
        }
    }

    private void checkPeerWasReachable(JobAnswer answer) {
        for (Fault fault : faults) {
            if (fault.kind() == FaultKind.LINK_CUT && fault.time().contains(answer.time())) {
                record.reportViolation(
                        Promise.GUARDED_STAND_DOWN, "a stand-down during the cut at time=%s: %s", fault.time(), answer);
            }
        }
    }

    private void checkStandDown(JobAnswer answer, BackupView label) {
        List<Observation> ownCustody = observations.stream()
                .filter(observation ->
                        observation.holdsCustody() && observation.region().equals(answer.region()))
                .toList();
        long epochBefore = ownCustody.stream()
                .filter(observation -> observation.time().precedes(answer.time()))
                .mapToLong(Observation::epoch)
                .max()
                .orElse(0);
        boolean epochWasHeld = ownCustody.stream()
                .anyMatch(observation ->
                        observation.epoch() == label.epoch() && !answer.time().precedes(observation.time()));
        // A standby can be reseeded. Its backup has the epoch that it follows, which the peer holds.
        boolean reseedsStandby = answer.action() == JobAction.RESEED && label.epoch() > epochBefore && !epochWasHeld;
        if (!label.region().equals(answer.region())
                || label.epoch() < epochBefore
                || !(epochWasHeld || reseedsStandby)) {
            record.reportViolation(
                    Promise.BACKUP_LABEL,
                    "backup=%s has region=%s, epoch=%d, but region=%s stood down from epoch=%d",
                    label.id(),
                    label.region(),
                    label.epoch(),
                    answer.region(),
                    epochBefore);
        } else if (!reseedsStandby && !hadNewerTakeover(answer, label.epoch())) {
            record.reportViolation(
                    Promise.GUARDED_STAND_DOWN, "the peer had no takeover above epoch=%d: %s", label.epoch(), answer);
        }
    }

    private boolean hadNewerTakeover(JobAnswer standDown, long epoch) {
        return observations.stream()
                .anyMatch(observation -> observation.holdsCustody()
                        && !observation.region().equals(standDown.region())
                        && observation.epoch() > epoch
                        && !standDown.time().precedes(observation.time()));
    }
}
