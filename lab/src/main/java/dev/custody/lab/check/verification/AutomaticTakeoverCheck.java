package dev.custody.lab.check.verification;

import dev.custody.api.model.GroupHistory;
import dev.custody.lab.check.history.Event.CustodyLog;
import dev.custody.lab.check.history.Event.Start;
import dev.custody.lab.check.history.Event.StatusSample;
import dev.custody.lab.check.history.Interval;
import java.util.List;

/** Checks that each automatic takeover followed a full period of silence. The nodes must share the recorder's wall clock. */
final class AutomaticTakeoverCheck {
    /** A primary's last look at its peer may be this much older than its last status. */
    private static final long TOLERANCE_MILLIS = 3_000;

    private static final int MAX_DOUBLING_COUNT = 5;

    private AutomaticTakeoverCheck() {}

    static void checkTakeovers(GroupRecord record, Start start) {
        for (CustodyLog log : record.listEvents(CustodyLog.class)) {
            List<GroupHistory.Event> takeovers =
                    log.changes().stream().filter(GroupRecord::isAutomatic).toList();
            for (int index = 0; index < takeovers.size(); index++) {
                GroupHistory.Event takeover = takeovers.get(index);
                Long periodMillis = start.autoTakeoverMillis();
                if (periodMillis == null) {
                    record.reportViolation(Promise.GUARDED_AUTO_TAKEOVER, "automatic takeover is off: %s", takeover);
                } else {
                    long endMillis = takeover.timeMillis() - start.wallClockMillis();
                    long startMillis =
                            endMillis - (periodMillis << Math.min(index, MAX_DOUBLING_COUNT)) + TOLERANCE_MILLIS;
                    checkSilence(record, log.region(), takeover, new Interval(startMillis * 1000, endMillis * 1000));
                }
            }
        }
    }

    private static void checkSilence(GroupRecord record, String region, GroupHistory.Event takeover, Interval silence) {
        record.listEvents(StatusSample.class).stream()
                .filter(sample -> sample.region().equals(region)
                        && silence.contains(sample.time())
                        && sample.status().peer() != null
                        && sample.status().peer().reachable())
                .findFirst()
                .ifPresent(sample -> record.reportViolation(
                        Promise.GUARDED_AUTO_TAKEOVER,
                        "region=%s heard its peer at time=%s, within the period before %s",
                        region,
                        sample.time(),
                        takeover));
    }
}
