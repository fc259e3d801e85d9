package dev.custody.lab.bench.storm;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.custody.lab.bench.storm.workload.Side;
import dev.custody.lab.bench.storm.workload.StormParameters;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Tests the claims that only a comparison of times can test: that every standby was within the RPO, and that every
 * losing side was fenced, not before the command.
 *
 * @param maxLostAgeSeconds the age, when the last group was protected, of the oldest write that a standby lacked
 * @param cutDelaySeconds from then until the link was known to be cut; standbys could still catch up in that time
 */
record RecoveryAudit(
        double maxLostAgeSeconds,
        double cutDelaySeconds,
        @JsonIgnore List<String> violations) {
    static RecoveryAudit auditStorm(StormParameters parameters, StormRecord record) {
        List<String> violations = new ArrayList<>();
        long maxAgeNanos = 0;
        for (int groupIndex = 0; groupIndex < parameters.countWrittenGroups(); groupIndex++) {
            String groupName = parameters.formatGroupName(groupIndex);
            long ageNanos = computeLostAgeNanos(record, groupIndex);
            maxAgeNanos = Math.max(maxAgeNanos, ageNanos);
            if (ageNanos > StormParameters.RPO.toNanos()) {
                violations.add("standby %s: lacks a write of ageSeconds=%s, which exceeds the RPO"
                        .formatted(groupName, StormClock.toSeconds(ageNanos)));
            }
            if (parameters.isSplit(groupIndex) && parameters.loserWriteIntervalMillis() > 0) {
                Long fencedNanos =
                        record.servers().getLog(Side.LOSER, groupIndex).fencedNanos();
                if (fencedNanos == null || fencedNanos < record.resync().commandNanos()) {
                    violations.add("loser %s: %s"
                            .formatted(
                                    groupName,
                                    fencedNanos == null
                                            ? "was never fenced"
                                            : "refused a write before the resync command"));
                }
            }
        }
        return new RecoveryAudit(
                StormClock.toSeconds(maxAgeNanos),
                StormClock.toSeconds(
                        record.servers().stopNanos() - record.resync().endNanos()),
                violations);
    }

    private static long computeLostAgeNanos(StormRecord record, int groupIndex) {
        WriteLog log = record.servers().getLog(Side.SURVIVOR, groupIndex);
        int heldCount = Objects.requireNonNull(
                record.verification().standbyWriteCounts().get(groupIndex),
                () -> "groupIndex=" + groupIndex + " was not verified");
        return heldCount == log.countWrites() ? 0 : record.resync().endNanos() - log.replyNanos()[heldCount];
    }
}
