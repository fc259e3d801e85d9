package dev.custody.lab.check.verification;

import dev.custody.api.model.GroupHistory;
import dev.custody.lab.check.history.Event.CustodyLog;
import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.Event.Start;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.check.history.Interval;
import dev.custody.lab.check.history.Write;
import java.util.List;

/** Checks each automatic takeover of a pair with a witness. The nodes must share the recorder's wall clock. */
final class WitnessCheck {
    /** A node may act on the witness's answer for this long. */
    private static final long LEASE_MICROS = 10_000_000;

    private WitnessCheck() {}

    static void checkTakeovers(GroupRecord record, Start start, List<Fault> faults) {
        for (CustodyLog log : record.listEvents(CustodyLog.class)) {
            for (GroupHistory.Event takeover : log.changes()) {
                if (GroupRecord.isAutomatic(takeover)) {
                    long timeMicros = (takeover.timeMillis() - start.wallClockMillis()) * 1000;
                    var recentTime = new Interval(timeMicros - LEASE_MICROS, timeMicros);
                    if (faults.stream().noneMatch(fault -> silencesPeer(fault, log.region(), recentTime))) {
                        record.reportViolation(
                                Promise.WITNESSED_TAKEOVER,
                                "region=%s took over while its peer reached the witness: %s",
                                log.region(),
                                takeover);
                    }
                    checkSingleWriter(record, log.region(), takeover.epoch());
                }
            }
        }
    }

    private static boolean silencesPeer(Fault fault, String region, Interval time) {
        return (fault.kind() == FaultKind.WITNESS_CUT || fault.kind() == FaultKind.REGION_KILL)
                && !fault.nodes().getFirst().startsWith(region + "-")
                && fault.time().overlaps(time);
    }

    private static void checkSingleWriter(GroupRecord record, String region, long epoch) {
        long firstMicros = record.sessions.stream()
                .filter(log -> log.session.region().equals(region) && log.session.epoch() == epoch)
                .flatMap(log -> log.writes.stream())
                .filter(Write::acknowledged)
                .mapToLong(write -> write.time().endMicros())
                .min()
                .orElse(Long.MAX_VALUE);
        for (SessionLog log : record.sessions) {
            if (!log.session.region().equals(region) && log.session.epoch() < epoch) {
                log.writes.stream()
                        .filter(write -> write.acknowledged() && write.time().startMicros() > firstMicros)
                        .findFirst()
                        .ifPresent(write -> record.reportViolation(
                                Promise.SINGLE_WRITER,
                                "%s was acknowledged, although it was sent after region=%s had acknowledged a write at epoch=%d",
                                log.describeWrite(write),
                                region,
                                epoch));
            }
        }
    }
}
