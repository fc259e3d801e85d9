package dev.custody.mirror.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Plays the scheduler's order forward until every group is protected, including the deltas that follow the current ones. */
final class ScheduleSimulation {
    /** The length of a step is this fraction of a lower bound on the result. */
    private static final int STEPS_PER_LOWER_BOUND = 100;

    /** Writers are paced once the next delta reaches this fraction of the current one. */
    private static final double MAX_NEXT_DELTA_RATIO = 0.8;

    /** The share of the link that protected groups always leave to the others. */
    private static final double MIN_UNPROTECTED_SHARE = 0.2;

    private static final class Group {
        private final double maxBytesPerSecond;
        private final double writeBytesPerSecond;
        private final double maxAgeSeconds;
        private double deltaBytes;
        private double remainingBytes;

        /** The time of the current delta's snapshot, where 0 is now. */
        private double snapshotSeconds;

        Group(DeltaBacklog backlog, double maxBytesPerSecond) {
            this.maxBytesPerSecond = maxBytesPerSecond;
            this.writeBytesPerSecond = backlog.computeWriteBytesPerSecond();
            this.maxAgeSeconds = backlog.maxAgeMillis() / 1000.0;
            this.deltaBytes = (double) backlog.deltaBytes();
            this.remainingBytes = (double) backlog.remainingBytes();
            this.snapshotSeconds = -backlog.snapshotAgeMillis() / 1000.0;
        }

        double computeNextDeltaBytes(double nowSeconds) {
            double writtenBytes = writeBytesPerSecond * Math.max(0, -snapshotSeconds);
            return Math.min(
                    writeBytesPerSecond * (nowSeconds - snapshotSeconds),
                    Math.max(writtenBytes, MAX_NEXT_DELTA_RATIO * deltaBytes));
        }

        /** Starts the next delta if the current one is complete and leaves the group unprotected. */
        void startNextDeltaIfNeeded(double nowSeconds) {
            if (remainingBytes < 1 && nowSeconds - snapshotSeconds > maxAgeSeconds) {
                deltaBytes = computeNextDeltaBytes(nowSeconds);
                remainingBytes = deltaBytes;
                snapshotSeconds = nowSeconds;
            }
        }
    }

    private final List<Group> groups = new ArrayList<>();
    private final double parallelFlowCount;
    private final double minLinkBytesPerSecond;
    private double linkBytesPerSecond;
    private double nowSeconds;

    /** What the groups had written since their snapshots when they became protected. It goes first too. */
    private double protectedBacklogBytes;

    ScheduleSimulation(double linkBytesPerSecond, double parallelFlowCount) {
        this.linkBytesPerSecond = linkBytesPerSecond;
        this.minLinkBytesPerSecond = MIN_UNPROTECTED_SHARE * linkBytesPerSecond;
        this.parallelFlowCount = parallelFlowCount;
    }

    void addGroup(DeltaBacklog backlog, double maxBytesPerSecond) {
        groups.add(new Group(backlog, maxBytesPerSecond));
    }

    /** Returns the seconds until the last group is protected. */
    double runUntilProtected() {
        removeProtectedGroups();
        while (!groups.isEmpty()) {
            double lowerBoundSeconds = computeLowerBoundSeconds();
            // A step that can be the last is cut to what remains.
            runStep(Math.min((nowSeconds + lowerBoundSeconds) / STEPS_PER_LOWER_BOUND, lowerBoundSeconds));
            removeProtectedGroups();
        }
        return nowSeconds;
    }

    private void runStep(double stepSeconds) {
        long criticalBytes = CriticalPath.computeCriticalBytes((long) sumRemainingBytes(), parallelFlowCount);
        groups.sort(Comparator.comparingLong(group -> CriticalPath.computeSortKey(
                (long) group.remainingBytes, (long) group.remainingBytes >= criticalBytes)));
        double protectedBytes =
                Math.min(protectedBacklogBytes, (linkBytesPerSecond - minLinkBytesPerSecond) * stepSeconds);
        protectedBacklogBytes -= protectedBytes;
        double linkBytes = linkBytesPerSecond * stepSeconds - protectedBytes;
        for (Group group : groups) {
            double sentBytes =
                    Math.min(Math.min(group.remainingBytes, linkBytes), group.maxBytesPerSecond * stepSeconds);
            group.remainingBytes -= sentBytes;
            linkBytes -= sentBytes;
        }
        nowSeconds += stepSeconds;
    }

    /** A protected group's writes go before the remaining deltas. */
    private void removeProtectedGroups() {
        for (Group group : groups) {
            group.startNextDeltaIfNeeded(nowSeconds);
            if (group.remainingBytes < 1) {
                protectedBacklogBytes += group.computeNextDeltaBytes(nowSeconds);
                linkBytesPerSecond = Math.max(minLinkBytesPerSecond, linkBytesPerSecond - group.writeBytesPerSecond);
            }
        }
        groups.removeIf(group -> group.remainingBytes < 1);
    }

    private double computeLowerBoundSeconds() {
        return groups.stream()
                .mapToDouble(group -> group.remainingBytes / group.maxBytesPerSecond)
                .reduce(sumRemainingBytes() / linkBytesPerSecond, Math::max);
    }

    private double sumRemainingBytes() {
        return groups.stream().mapToDouble(group -> group.remainingBytes).sum();
    }
}
