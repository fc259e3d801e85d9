package dev.custody.mirror;

import dev.custody.custody.PeerRecord;
import dev.custody.mirror.link.DeltaBacklog;
import dev.custody.model.AbortedFailover;
import dev.custody.model.Protection;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.RegionHosts;
import dev.custody.model.ServerCondition;
import dev.custody.model.Wire;
import dev.custody.storage.StateBudget;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A primary's committed view of a group, as sent to the peer region. Only {@code record} is logged there.
 *
 * @param stagedTargetId the snapshot whose delta is staged below {@code stagedAddress}, on the disks or in a branch
 * @param stagedBytes the data staged so far, during a resync, in a branch or by a standby without space; otherwise 0
 * @param resyncPriority the priority that an operator gave the resync that is under way
 * @param hasSpace whether a standby has room for more of a delta
 * @param ageMillis the age of the sender's oldest write that its oldest snapshot lacks; 0 without one, or {@link #UNKNOWN_AGE_MILLIS}
 * @param unmirroredBytes an upper bound on the data that the sender would have to mirror, beyond its branch
 * @param storedBytes the same for a full copy
 * @param hosts null unless the sender is a standby that answers under a confirmed term
 * @param replicaNodes the nodes that store a delta in the sender's region, its primary first
 * @param backlog null unless the sender is transferring a delta to its standby
 * @param unguardedWriters the clients that could write stale data if the sender, a standby, became active; from any other sender, its clients of {@code GROUP/DISK}
 * @param stalledNodes the receiver's replicas to which the sender's bulk messages are lost
 * @param maxFreeingDeltaBytes the further data that a standby without space stages for a delta that frees more than that
 * @param stateUsage that of the fullest shard among the sender's replicas; null while all have ample room
 * @param isTakeoverPending whether the sender, a standby, has had no answer for half of its automatic takeover's period
 * @param lacksPoint whether the sender, a standby, does not store the newest recovery point from which its snapshot descends
 * @param clientHosts the IP addresses of the clients in {@code unguardedWriters}
 * @param staleClientHosts those of the clients under which the sender, unless it is a standby, has replaced the content, or which it has fenced
 * @param recentClientHosts those that have only just appeared, and which a split does not fence yet
 * @param diskWriters the sender's writers without an epoch, which a takeover inherits
 * @param abortedFailover the latest one; null unless the sender answers under a confirmed term
 * @param timeMillis the sender's wall clock, which gives the age of the times in {@code timeline}; null without that, and from 0.4.0
 * @param custodyAgeMillis a lower bound on the time since the sender got its custody, if it answers under a confirmed term
 * @param lacksAutoTakeover whether the sender's present spec, which may not be mirrored yet, has no {@code auto_takeover}; false from 0.4.0
 * @param dampingEpoch the epoch of the last automatic takeover, in either region, that the sender has counted; 0 without one, and from 0.4.0
 * @param dampingRemainingMillis for how much longer each automatic takeover doubles the period, the oldest first
 */
public record PeerReport(
        @Wire(1) PeerRecord record,
        @Wire(2) Protection protection,
        @Wire(3) @Nullable UUID stagedTargetId,
        @Wire(4) long stagedAddress,
        @Wire(5) long stagedBytes,
        @Wire(6) @Nullable Integer resyncPriority,
        @Wire(7) boolean hasSpace,
        @Wire(8) long ageMillis,
        @Wire(9) long unmirroredBytes,
        @Wire(10) long storedBytes,
        @Wire(11) List<ServerCondition> serversNotRunning,
        @Wire(55) @Nullable RegionHosts hosts,

        @Wire(13) BranchReport branch,
        @Wire(20) List<String> replicaNodes,
        @Wire(21) @Nullable DeltaBacklog backlog,
        @Wire(22) List<String> stalledNodes,
        @Wire(30) List<String> unguardedWriters,
        @Wire(31) long maxFreeingDeltaBytes,
        @Wire(32) StateBudget.@Nullable Usage stateUsage,
        @Wire(40) boolean isTakeoverPending,
        @Wire(500) @Nullable RecoveryTimeline timeline,
        @Wire(70) boolean lacksPoint,
        @Wire(71) List<String> clientHosts,
        @Wire(72) List<String> staleClientHosts,
        @Wire(73) List<String> recentClientHosts,
        @Wire(74) List<PeerWriter> diskWriters,
        @Wire(501) @Nullable AbortedFailover abortedFailover,
        @Wire(502) @Nullable Long timeMillis,
        @Wire(503) @Nullable Long custodyAgeMillis,
        @Wire(41) boolean lacksAutoTakeover,
        @Wire(42) long dampingEpoch,
        @Wire(43) List<Long> dampingRemainingMillis) {
    /** Above every RPO. */
    public static final long UNKNOWN_AGE_MILLIS = Long.MAX_VALUE;

    /** Replaces the estimates by a count. That of a full copy also bounds a delta. */
    public PeerReport withCountedBytes(boolean isFullCopy, long dataBytes) {
        return new PeerReport(
                record,
                protection,
                stagedTargetId,
                stagedAddress,
                stagedBytes,
                resyncPriority,
                hasSpace,
                ageMillis,
                Math.min(unmirroredBytes, dataBytes),
                isFullCopy ? dataBytes : storedBytes,
                serversNotRunning,
                hosts,
                branch,
                replicaNodes,
                backlog,
                stalledNodes,
                unguardedWriters,
                maxFreeingDeltaBytes,
                stateUsage,
                isTakeoverPending,
                timeline,
                lacksPoint,
                clientHosts,
                staleClientHosts,
                recentClientHosts,
                diskWriters,
                abortedFailover,
                timeMillis,
                custodyAgeMillis,
                lacksAutoTakeover,
                dampingEpoch,
                dampingRemainingMillis);
    }
}
