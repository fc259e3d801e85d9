package dev.custody.cli.client;

import dev.custody.api.model.GroupView;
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
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A group across both regions, as {@code group list} prints it. Only the sending side knows which writes the standby
 * lacks, so the protection, lag and age are its own.
 *
 * @param lagSeconds like {@code ageSeconds}, null if no sending side answered
 * @param remainingBytes the data of the current delta that the standby has not confirmed
 * @param regions null for a region that did not answer for this group, or does not hold it yet
 */
public record MergedGroup(
        String name,
        Protection protection,
        @Nullable Double lagSeconds,
        @Nullable Double ageSeconds,
        WriteRestriction writeRestriction,
        @Nullable SuspensionReason rpoSuspension,
        long remainingBytes,
        Map<String, @Nullable Side> regions) {
    /** The group in one region. */
    public record Side(
            CustodyState state,
            long epoch,
            boolean splitBrainRisk,
            @Nullable Stall stall,
            long divergedBytes,
            long divergedDataBytes,
            @Nullable UUID forkSnapshot,
            @Nullable String primary,
            List<String> replicas,
            List<String> inSyncReplicas,
            List<String> runningServers,
            List<ServerCondition> serversNotRunning,
            ClientEntries clientEntries,
            @Nullable Long forkTimeMillis,
            @Nullable Long lastWriteTimeMillis,
            @Nullable Double peerBranchAgeSeconds,
            @Nullable PeerBranchStatus peerBranch,
            long storedBytes,
            boolean deleted,
            @Nullable RecoveryPointStatus recoveryPoints,
            RequestRates rates,
            @Nullable Double takeoverLossSeconds) {
        /** Returns the data that this side would have yet to send if it survived. */
        public long countUnsentBytes() {
            return peerBranch == null ? divergedDataBytes : peerBranch.remainingBytes();
        }
    }

    /** {@code viewsByRegion} has an entry for every region that was asked. */
    public static MergedGroup mergeViews(String name, Map<String, @Nullable GroupView> viewsByRegion) {
        Map<String, @Nullable Side> sides = new LinkedHashMap<>();
        viewsByRegion.forEach((regionName, view) -> sides.put(regionName, describeSide(view)));
        List<GroupView.Status> statuses = viewsByRegion.values().stream()
                .filter(Objects::nonNull)
                .map(GroupView::status)
                .filter(Objects::nonNull)
                .toList();
        List<GroupView.Status> senders = statuses.stream()
                .filter(status -> status.state() != CustodyState.STANDBY)
                .sorted(Comparator.comparingLong(GroupView.Status::epoch))
                .toList();
        if (senders.isEmpty()) {
            boolean peerUnreachable =
                    statuses.stream().map(GroupView.Status::peer).anyMatch(peer -> peer != null && !peer.reachable());
            return new MergedGroup(
                    name,
                    peerUnreachable ? Protection.PEER_UNREACHABLE : Protection.UNKNOWN,
                    null,
                    null,
                    WriteRestriction.NONE,
                    null,
                    0,
                    sides);
        }
        if (senders.size() > 1 && senders.stream().anyMatch(GroupView.Status::splitBrainRisk)) {
            return new MergedGroup(
                    name,
                    Protection.SPLIT,
                    findLargestPositive(senders, GroupView.Status::lagSeconds),
                    findLargestPositive(senders, GroupView.Status::ageSeconds),
                    Collections.max(senders.stream()
                            .map(GroupView.Status::writeRestriction)
                            .toList()),
                    senders.reversed().stream()
                            .map(GroupView.Status::rpoSuspension)
                            .filter(Objects::nonNull)
                            .findFirst()
                            .orElse(null),
                    0,
                    sides);
        }
        // Two senders without a flag are a handover from a release, in which the higher epoch holds custody.
        GroupView.Status sender = senders.getLast();
        return new MergedGroup(
                name,
                sender.protection(),
                sender.lagSeconds(),
                sender.ageSeconds(),
                sender.writeRestriction(),
                sender.rpoSuspension(),
                sender.remainingBytes(),
                sides);
    }

    /** Stands for a group that was deleted while a command waited for it. */
    static MergedGroup createDeleted(String name) {
        return mergeViews(name, Map.of());
    }

    static MergedGroup createUnknown(String name, List<String> regionNames) {
        Map<String, @Nullable GroupView> views = new LinkedHashMap<>();
        regionNames.forEach(regionName -> views.put(regionName, null));
        return mergeViews(name, views);
    }

    /** Sums the regions that answered, because both sides of a split serve clients. The latency is the higher one. */
    public RequestRates sumRates() {
        List<RequestRates> rates = regions.values().stream()
                .filter(Objects::nonNull)
                .map(Side::rates)
                .toList();
        return new RequestRates(
                rates.stream().mapToDouble(RequestRates::requestsPerSecond).sum(),
                rates.stream().mapToLong(RequestRates::bytesPerSecond).sum(),
                rates.stream().mapToDouble(RequestRates::latencySeconds).max().orElse(0));
    }

    /** Returns the size of one replica, in the region in which that is larger. */
    public long findMaxStoredBytes() {
        return regions.values().stream()
                .filter(Objects::nonNull)
                .mapToLong(Side::storedBytes)
                .max()
                .orElse(0);
    }

    public boolean hasBeenDeleted() {
        return regions.isEmpty();
    }

    /** A split group has no standby, so it must not report 0, which means that the standby holds every write. */
    private static @Nullable Double findLargestPositive(
            List<GroupView.Status> statuses, Function<GroupView.Status, @Nullable Double> getSeconds) {
        // A flagged side reports null in place of 0, but with changes of its own its figure is unknown.
        if (statuses.stream().anyMatch(status -> getSeconds.apply(status) == null && status.divergedBytes() > 0)) {
            return null;
        }
        return statuses.stream()
                .map(getSeconds)
                .filter(seconds -> seconds != null && seconds > 0)
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    private static @Nullable Side describeSide(@Nullable GroupView view) {
        if (view == null || view.status() == null) {
            return null;
        }
        GroupView.Status status = view.status();
        return new Side(
                status.state(),
                status.epoch(),
                status.splitBrainRisk(),
                status.stall(),
                status.divergedBytes(),
                status.divergedDataBytes(),
                status.forkSnapshot(),
                view.primary(),
                view.replicas(),
                view.inSyncReplicas(),
                status.runningServers(),
                status.serversNotRunning(),
                Objects.requireNonNullElse(status.clientEntries(), ClientEntries.NONE),
                status.forkTimeMillis(),
                status.lastWriteTimeMillis(),
                status.peerBranch() == null ? null : status.peerBranch().ageSeconds(),
                status.peerBranch(),
                status.storedBytes(),
                Boolean.TRUE.equals(status.deleted()),
                status.recoveryPoints(),
                Objects.requireNonNullElse(status.rates(), RequestRates.NONE),
                status.peer() == null ? null : status.peer().takeoverLossSeconds());
    }
}
