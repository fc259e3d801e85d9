package dev.custody.lab.check.verification;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.BackupView;
import dev.custody.lab.check.history.Event.BackupImage;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.lab.check.history.Event.Start;
import dev.custody.lab.check.history.Event.StatusSample;
import dev.custody.lab.check.history.Write;
import dev.custody.model.Backup;
import dev.custody.model.JobAction;
import dev.custody.model.PeerBranchStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks the peer branches that a stand-down adopted, and those that were kept as backups. */
record BranchCheck(GroupRecord record, Lineage lineage, Start start) {
    void checkBranches() {
        record.listCompletedRequests(JobAction.RESYNC).forEach(this::checkAdoption);
        for (BackupImage backup : record.listEvents(BackupImage.class)) {
            if (backup.label().cause() == Backup.Cause.PEER_BRANCH) {
                checkKeptBranch(backup.label(), lineage.locateImage(backup.image()));
            }
        }
    }

    /** After a stand-down, the region holds no write from before the survivor's epoch that the survivor lacked then. */
    private void checkAdoption(JobAnswer resync) {
        long survivorEpoch = requireNonNull(resync.result().epoch());
        SessionLog survivor =
                findSession(log -> log.session.epoch() == survivorEpoch).orElse(null);
        SessionLog next = findSession(log -> log.session.epoch() > survivorEpoch
                        && log.session.region().equals(resync.region()))
                .orElse(null);
        if (survivor == null
                || next == null
                || !(lineage.getInitialOrigin(next) instanceof Lineage.Point recovered)
                || recovered.log().session.epoch() >= survivorEpoch
                || wasRestored(recovered.log().session.epoch(), next.session.epoch())) {
            return;
        }
        SessionLog writer = recovered.log();
        List<Write> recoveredWrites = writer.rounds.subList(0, recovered.roundIndex()).stream()
                .flatMap(round -> round.writes().stream())
                .toList();
        lineage.findMissingWrite(lineage.getInitialOrigin(survivor), writer, recoveredWrites)
                .ifPresent(write -> record.reportViolation(
                        Promise.EXACT_ADOPTION,
                        "after request=%s, region=%s holds %s, which the survivor lacked at epoch=%d",
                        resync.requestId(),
                        resync.region(),
                        writer.describeWrite(write),
                        survivorEpoch));
    }

    private void checkKeptBranch(BackupView label, Lineage.Origin origin) {
        if (origin instanceof Lineage.Inconsistent(String evidence)) {
            record.reportViolation(
                    Promise.CRASH_CONSISTENCY, "backup=%s is no state of the disks: %s", label.id(), evidence);
        } else if (origin instanceof Lineage.Point point && point.log().session.epoch() > label.epoch()) {
            record.reportViolation(
                    Promise.BACKUP_LABEL,
                    "backup=%s has epoch=%d, but holds writes of epoch=%d",
                    label.id(),
                    label.epoch(),
                    point.log().session.epoch());
        }
        for (SessionLog log : record.sessions) {
            if (log.session.region().equals(label.region()) && continuesBranch(label, log.session.epoch())) {
                findStrongestSample(label, log)
                        .ifPresent(sample -> checkWritesHeld(
                                label,
                                origin,
                                log,
                                computeMirroredMicros(sample),
                                "peer_branch_age_seconds=%s at time=%s"
                                        .formatted(findAgeSeconds(sample), sample.time())));
                // Only a local cluster, whose faults are recorded, shares the recorder's wall clock.
                if (start.faultsRecorded()) {
                    long sealMicros = TimeUnit.MILLISECONDS.toMicros(label.sealTimeMillis() - start.wallClockMillis());
                    checkWritesHeld(label, origin, log, sealMicros, "seal_time_millis=" + label.sealTimeMillis());
                }
            }
        }
    }

    /** Whether the branch's source reached {@code epoch} from the labelled one without a stand-down. */
    private boolean continuesBranch(BackupView label, long epoch) {
        return epoch >= label.epoch()
                && record.listCompletedRequests().stream()
                        .filter(answer -> GroupRecord.isStandDown(answer)
                                && answer.region().equals(label.region()))
                        .map(answer -> requireNonNull(answer.result().epoch()))
                        .noneMatch(followedEpoch -> followedEpoch > label.epoch() && followedEpoch < epoch);
    }

    /** A branch never moves back, so every status before the last request that returned the backup vouches for it. */
    private Optional<StatusSample> findStrongestSample(BackupView label, SessionLog log) {
        long requestMicros = record.listCompletedRequests(JobAction.KEEP_BRANCH).stream()
                .filter(answer -> label.id().equals(answer.result().backupId()))
                .mapToLong(answer -> answer.time().startMicros())
                .max()
                .orElse(0);
        return record.listEvents(StatusSample.class).stream()
                .filter(sample -> sample.region().equals(label.region())
                        && sample.status().epoch() == log.session.epoch()
                        && findAgeSeconds(sample) != null
                        && sample.time().endMicros() < requestMicros)
                .max(Comparator.comparingLong(BranchCheck::computeMirroredMicros));
    }

    private static @Nullable Double findAgeSeconds(StatusSample sample) {
        PeerBranchStatus branch = sample.status().peerBranch();
        return branch == null ? null : branch.ageSeconds();
    }

    private static long computeMirroredMicros(StatusSample sample) {
        return sample.time().startMicros() - Math.round(requireNonNull(findAgeSeconds(sample)) * 1e6);
    }

    private void checkWritesHeld(
            BackupView label, Lineage.Origin origin, SessionLog log, long endMicros, String evidence) {
        List<Write> expectedWrites = log.writes.stream()
                .filter(write ->
                        write.acknowledged() && write.time().endMicros() < endMicros - LagCheck.TOLERANCE_MICROS)
                .toList();
        lineage.findMissingWrite(origin, log, expectedWrites)
                .ifPresent(write -> record.reportViolation(
                        Promise.HONEST_BRANCH_AGE,
                        "%s, but backup=%s lacks %s",
                        evidence,
                        label.id(),
                        log.describeWrite(write)));
    }

    private Optional<SessionLog> findSession(Predicate<SessionLog> condition) {
        return record.sessions.stream().filter(condition).findFirst();
    }

    private boolean wasRestored(long afterEpoch, long lastEpoch) {
        return record.listCompletedRequests(JobAction.RESTORE_IN_PLACE).stream()
                .map(answer -> requireNonNull(answer.result().epoch()))
                .anyMatch(epoch -> epoch > afterEpoch && epoch <= lastEpoch);
    }
}
