package dev.custody.group.peer;

import dev.custody.group.delta.TransferScheduler;
import dev.custody.mirror.link.FlowScheduler;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import org.jspecify.annotations.Nullable;

/**
 * Tells a queue on the link from a slow node while a shard's receipts are late. Only the former also delays the first reply
 * to pings that go to several nodes.
 */
final class LinkQueueProbe {
    private static final long MIN_RECEIPT_DELAY_MILLIS = 500;
    private static final long PING_INTERVAL_MILLIS = 250;
    private static final int PINGED_NODE_COUNT = 3;

    private final EventLoop loop;
    private final Network link;
    private final TransferScheduler transfers;
    private long nextPingMillis = Long.MIN_VALUE;
    /** When the latest ping that has had a reply was sent. */
    private long answeredPingMillis = Long.MIN_VALUE;

    private @Nullable Long firstUnansweredPingMillis;
    private long latencyMillis;

    LinkQueueProbe(EventLoop loop, Network link, TransferScheduler transfers) {
        this.loop = loop;
        this.link = link;
        this.transfers = transfers;
    }

    void advance() {
        long nowMillis = loop.getMonotonicMillis();
        if (link.listNodes().stream().noneMatch(link::isReachable)) {
            firstUnansweredPingMillis = null;
            latencyMillis = 0;
            transfers.setControlDelayMillis(FlowScheduler.UNREACHABLE_MILLIS);
            return;
        }
        if (!transfers.hasTransfers() || transfers.getLinkStatus().delayMillis() < MIN_RECEIPT_DELAY_MILLIS) {
            firstUnansweredPingMillis = null;
            latencyMillis = 0;
        } else if (nowMillis >= nextPingMillis) {
            nextPingMillis = nowMillis + PING_INTERVAL_MILLIS;
            if (firstUnansweredPingMillis == null) {
                firstUnansweredPingMillis = nowMillis;
            }
            link.listNodes().stream()
                    .filter(link::isReachable)
                    .limit(PINGED_NODE_COUNT)
                    .forEach(peerNode -> link.send(peerNode, new PathMessage.Ping(nowMillis)));
        }
        transfers.setControlDelayMillis(
                firstUnansweredPingMillis == null
                        ? latencyMillis
                        : Math.max(latencyMillis, nowMillis - firstUnansweredPingMillis));
    }

    void recordReply(long sentMillis) {
        if (sentMillis > answeredPingMillis) {
            answeredPingMillis = sentMillis;
            latencyMillis = loop.getMonotonicMillis() - sentMillis;
            firstUnansweredPingMillis = null;
        }
    }
}
