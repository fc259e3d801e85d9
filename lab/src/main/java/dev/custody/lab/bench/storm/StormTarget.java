package dev.custody.lab.bench.storm;

import dev.custody.lab.bench.storm.workload.DataKind;
import dev.custody.lab.bench.storm.workload.StormParameters;
import dev.custody.lab.bench.storm.workload.StormParameters.Survivor;
import java.util.ArrayList;
import java.util.List;

/** One of the product's performance targets: {@code measured} must not exceed {@code limit}. */
record StormTarget(String name, double measured, double limit, boolean met) {
    private static final double SLACK_SECONDS = 2;

    /** Lists the targets that apply to the run. Those on time assume incompressible data and no failed node. */
    static List<StormTarget> listTargets(StormParameters parameters, StormScore score) {
        List<StormTarget> targets = new ArrayList<>();
        if (score.fencing() != null) {
            // 2 s for up to 600 groups, and 8 s for 3,600.
            double limitSeconds = 2 + Math.max(0, parameters.splitCount() - 600) / 500.0;
            targets.add(compareValues("last_fence_seconds", score.fencing().lastRefusedSeconds(), limitSeconds));
        }
        if (parameters.data() == DataKind.RANDOM
                && (score.machine() == null || score.machine().nodeKill() == null)) {
            addTimeTargets(score, targets);
        }
        if (score.estimateErrorRatio() != null) {
            targets.add(compareValues(
                    "estimate_max_error_ratio", score.estimateErrorRatio().max(), 0.2));
        }
        if (score.estimateRanges() != null) {
            targets.add(compareValues(
                    "estimate_max_miss_ratio", score.estimateRanges().maxMissRatio(), 1.2));
        }
        // Writes during the resync cross the link too, in an amount that cannot be observed from outside.
        // With survivors in both regions, each direction also carries losers' data.
        if (score.machine() != null
                && score.machine().nodeKill() == null
                && score.writeLatencySeconds() == null
                && (parameters.data() == DataKind.RANDOM || parameters.data() == DataKind.DATABASE)
                && parameters.survivor() != Survivor.BOTH) {
            long sentBytes = parameters.survivor() == Survivor.NORTH
                    ? score.machine().northToSouthBytes()
                    : score.machine().southToNorthBytes();
            targets.add(compareValues(
                    "link_bytes_to_payload_ratio",
                    sentBytes / (double) score.linkLimit().payloadBytes(),
                    parameters.data() == DataKind.RANDOM ? 1.03 : 1.03 / 2));
        }
        return targets;
    }

    private static void addTimeTargets(StormScore score, List<StormTarget> targets) {
        LinkLimit limit = score.sharedLinkLimit();
        targets.add(compareValues(
                "last_protection_seconds",
                score.protectionSeconds().max(),
                1.05 * limit.lastSeconds() + SLACK_SECONDS));
        targets.add(compareValues(
                "mean_protection_seconds",
                score.protectionSeconds().mean(),
                1.15 * limit.meanSeconds() + SLACK_SECONDS));
        StormScore.Unsplit unsplit = score.unsplit();
        if (unsplit != null) {
            targets.add(compareValues(
                    "unsplit_last_protection_seconds",
                    unsplit.protectionSeconds().max(),
                    1.1 * unsplit.linkLimit().lastSeconds() + SLACK_SECONDS));
            targets.add(compareValues("unsplit_relapsed_group_count", (double) unsplit.relapsedGroupCount(), 0));
        }
        if (score.writeLatencySeconds() != null && score.referenceWriteLatencySeconds() != null) {
            targets.add(compareValues(
                    "write_latency_p99_ratio",
                    score.writeLatencySeconds().p99()
                            / score.referenceWriteLatencySeconds().p99(),
                    2));
        }
    }

    private static StormTarget compareValues(String name, double measured, double limit) {
        return new StormTarget(name, measured, limit, measured <= limit);
    }
}
