package dev.custody.lab.bench.delta;

import dev.custody.lab.bench.NodeUsage;
import java.util.Locale;

/**
 * The result of {@code bench delta}. The usage and {@code linkBytes}, which includes all framing, count from the heal.
 *
 * @param seconds from the resync command, or without a split from the heal, until every group is mirrored
 */
record DeltaReport(
        long changedBytes,
        long linkBytes,
        double seconds,
        double secondsSinceHeal,
        NodeUsage sender,
        NodeUsage receiver) {
    String formatText() {
        return String.format(
                Locale.ROOT,
                "verified: %.1f MB changed, %.1f MB on the link (%.1f%%), %.2f s (%.2f s since the heal), CPU %.1f s sending and %.1f s receiving",
                changedBytes / 1e6,
                linkBytes / 1e6,
                100.0 * linkBytes / changedBytes,
                seconds,
                secondsSinceHeal,
                sender.cpuSeconds(),
                receiver.cpuSeconds());
    }
}
