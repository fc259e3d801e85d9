package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.check.history.Interval;
import dev.custody.model.JobAction;
import java.util.List;
import java.util.Objects;

/**
 * Checks that a release is not done while a cut has kept one of its writes from the peer. Unlike {@link ImageCheck}, it
 * also finds a wrong answer if the mirror delivers the write before the next takeover.
 */
final class ReleaseCheck {
    private ReleaseCheck() {}

    static void checkReleases(GroupRecord record, List<Fault> faults) {
        for (JobAnswer release : record.listCompletedRequests(JobAction.RELEASE)) {
            faults.stream()
                    .filter(fault -> fault.kind() == FaultKind.LINK_CUT
                            && release.time().endMicros() <= fault.time().endMicros())
                    .forEach(cut -> checkRelease(record, release, cut.time()));
        }
    }

    private static void checkRelease(GroupRecord record, JobAnswer release, Interval cutTime) {
        long releasedEpoch = Objects.requireNonNull(release.result().epoch());
        for (SessionLog log : record.sessions) {
            if (log.session.region().equals(release.region()) && log.session.epoch() <= releasedEpoch) {
                log.listConfirmedWrites().stream()
                        .filter(write -> cutTime.contains(write.time()))
                        .findFirst()
                        .ifPresent(write -> record.reportViolation(
                                Promise.LOSSLESS_FAILOVER,
                                "%s was sent during the cut at time=%s, and the release was done before its end: %s",
                                log.describeWrite(write),
                                cutTime,
                                release));
            }
        }
    }
}
