package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.Event.ConnectionFailure;
import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.Event.JobAnswer;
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
            boolean gatewayFailed = faults.stream()
                    .anyMatch(fault -> fault.nodes().contains(failure.gateway())
                            && fault.time().overlaps(failure.time()));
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
}
