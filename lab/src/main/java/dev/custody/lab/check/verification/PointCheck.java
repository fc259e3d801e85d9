package dev.custody.lab.check.verification;

import dev.custody.api.model.BackupView;
import dev.custody.lab.check.history.CellRun;
import dev.custody.lab.check.history.Event;
import dev.custody.lab.check.history.Event.PointImage;
import dev.custody.lab.check.history.Event.StoredPoints;
import dev.custody.lab.check.history.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks the content, the time and the retention of scheduled recovery points. Only a local cluster shares the recorder's clock. */
record PointCheck(GroupRecord record, Lineage lineage, Event.Start start) {
    void checkPoints() {
        Map<String, PointImage> firstImagesById = new HashMap<>();
        for (PointImage point : record.listEvents(PointImage.class)) {
            PointImage first = firstImagesById.putIfAbsent(point.label().id(), point);
            if (first == null) {
                checkContent(point.label(), point.image());
            } else if (new Image(first.image()).findDifference(point.image()).isPresent()) {
                record.reportViolation(
                        Promise.EXACT_POINT,
                        "the copies of point=%s differ",
                        point.label().id());
            }
        }
        Map<String, StoredPoints> listingsByRegion = new HashMap<>();
        for (StoredPoints listing : record.listEvents(StoredPoints.class)) {
            StoredPoints previous = listingsByRegion.put(listing.region(), listing);
            if (previous != null) {
                previous.pointIds().stream()
                        .filter(pointId -> !listing.pointIds().contains(pointId))
                        .forEach(pointId -> checkRemoval(pointId, firstImagesById.get(pointId), listing));
            }
        }
    }

    private void checkContent(BackupView label, List<CellRun> image) {
        Lineage.Origin origin = lineage.locateImage(image);
        if (origin instanceof Lineage.Inconsistent(String evidence)) {
            record.reportViolation(Promise.EXACT_POINT, "point=%s is no state of the disks: %s", label.id(), evidence);
        }
        if (!start.faultsRecorded()) {
            return;
        }
        long timeMicros = toMicros(label.sealTimeMillis());
        Set<Integer> writeIds = image.stream().map(CellRun::value).collect(Collectors.toSet());
        for (SessionLog log : record.sessions) {
            log.writes.stream()
                    .filter(write -> writeIds.contains(write.id())
                            && write.time().startMicros() > timeMicros + LagCheck.TOLERANCE_MICROS)
                    .findFirst()
                    .ifPresent(write -> record.reportViolation(
                            Promise.EXACT_POINT, "point=%s holds the later %s", label.id(), log.describeWrite(write)));
            List<Write> earlierWrites = log.writes.stream()
                    .filter(write -> log.session.epoch() == label.epoch()
                            && log.getConfirmMicros(write) < timeMicros - LagCheck.TOLERANCE_MICROS)
                    .toList();
            lineage.findMissingWrite(origin, log, earlierWrites)
                    .ifPresent(write -> record.reportViolation(
                            Promise.EXACT_POINT,
                            "point=%s lacks the earlier %s",
                            label.id(),
                            log.describeWrite(write)));
        }
    }

    /** {@code listing} is the first without the point. {@code point} is null if it was never read. */
    private void checkRemoval(String pointId, @Nullable PointImage point, StoredPoints listing) {
        long endMicros = listing.time().endMicros() + LagCheck.TOLERANCE_MICROS;
        boolean isLocked = record.listEvents(Event.PointLock.class).stream()
                .anyMatch(lock -> lock.pointId().equals(pointId)
                        && lock.region().equals(listing.region())
                        && endMicros
                                < lock.time().startMicros() + TimeUnit.MILLISECONDS.toMicros(lock.durationMillis()));
        boolean isRetained = point != null
                && start.faultsRecorded()
                && endMicros
                        < toMicros(point.label().sealTimeMillis()
                                + point.label()
                                        .spec()
                                        .recoveryPoints()
                                        .getFirst()
                                        .keepMillis());
        if (isLocked || isRetained || listing.pointIds().isEmpty()) {
            record.reportViolation(
                    Promise.KEPT_POINT,
                    "point=%s, with isLocked=%s and isRetained=%s, is missing from %s",
                    pointId,
                    isLocked,
                    isRetained,
                    listing);
        }
    }

    private long toMicros(long wallClockMillis) {
        return TimeUnit.MILLISECONDS.toMicros(wallClockMillis - start.wallClockMillis());
    }
}
