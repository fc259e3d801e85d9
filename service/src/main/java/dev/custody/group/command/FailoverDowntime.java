package dev.custody.group.command;

import static java.util.Objects.requireNonNullElse;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.mirror.PeerReport;
import dev.custody.model.CommandResult;
import dev.custody.model.RecoveryTimeline;
import org.jspecify.annotations.Nullable;

/**
 * Measures a failover's downtime without comparing the regions' clocks. The logged figure ends when the source has heard of the
 * takeover, so it includes any outage of the source or the link after the takeover.
 */
record FailoverDowntime(PrimaryContext context, String requestId) {
    /** A logged figure up to this one includes no outage, and needs no query. */
    private static final long MAX_UNCHECKED_MILLIS = 1_000;

    static boolean mayIncludeOutage(CommandResult result) {
        return result.downtimeMillis() != null && result.downtimeMillis() > MAX_UNCHECKED_MILLIS;
    }

    /** {@code report} has just arrived, or is null. The downtime is null if that does not show when it ended. */
    CommandResult correctResult(CommandResult result, @Nullable PeerReport report, boolean hasManagedServers) {
        Long loggedMillis = result.downtimeMillis();
        RecoveryTimeline target = report == null ? null : report.timeline();
        if (loggedMillis == null
                || report == null
                || target == null
                || target.activeMillis() == null
                || !target.requestId().equals(requestId)) {
            return result.withDowntime(null);
        }
        long activeMillis = target.activeMillis();
        // The report can precede the entry that records the readiness.
        long endMillis = hasManagedServers
                ? requireNonNullElse(
                        target.startup().readyMillis(), requireNonNullElse(report.timeMillis(), activeMillis))
                : activeMillis;
        long startupMillis = Math.max(0, endMillis - activeMillis);
        RecoveryTimeline source = context.getCommitted().getTimelines().findLatest(requestId);
        if (source == null || source.stopMillis() == null || report.timeMillis() == null) {
            return result.withDowntime(loggedMillis + startupMillis);
        }
        long measuredMillis =
                (context.getLoop().getWallClockMillis() - source.stopMillis()) - (report.timeMillis() - activeMillis);
        // Both figures are upper bounds, unless a wall clock has stepped.
        return result.withDowntime(
                (measuredMillis > 0 ? Math.min(loggedMillis, measuredMillis) : loggedMillis) + startupMillis);
    }
}
