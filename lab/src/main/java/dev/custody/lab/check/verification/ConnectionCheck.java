package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.Event.AttachedRestore;
import dev.custody.lab.check.history.Event.ConnectionFailure;
import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.lab.check.history.Event.StaleClientProbe;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.check.history.Interval;
import java.util.List;
import java.util.stream.Stream;

/** Checks that an NBD connection fails only because of its own node, or because its region gave up custody. */
final class ConnectionCheck {
    private ConnectionCheck() {}

    static void checkFailures(GroupRecord record, List<Fault> faults) {
        List<JobAnswer> fencingRequests = Stream.concat(
                        record.listCompletedRequests().stream(),
                        record.listEvents(JobAnswer.class).stream().filter(RequestCheck::isFailedHandover))
                .filter(GroupRecord::isFencing)
                .toList();
        for (ConnectionFailure failure : record.listEvents(ConnectionFailure.class)) {
            boolean gatewayFailed = hasFault(faults, failure.gateway(), failure.time());
            boolean fenced = fencingRequests.stream()
                    .anyMatch(answer -> answer.region().equals(failure.region())
                            && answer.time().overlaps(failure.time()));
            if (!gatewayFailed && !fenced) {
                record.reportViolation(
                        Promise.TRANSPARENT_FAILOVER,
                        "a connection to a healthy node of an active region failed: %s",
                        failure);
            }
        }
    }

    /** A fault of the gateway may have ended the attachment, unless the node kept running. */
    static void checkAttachedRestores(GroupRecord record, List<Fault> faults) {
        List<Fault> kills = listKills(faults);
        record.listEvents(AttachedRestore.class).stream()
                .filter(restore -> restore.restored() && !hasFault(kills, restore.gateway(), restore.time()))
                .forEach(restore -> record.reportViolation(
                        Promise.GUARDED_RESTORE,
                        "an unforced restore in place was done with a client attached: %s",
                        restore));
    }

    /** A forced restore in place clears the entry of a connection that a kill of its gateway has closed. */
    static void checkStaleClients(GroupRecord record, List<Fault> faults) {
        List<Fault> kills = listKills(faults);
        record.listEvents(StaleClientProbe.class).stream()
                .filter(StaleClientProbe::accepted)
                .filter(probe -> probe.step() != StaleClientProbe.Step.WRITE_AFTER_FORCED_RESTORE
                        || !hasFault(kills, probe.gateway(), probe.time()))
                .forEach(probe -> record.reportViolation(
                        probe.step() == StaleClientProbe.Step.UNFORCED_REUSE_OF_NAME
                                ? Promise.GUARDED_RESTORE
                                : Promise.NO_STALE_WRITE,
                        "a step was accepted despite a stale client: %s",
                        probe));
    }

    private static List<Fault> listKills(List<Fault> faults) {
        return faults.stream()
                .filter(fault -> !fault.kind().keepsProcessRunning())
                .toList();
    }

    private static boolean hasFault(List<Fault> faults, String gateway, Interval time) {
        return faults.stream()
                .anyMatch(fault -> fault.kind() != FaultKind.WITNESS_CUT
                        && fault.nodes().contains(gateway)
                        && fault.time().overlaps(time));
    }
}
