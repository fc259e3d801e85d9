package dev.custody.api.model;

import dev.custody.model.ClientEntries;
import dev.custody.model.CustodyState;
import dev.custody.model.PeerBranchStatus;
import dev.custody.model.Protection;
import dev.custody.model.RecoveryPointStatus;
import dev.custody.model.RequestRates;
import dev.custody.model.ServerCondition;
import dev.custody.model.Stall;
import dev.custody.model.SuspensionReason;
import dev.custody.model.WriteRestriction;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A group as one region sees it.
 *
 * @param status null if the group is unavailable: its primary did not answer in time
 */
public record GroupView(
        String name,
        @Nullable String primary,
        List<String> replicas,
        List<String> inSyncReplicas,
        long term,
        @Nullable Status status) {
    /**
     * The group's committed state.
     *
     * @param protection {@code unknown} on a standby; the active region's value is the authoritative one
     * @param lagSeconds like {@code ageSeconds}, null on a standby
     * @param remainingBytes the data of the current delta that the standby has not confirmed
     * @param divergedDataBytes {@code divergedBytes} without the zeroed and trimmed ranges
     * @param peer the last record seen from the peer region
     * @param priority null, and {@code labels} empty, until the group's definition has reached this region
     * @param lastWriteTimeMillis null if there has been no write since the creation, or since the region was last standby
     * @param clientEntries like {@code rates}, null from a release before 0.4.0
     * @param peerBranch null unless the group is split
     * @param deleted whether this side holds a deletion, and so has no disks; null from an earlier release
     * @param recoveryPoints null without a schedule and scheduled points
     */
    public record Status(
            CustodyState state,
            long epoch,
            boolean splitBrainRisk,
            Protection protection,
            @Nullable Stall stall,
            @Nullable Double lagSeconds,
            @Nullable Double ageSeconds,
            WriteRestriction writeRestriction,
            @Nullable SuspensionReason rpoSuspension,
            long divergedBytes,
            long divergedDataBytes,
            long remainingBytes,
            @Nullable UUID forkSnapshot,
            @Nullable Peer peer,
            @Nullable Integer priority,
            Map<String, String> labels,
            List<String> runningServers,
            List<ServerCondition> serversNotRunning,
            @Nullable ClientEntries clientEntries,
            @Nullable Long forkTimeMillis,
            @Nullable Long lastWriteTimeMillis,
            @Nullable PeerBranchStatus peerBranch,
            long storedBytes,
            @Nullable Boolean deleted,
            @Nullable RecoveryPointStatus recoveryPoints,
            @Nullable RequestRates rates) {}

    /** {@code takeoverLossSeconds} is the span of writes that a takeover may lose, if that alone prevents an automatic one. */
    public record Peer(
            boolean reachable,
            CustodyState state,
            long epoch,
            Protection protection,
            @Nullable Double takeoverLossSeconds) {
        public Peer(boolean reachable, CustodyState state, long epoch, Protection protection) {
            this(reachable, state, epoch, protection, null);
        }
    }
}
