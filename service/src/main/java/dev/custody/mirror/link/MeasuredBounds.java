package dev.custody.mirror.link;

import dev.custody.mirror.link.CompletionForecast.Transfer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the end of a set of transfers by rates that were measured on their own nodes. A {@link CompletionForecast} instead
 * expects of every transfer what the fastest has reached, which an overloaded node does not deliver.
 */
public final class MeasuredBounds {
    /** A transfer's present rate is its mean over this time, which spans the pauses between an overloaded node's commits. */
    public static final int RECENT_SECONDS = 5;

    /** A node with this share of all bytes is not waiting for its turn on the link. */
    private static final double MIN_RUNNING_SHARE = 0.25;

    /** A saturated node is shared about equally, so it does not limit a transfer below this fraction of another's rate. */
    private static final double MIN_SHARE_RATIO = 0.5;

    /** The sum of the transfers on one node, or on the link. */
    private record Load(long remainingBytes, RateHistory history, long maxTransferBytes, boolean isNodeLimited) {}

    private final List<Transfer> transfers;
    private final int recentSeconds;
    private final Load total;
    private final Map<String, Load> loadsByNode = new HashMap<>();

    MeasuredBounds(List<Transfer> transfers, int intervalSeconds) {
        this.transfers = transfers;
        this.recentSeconds = Math.min(RECENT_SECONDS, intervalSeconds);
        this.total = sumTransfers(transfers);
        Map<String, List<Transfer>> transfersByNode = new HashMap<>();
        transfers.forEach(transfer -> transfer.nodes()
                .forEach(node -> transfersByNode
                        .computeIfAbsent(node, _ -> new ArrayList<>())
                        .add(transfer)));
        transfersByNode.forEach((node, nodeTransfers) -> loadsByNode.put(node, sumTransfers(nodeTransfers)));
    }

    /** Returns the time at the highest rates that the link and any node have reached. */
    double computeMinSeconds() {
        Collection<Load> loads = loadsByNode.values();
        long maxNodeBytes = loads.stream().mapToLong(Load::remainingBytes).max().orElse(0);
        double maxNodeRate = loads.stream()
                .mapToDouble(load -> load.history().computePeakBytesPerSecond())
                .reduce(1, Math::max);
        return Math.max(
                total.remainingBytes() / Math.max(1, total.history().computePeakBytesPerSecond()),
                maxNodeBytes / maxNodeRate);
    }

    /**
     * Returns the longest time of a node or transfer that does not wait for the link, at its own present rate. That is
     * infinite if it delivers nothing.
     */
    double computeMaxSeconds() {
        double minRunningBytes = Math.max(1, MIN_RUNNING_SHARE * countRecentBytes(total.history()));
        double nodeSeconds = loadsByNode.values().stream()
                .filter(load -> load.isNodeLimited() || countRecentBytes(load.history()) >= minRunningBytes)
                .mapToDouble(load -> computeSeconds(load.remainingBytes(), load.history()))
                .reduce(0, Math::max);
        return transfers.stream()
                .filter(transfer -> transfer.isNodeLimited() && !sharesNodeEqually(transfer))
                .mapToDouble(transfer -> computeSeconds(transfer.getRemainingBytes(), transfer.history()))
                .reduce(nodeSeconds, Math::max);
    }

    /** Such a transfer can take over the node's rate when the others end. */
    private boolean sharesNodeEqually(Transfer transfer) {
        long byteCount = countRecentBytes(transfer.history());
        return transfer.nodes().stream()
                .map(loadsByNode::get)
                .anyMatch(load -> byteCount >= MIN_SHARE_RATIO * load.maxTransferBytes());
    }

    private double computeSeconds(long remainingBytes, RateHistory history) {
        return (double) remainingBytes * recentSeconds / countRecentBytes(history);
    }

    private long countRecentBytes(RateHistory history) {
        return history.countBytes(recentSeconds);
    }

    private Load sumTransfers(List<Transfer> summands) {
        return new Load(
                summands.stream().mapToLong(Transfer::getRemainingBytes).sum(),
                RateHistory.addHistories(
                        summands.stream().map(Transfer::history).toList()),
                summands.stream()
                        .mapToLong(transfer -> countRecentBytes(transfer.history()))
                        .reduce(0, Math::max),
                summands.stream().anyMatch(Transfer::isNodeLimited));
    }
}
