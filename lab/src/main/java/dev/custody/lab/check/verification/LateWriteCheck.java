package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.Event.Reconnection;

/** Checks that no write of an abandoned connection replaces one that a newer connection has had acknowledged. */
final class LateWriteCheck {
    private LateWriteCheck() {}

    static void checkReconnections(GroupRecord record) {
        record.listEvents(Reconnection.class).stream()
                .filter(reconnection -> reconnection.readValue() != reconnection.acknowledgedValue())
                .forEach(reconnection -> record.reportViolation(
                        Promise.NO_LATE_WRITE, "the acknowledged value was replaced: %s", reconnection));
    }
}
