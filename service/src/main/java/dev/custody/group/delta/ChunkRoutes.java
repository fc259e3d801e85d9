package dev.custody.group.delta;

import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.RateEstimator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The standby's nodes at which one transfer's chunks enter, each with a share that follows its rate of receipts. A
 * <em>route index</em> identifies a node and one of its stripes. Those of the primary equal its stripe indexes.
 */
final class ChunkRoutes {
    /** How long a follower gets no chunks after it has lost one. Each retry may cost a probe interval and a rewind. */
    static final long SUSPENSION_MILLIS = 30_000;

    private static final long RATE_INTERVAL_MILLIS = 500;

    private static final class EntryNode {
        final StripeSet stripes;
        final int firstRouteIndex;
        final RateEstimator receipts = new RateEstimator(RATE_INTERVAL_MILLIS);
        long unreceivedBytes;
        long suspensionEndMillis = Long.MIN_VALUE;

        EntryNode(StripeSet stripes, int firstRouteIndex) {
            this.stripes = stripes;
            this.firstRouteIndex = firstRouteIndex;
        }

        /**
         * Dividing by the rate would equalize the latencies, and so keep any split of paths that have no queue. Its root
         * splits those evenly, and gives a path of a quarter of the rate twice the latency.
         */
        double computeLoad(long nowMillis) {
            return unreceivedBytes / Math.sqrt((double) stripes.getInitialWindowBytes() + receipts.getBytes(nowMillis));
        }
    }

    private final EventLoop loop;

    /** The primary is the first. No node is removed, so that route indexes stay valid. */
    private final List<EntryNode> knownNodes = new ArrayList<>();

    private List<EntryNode> activeNodes;

    ChunkRoutes(EventLoop loop, StripeSet primaryStripes) {
        this.loop = loop;
        activeNodes = List.of(getNode(primaryStripes));
    }

    static int getStripeIndex(int routeIndex) {
        return routeIndex % StripeSet.MAX_STRIPE_COUNT;
    }

    static boolean isRelayed(int routeIndex) {
        return routeIndex >= StripeSet.MAX_STRIPE_COUNT;
    }

    String getNodeName(int routeIndex) {
        return getNode(routeIndex).stripes.getNodeName();
    }

    StripeSet getStripes(int routeIndex) {
        return getNode(routeIndex).stripes;
    }

    long countBytesOnSlowPaths() {
        long byteCount = 0;
        for (EntryNode node : knownNodes) {
            byteCount += node.stripes.isSlow() ? node.unreceivedBytes : 0;
        }
        return byteCount;
    }

    /** Sets the followers that get further chunks, besides the primary. */
    void setFollowers(List<StripeSet> followerStripes) {
        activeNodes = new ArrayList<>(knownNodes.subList(0, 1));
        for (StripeSet stripes : followerStripes) {
            EntryNode node = getNode(stripes);
            if (node.suspensionEndMillis <= loop.getMonotonicMillis()) {
                activeNodes.add(node);
            }
        }
    }

    boolean hasFollowers() {
        return activeNodes.size() > 1;
    }

    /** Takes effect with the next {@link #setFollowers}, and never for the primary. */
    void suspendNode(int routeIndex) {
        getNode(routeIndex).suspensionEndMillis = loop.getMonotonicMillis() + SUSPENSION_MILLIS;
    }

    long getAvailableBytes() {
        long availableBytes = 0;
        for (EntryNode node : activeNodes) {
            availableBytes += Math.max(0, node.stripes.getAvailableBytes());
        }
        return availableBytes;
    }

    /** See {@link StripeSet#prepareChunk}. The size suits the node that would get a chunk now. */
    long prepareChunk(long inFlightBytes) {
        long shareBytes = inFlightBytes / activeNodes.size();
        activeNodes.forEach(node -> node.stripes.prepareChunk(shareBytes));
        return chooseNode().stripes.prepareChunk(shareBytes);
    }

    int chooseRoute() {
        EntryNode node = chooseNode();
        return node.firstRouteIndex + node.stripes.chooseStripe();
    }

    void addUnreceivedBytes(int routeIndex, long byteCount) {
        EntryNode node = getNode(routeIndex);
        node.unreceivedBytes += byteCount;
        node.stripes.addUnreceivedBytes(getStripeIndex(routeIndex), byteCount);
    }

    void recordReceipt(int routeIndex, long byteCount) {
        EntryNode node = getNode(routeIndex);
        node.receipts.addBytes(loop.getMonotonicMillis(), byteCount);
        node.stripes.recordReceipt(getStripeIndex(routeIndex), byteCount);
    }

    /** Idle nodes have equal loads, and take turns. */
    private EntryNode chooseNode() {
        return activeNodes.stream()
                .min(Comparator.comparing((EntryNode node) -> node.stripes.getAvailableBytes() <= 0)
                        .thenComparingDouble(node -> node.computeLoad(loop.getMonotonicMillis()))
                        .thenComparingLong(node -> node.receipts.getBytes(loop.getMonotonicMillis())))
                .orElseThrow();
    }

    private EntryNode getNode(int routeIndex) {
        return knownNodes.get(routeIndex / StripeSet.MAX_STRIPE_COUNT);
    }

    private EntryNode getNode(StripeSet stripes) {
        for (EntryNode node : knownNodes) {
            if (node.stripes.equals(stripes)) {
                return node;
            }
        }
        knownNodes.add(new EntryNode(stripes, knownNodes.size() * StripeSet.MAX_STRIPE_COUNT));
        return knownNodes.getLast();
    }
}
