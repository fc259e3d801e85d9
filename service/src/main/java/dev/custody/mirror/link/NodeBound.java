package dev.custody.mirror.link;

import dev.custody.mirror.link.CompletionForecast.Transfer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Estimates the time that the nodes need for a set of transfers. A node-limited transfer uses at least one saturated
 * node, which cannot finish its backlog faster than at its present rate. That node is unknown, so the candidate with the
 * shortest time counts, unless the one with the highest rate also has the largest backlog of all nodes.
 */
final class NodeBound {
    private static final int RECENT_SECONDS = 3;

    /** A saturated node is shared about equally, so it does not limit a transfer below this fraction of another's rate. */
    private static final double MIN_SHARE_RATIO = 0.5;

    /** A transfer with one second below this fraction of its recent rate has just started, or has paused. */
    private static final double MIN_STEADY_RATIO = 0.5;

    private static final class NodeLoad {
        private long remainingBytes;
        private double bytesPerSecond;
        private double maxTransferBytesPerSecond;

        double computeSeconds() {
            return remainingBytes / bytesPerSecond;
        }
    }

    private final List<Transfer> transfers;
    private final long maxRemainingBytes;
    private final Map<String, NodeLoad> loadsByNode = new HashMap<>();

    NodeBound(List<Transfer> transfers) {
        this.transfers = transfers;
        for (Transfer transfer : transfers) {
            double rate = computeRecentRate(transfer);
            streamLoads(transfer).forEach(load -> {
                load.remainingBytes += transfer.getRemainingBytes();
                load.bytesPerSecond += rate;
                load.maxTransferBytesPerSecond = Math.max(load.maxTransferBytesPerSecond, rate);
            });
        }
        this.maxRemainingBytes = loadsByNode.values().stream()
                .mapToLong(load -> load.remainingBytes)
                .max()
                .orElse(0);
    }

    /** Returns what {@code transfer} may reach once the others on its nodes have ended, or 0 if that is unknown. */
    double estimateExclusiveRate(Transfer transfer) {
        return findFastestCandidate(transfer)
                .map(load -> load.bytesPerSecond)
                .orElseGet(() -> streamLoads(transfer)
                        .mapToDouble(load -> load.bytesPerSecond)
                        .min()
                        .orElse(0));
    }

    /** A transfer below {@code minBytesPerSecond} counts as waiting for the link, and not as node-limited. */
    double computeSeconds(double minBytesPerSecond) {
        return transfers.stream()
                .filter(transfer -> transfer.getRemainingBytes() > 0 && hasSteadyRate(transfer, minBytesPerSecond))
                .mapToDouble(this::computeTransferSeconds)
                .max()
                .orElse(0);
    }

    private double computeTransferSeconds(Transfer transfer) {
        return findFastestCandidate(transfer)
                .filter(load -> load.remainingBytes == maxRemainingBytes)
                .map(NodeLoad::computeSeconds)
                .orElseGet(() -> streamCandidates(transfer)
                        .mapToDouble(NodeLoad::computeSeconds)
                        .min()
                        .orElse(0));
    }

    private Optional<NodeLoad> findFastestCandidate(Transfer transfer) {
        return streamCandidates(transfer).max(Comparator.comparingDouble(load -> load.bytesPerSecond));
    }

    /** Returns the nodes that may be limiting {@code transfer}. */
    private Stream<NodeLoad> streamCandidates(Transfer transfer) {
        double rate = computeRecentRate(transfer);
        return streamLoads(transfer).filter(load -> rate >= MIN_SHARE_RATIO * load.maxTransferBytesPerSecond);
    }

    private Stream<NodeLoad> streamLoads(Transfer transfer) {
        return transfer.nodes().stream().map(node -> loadsByNode.computeIfAbsent(node, _ -> new NodeLoad()));
    }

    private static boolean hasSteadyRate(Transfer transfer, double minBytesPerSecond) {
        double minRate = Math.max(minBytesPerSecond, MIN_STEADY_RATIO * computeRecentRate(transfer));
        return transfer.history().streamRates(RECENT_SECONDS).allMatch(rate -> rate > minRate);
    }

    private static double computeRecentRate(Transfer transfer) {
        return Math.max((double) transfer.history().countBytes(RECENT_SECONDS) / RECENT_SECONDS, (double)
                transfer.history().computeTypicalBytesPerSecond(RECENT_SECONDS));
    }
}
