package dev.custody.lab.check.verification;

import dev.custody.api.model.GroupView;
import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.Event.FinalImage;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.lab.check.history.Event.Session;
import dev.custody.lab.check.history.Event.StatusSample;
import dev.custody.lab.check.history.Interval;
import dev.custody.lab.check.history.Write;
import dev.custody.model.CustodyState;
import dev.custody.model.Protection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A reported lag or age, a status of {@code protected} and an acknowledgement under enforcement each claim that the
 * standby holds every write before some instant. Such a write is then in both regions for good, so every image at a
 * higher epoch must contain it.
 */
final class LagCheck {
    /** For rounding to milliseconds, and for the clock offset between the nodes of a region. */
    static final long TOLERANCE_MICROS = 50_000;

    private record Claim(long mirroredMicros, Supplier<String> evidence) {}

    /** All the disks of {@code region}, as read at the start of a session or at the end of the run. */
    private record ObservedImage(String region, long epoch, Lineage.Origin origin) {}

    private final GroupRecord record;
    private final Restores restores;
    private final long rpoMicros;
    private final List<ObservedImage> images;

    LagCheck(GroupRecord record, Lineage lineage, Restores restores, long rpoMillis) {
        this.record = record;
        this.restores = restores;
        this.rpoMicros = TimeUnit.MILLISECONDS.toMicros(rpoMillis);
        this.images = Stream.concat(
                        record.sessions.stream()
                                .map(log -> new ObservedImage(
                                        log.session.region(), log.session.epoch(), lineage.getInitialOrigin(log))),
                        record.listEvents(FinalImage.class).stream()
                                .map(image -> new ObservedImage(
                                        image.region(), image.epoch(), lineage.locateImage(image.image()))))
                .toList();
    }

    void checkStatuses() {
        checkStatuses(images, Long.MAX_VALUE);
        record.listEvents(StatusSample.class).stream()
                .filter(sample -> sample.status().splitBrainRisk()
                        && (Objects.equals(sample.status().lagSeconds(), 0.0)
                                || Objects.equals(sample.status().ageSeconds(), 0.0)))
                .findFirst()
                .ifPresent(sample -> record.reportViolation(
                        Promise.HONEST_LAG,
                        "a flagged region has no standby, but reports a lag or age of 0: %s",
                        sample));
    }

    /** A drill's first image must hold what was reported as mirrored before it was requested. */
    void checkDrill(JobAnswer drill, Lineage.Origin origin) {
        checkStatuses(
                List.of(new ObservedImage(drill.region(), Long.MAX_VALUE, origin)),
                drill.time().startMicros());
    }

    private void checkStatuses(List<ObservedImage> laterImages, long endMicros) {
        for (SessionLog log : record.sessions) {
            List<StatusSample> samples = record.listEvents(StatusSample.class).stream()
                    .filter(sample -> sample.region().equals(log.session.region())
                            && sample.status().epoch() == log.session.epoch()
                            && sample.status().state() != CustodyState.STANDBY
                            && sample.time().endMicros() < endMicros)
                    .toList();
            checkStrongestClaim(
                    Promise.HONEST_LAG,
                    laterImages,
                    log,
                    samples.stream().map(sample -> createClaim(computeMirroredMicros(sample, log), sample)));
            checkStrongestClaim(
                    Promise.HONEST_PROTECTION,
                    laterImages,
                    log,
                    samples.stream()
                            .filter(sample -> sample.status().protection() == Protection.PROTECTED)
                            .map(sample -> createClaim(subtractRpo(sample.time()), sample)));
        }
    }

    /** A write's acknowledgement also vouches for the earlier sessions of its region and epoch. */
    void checkAcknowledgements(List<Fault> faults, boolean isStrict) {
        for (SessionLog log : record.sessions) {
            Session session = log.session;
            List<Interval> periods =
                    new EnforcementPeriods(record, faults, session.region(), isStrict).listPeriods(session.epoch());
            Stream<Claim> claims = record.sessions.stream()
                    .filter(other ->
                            other.session.region().equals(session.region()) && other.session.epoch() == session.epoch())
                    .flatMap(other -> other.writes.stream()
                            .filter(write -> write.acknowledged()
                                    && periods.stream().anyMatch(period -> period.contains(write.time())))
                            .map(write -> new Claim(
                                    subtractRpo(write.time()),
                                    () -> other.describeWrite(write) + " was acknowledged under enforcement")));
            checkStrongestClaim(Promise.BOUNDED_LAG, images, log, claims);
        }
    }

    private void checkStrongestClaim(
            Promise promise, List<ObservedImage> laterImages, SessionLog log, Stream<Claim> claims) {
        claims.max(Comparator.comparingLong(Claim::mirroredMicros))
                .ifPresent(claim -> checkClaim(promise, laterImages, log, claim));
    }

    private void checkClaim(Promise promise, List<ObservedImage> laterImages, SessionLog log, Claim claim) {
        List<Write> mirroredWrites = log.writes.stream()
                .filter(write -> write.acknowledged() && write.time().endMicros() < claim.mirroredMicros())
                .toList();
        for (ObservedImage later : laterImages) {
            if (later.epoch() <= log.session.epoch()) {
                continue;
            }
            Optional<Write> missingWrite = restores.findLostWrite(later.origin(), later.epoch(), log, mirroredWrites);
            if (missingWrite.isPresent()) {
                record.reportViolation(
                        promise,
                        "%s, but region=%s at epoch=%d lacks %s",
                        claim.evidence().get(),
                        later.region(),
                        later.epoch(),
                        log.describeWrite(missingWrite.get()));
                return;
            }
        }
    }

    /** The server answered no earlier than the client asked. */
    private long subtractRpo(Interval time) {
        return time.startMicros() - rpoMicros - TOLERANCE_MICROS;
    }

    private static Claim createClaim(long mirroredMicros, StatusSample sample) {
        GroupView.Status status = sample.status();
        return new Claim(
                mirroredMicros,
                () -> "protection=%s, lag_seconds=%s and age_seconds=%s at time=%s"
                        .formatted(status.protection(), status.lagSeconds(), status.ageSeconds(), sample.time()));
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
