package dev.custody.lab.bench.overload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Measures each group's lag at a cut, from its writer's clock and what the standby holds after a takeover. Thread-safe. */
final class LagAudit {
    private final long cutNanos;
    private final Duration rpo;
    private final List<String> violations = new ArrayList<>();
    private double maxLagSeconds;

    LagAudit(long cutNanos, Duration rpo) {
        this.cutNanos = cutNanos;
        this.rpo = rpo;
    }

    /**
     * @param mirroredCount how many of {@code writeTimes} the standby holds
     * @param claimedNanos the status claimed that every write acknowledged before this instant is mirrored
     */
    synchronized void addGroup(String groupName, List<TimeWindow> writeTimes, int mirroredCount, long claimedNanos) {
        List<Long> lostReplyNanos = writeTimes.stream()
                .skip(mirroredCount)
                .map(TimeWindow::endNanos)
                .filter(replyNanos -> replyNanos - cutNanos < 0)
                .toList();
        if (lostReplyNanos.isEmpty()) {
            return;
        }
        double lagSeconds = new TimeWindow(lostReplyNanos.getFirst(), lostReplyNanos.getLast()).getSeconds();
        maxLagSeconds = Math.max(maxLagSeconds, lagSeconds);
        if (lagSeconds * 1000 > rpo.toMillis()) {
            violations.add("group=%s: lagSeconds=%s exceeds the RPO".formatted(groupName, lagSeconds));
        }
        if (lostReplyNanos.getFirst() - claimedNanos < 0) {
            violations.add("group=%s: the status understated the age by %s s"
                    .formatted(groupName, new TimeWindow(lostReplyNanos.getFirst(), claimedNanos).getSeconds()));
        }
    }

    synchronized double getMaxLagSeconds() {
        return maxLagSeconds;
    }

    synchronized List<String> listViolations() {
        return violations.stream().sorted().toList();
    }
}
