package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.Event.Reconnection;

/** Checks that no write of an abandoned connection replaces one that a newer connection has had acknowledged. */
final class LateWriteCheck {
    private LateWriteCheck() {}

    /** Only on a local cluster is a write known to reach its node before a later connection to that node does. */
    static void checkReconnections(GroupRecord record, boolean isLocalCluster) {
        record.listEvents(Reconnection.class).stream()
                .filter(reconnection -> reconnection.readValue() != reconnection.acknowledgedValue())
                .filter(reconnection -> isLocalCluster || !isOverwrittenThroughSameNode(reconnection))
                .forEach(reconnection -> record.reportViolation(
                        Promise.NO_LATE_WRITE, "the acknowledged value was replaced: %s", reconnection));
    }

    private static boolean isOverwrittenThroughSameNode(Reconnection reconnection) {
        return reconnection.abandonedWrites().stream()
                .anyMatch(write -> write.held()
                        && write.value() == reconnection.readValue()
                        && write.gateway().equals(reconnection.gateway()));
    }
}
