package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.Event.Handover;
import dev.custody.lab.check.history.Event.Reconnection;

/** Checks that no write of an abandoned connection replaces one that a newer connection has had acknowledged. */
final class LateWriteCheck {
    private LateWriteCheck() {}

    static void checkHandovers(GroupRecord record) {
        record.listEvents(Handover.class).stream()
                .filter(Handover::acknowledged)
                .forEach(handover -> record.reportViolation(
                        handover.ending() == Handover.Ending.RECONNECTION
                                ? Promise.NO_LATE_WRITE
                                : Promise.FENCED_HANDOVER,
                        "a write of the fenced side was acknowledged: %s",
                        handover));
    }

    static void checkReconnections(GroupRecord record) {
        record.listEvents(Reconnection.class).stream()
                .filter(reconnection -> reconnection.readValue() != reconnection.acknowledgedValue())
                .forEach(reconnection -> record.reportViolation(
                        Promise.NO_LATE_WRITE, "the acknowledged value was replaced: %s", reconnection));
    }
}
