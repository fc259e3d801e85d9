package dev.custody.mirror.link;

/**
 * A flow's position in the schedule.
 *
 * @param rank orders the flows of an ordered class, lowest first
 * @param weight the flow's share of a class that is not ordered
 */
public record Precedence(TrafficClass trafficClass, int rank, double weight) {
    /** Goes before the background flows of every group priority. */
    public static final Precedence BACKGROUND = createBackground(0);

    private static final long MIN_SLACK_MILLIS = 15_000;
    private static final long MAX_SLACK_MILLIS = 60_000;

    /**
     * The share grows up to fourfold as the deadline approaches. A strict order by deadline would put every light group
     * behind a heavy one that is already late.
     *
     * @param slackMillis the time until the group's oldest unmirrored write is older than its objective
     */
    public static Precedence createProtected(long slackMillis) {
        double weight = (double) MAX_SLACK_MILLIS / Math.clamp(slackMillis, MIN_SLACK_MILLIS, MAX_SLACK_MILLIS);
        return new Precedence(TrafficClass.PROTECTED, 0, weight);
    }

    /** Within one {@code priority}, groups that never split go before resyncs. */
    public static Precedence createUnprotected(int priority, boolean isResync) {
        return new Precedence(TrafficClass.UNPROTECTED, 2 * priority + (isResync ? 1 : 0), 1);
    }

    /** For a flow that uses the link time that the other classes leave. */
    public static Precedence createBackground(int priority) {
        return new Precedence(TrafficClass.BACKGROUND, priority, 1);
    }
}
