package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.Event.StatusSample;
import dev.custody.lab.check.history.Write;
import dev.custody.model.CustodyState;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A reported lag or age claims that the standby holds every write before some instant. Such a write is then in both
 * regions for good, so every image at a higher epoch must contain it.
 */
final class LagCheck {
    /** For rounding to milliseconds, and for the clock offset between the nodes of a region. */
    private static final long TOLERANCE_MICROS = 50_000;

    private LagCheck() {}

    static void checkReportedLag(GroupRecord record, Lineage lineage) {
        List<StatusSample> samples = record.listEvents(StatusSample.class);
        for (SessionLog log : record.sessions) {
            samples.stream()
                    .filter(sample -> sample.region().equals(log.session.region())
                            && sample.status().epoch() == log.session.epoch()
                            && sample.status().state() != CustodyState.STANDBY)
                    .max(Comparator.comparingLong(sample -> computeMirroredMicros(sample, log)))
                    .ifPresent(sample -> checkClaim(record, lineage, log, sample));
        }
    }

    private static void checkClaim(GroupRecord record, Lineage lineage, SessionLog log, StatusSample sample) {
        long mirroredMicros = computeMirroredMicros(sample, log);
        List<Write> mirroredWrites = log.writes.stream()
                .filter(write -> write.acknowledged() && write.time().endMicros() < mirroredMicros)
                .toList();
        for (SessionLog later : record.sessions) {
            if (later.session.epoch() <= log.session.epoch()) {
                continue;
            }
            Optional<Write> missingWrite =
                    lineage.findMissingWrite(lineage.getInitialOrigin(later), log, mirroredWrites);
            if (missingWrite.isPresent()) {
                record.reportViolation(
                        Promise.HONEST_LAG,
                        "lag_seconds=%s and age_seconds=%s at time=%s, but region=%s at epoch=%d lacks %s",
                        String.valueOf(sample.status().lagSeconds()),
                        String.valueOf(sample.status().ageSeconds()),
                        sample.time(),
                        later.session.region(),
                        later.session.epoch(),
                        log.describeWrite(missingWrite.get()));
                return;
            }
        }
    }

    /** Returns the instant before which {@code sample} claims that every acknowledged write is mirrored. */
    private static long computeMirroredMicros(StatusSample sample, SessionLog log) {
        Double ageSeconds = sample.status().ageSeconds();
        Double lagSeconds = sample.status().lagSeconds();
        if (ageSeconds == null || lagSeconds == null) {
            return Long.MIN_VALUE;
        }
        if (ageSeconds == 0 || lagSeconds == 0) {
            return sample.time().startMicros();
        }
        // The server acknowledged a write no earlier than the client sent it.
        long newestWriteMicros = log.writes.stream()
                .filter(write -> write.acknowledged() && write.time().precedes(sample.time()))
                .mapToLong(write -> write.time().startMicros())
                .max()
                .orElse(0);
        return Math.max(
                        sample.time().startMicros() - Math.round(ageSeconds * 1e6),
                        newestWriteMicros - Math.round(lagSeconds * 1e6))
                - TOLERANCE_MICROS;
    }
}
