package dev.custody.replication;

import static java.util.Objects.requireNonNullElse;

import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.AppendEntries;
import dev.custody.replication.ReplicationMessage.Credit;
import dev.custody.replication.ReplicationMessage.ReplicaMessage;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.replication.UncreditedEntries.Route;
import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.FairQueue;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.IntakeCredit;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ShardStore;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Sends each group's entries in a flow of its own, and bounds the entry bytes that a destination has not synced. The
 * control messages of all groups share one batch per loop turn and destination.
 */
final class Outbox {
    static final int WINDOW_BYTES = 16 << 20;

    private static final int MAX_BATCH_MESSAGE_COUNT = 2000;
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    /** Above the size of an entry that combines small writes. */
    private static final int MIN_OFFLOADED_BYTES = 384 << 10;

    /** Each of these reads may exceed the window by its size. */
    private static final int MAX_BACKGROUND_READ_COUNT = 4;

    private static final Duration MAX_PIGGYBACK_DELAY = Duration.ofMillis(10);
    static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(5);

    private final EventLoop loop;
    private final Network network;
    private final ShardStore store;
    private final FailureDetector detector;
    private final Map<NodeId, Channel> channels = new LinkedHashMap<>();

    Outbox(EventLoop loop, Network network, ShardStore store, FailureDetector detector) {
        this.loop = loop;
        this.network = network;
        this.store = store;
        this.detector = detector;
    }

    static int countBytes(LogEntry entry) {
        return ENTRY_OVERHEAD_BYTES
                + entry.command().length
                + (entry.blocks() == null ? 0 : entry.blocks().getByteCount());
    }

    void send(NodeId destination, ReplicaMessage message) {
        Channel channel = getChannel(destination);
        if (message.getFlow().isControl()) {
            channel.addMessage(message);
        } else {
            channel.sendBatch(new Route(message.getFlow(), 0), 0, List.of(), List.of(message));
        }
    }

    /** Sends {@code append} in {@code flow}, or behind the group's entries that are still on their way in another. */
    void sendAppend(NodeId destination, Flow flow, AppendEntries append) {
        Channel channel = getChannel(destination);
        channel.commitNotifications.remove(append.groupId());
        channel.sendAppend(append.entries().isEmpty() ? Flow.CONTROL : flow, append);
    }

    /** Sends an {@code append} without entries within {@link #MAX_PIGGYBACK_DELAY}, unless the group's next one replaces it. */
    void piggybackCommitIndex(NodeId destination, AppendEntries append) {
        Channel channel = getChannel(destination);
        channel.commitNotifications.put(append.groupId(), append);
        channel.scheduleDelayedFlush();
    }

    /** Runs {@code sender} once the window has room, possibly inside this call, unless the destination fails first. */
    void runWhenWritable(NodeId destination, Flow flow, Runnable sender) {
        Channel channel = getChannel(destination);
        channel.senders.addItem(flow, new Sender(flow, sender));
        channel.runSenders();
    }

    /** A sender holds a permit from before it waits for the window until it has sent what it read in the background. */
    PermitQueue getReadPermits(NodeId destination) {
        return getChannel(destination).readPermits;
    }

    /** Handles the flow control of a batch whose messages have been processed. */
    void recordBatch(NodeId sender, ReplicationBatch batch) {
        detector.recordTraffic(sender.name());
        Channel channel = getChannel(sender);
        long uncreditedBytes = channel.uncreditedEntries.getByteCount();
        batch.credits().forEach(channel.uncreditedEntries::recordCredit);
        if (channel.uncreditedEntries.getByteCount() < uncreditedBytes
                || batch.sentByteCount() > channel.requestedByteCount) {
            detector.recordProgress(sender.name());
        }
        // Another flow's batch may have waited for long, so its report can be older than the last one.
        if (batch.flow().isControl()) {
            recordAvailableBytes(sender, batch.availableBytes(), batch.extendedBytes());
            channel.runSenders();
        }
        if (batch.sentByteCount() > 0 && batch.flow().groupId() != null) {
            channel.requestCredit(batch.flow().groupId(), batch.sentByteCount());
        }
    }

    /** Returns whether this node's {@code availableBytes} have halved or doubled since its last heartbeat reply to {@code destination}. */
    boolean recordReportedSpace(NodeId destination, long availableBytes) {
        Channel channel = getChannel(destination);
        long previousBytes = channel.reportedLocalBytes;
        channel.reportedLocalBytes = availableBytes;
        return Math.max(previousBytes, availableBytes) / 2 > Math.min(previousBytes, availableBytes);
    }

    void recordAvailableBytes(NodeId sender, long availableBytes, long extendedBytes) {
        Channel channel = getChannel(sender);
        channel.availableBytes = availableBytes;
        channel.extendedBytes = extendedBytes;
    }

    /** Returns the space that {@code destination} last reported, less the entries and payloads on their way to it. */
    long getAvailableBytes(NodeId destination) {
        Channel channel = getChannel(destination);
        return channel.deductBytesInFlight(channel.availableBytes);
    }

    /** Like {@link #getAvailableBytes}, for {@link ShardStore#getExtendedBytes}. */
    long getExtendedBytes(NodeId destination) {
        Channel channel = getChannel(destination);
        return channel.deductBytesInFlight(channel.extendedBytes);
    }

    /** Counts a payload, which is outside the window, against the space. {@code byteCount} is negative for its release. */
    void addPayloadBytes(NodeId destination, long byteCount) {
        getChannel(destination).payloadByteCount += byteCount;
    }

    /** Returns the payload size that {@code destination} last asked for. */
    int getMaxPayloadBytes(NodeId destination) {
        return getChannel(destination).maxPayloadBytes;
    }

    void setMaxPayloadBytes(NodeId destination, int byteCount) {
        getChannel(destination).maxPayloadBytes = byteCount;
    }

    void handleTick() {
        channels.keySet().removeIf(detector::isReplaced);
        channels.values().forEach(Channel::handleTick);
    }

    private Channel getChannel(NodeId destination) {
        return channels.computeIfAbsent(destination, Channel::new);
    }

    private record Sender(Flow flow, Runnable task) {}

    private final class Channel {
        final FairQueue<Sender> senders = new FairQueue<>();
        final UncreditedEntries uncreditedEntries = new UncreditedEntries();
        final Map<UUID, AppendEntries> commitNotifications = new LinkedHashMap<>();
        final PermitQueue readPermits = new PermitQueue(loop, MAX_BACKGROUND_READ_COUNT);
        long payloadByteCount;
        int maxPayloadBytes = IntakeCredit.EFFICIENT_PAYLOAD_BYTES;
        long extendedBytes;
        long reportedLocalBytes;

        /** Unlimited until the first report, which precedes the first acknowledgement. */
        long availableBytes = Long.MAX_VALUE;

        private final NodeId destination;
        private final CoalescedTask flushTask = new CoalescedTask(loop, this::flushBatch);

        private final Map<UUID, Long> requestedByteCountByGroup = new LinkedHashMap<>();
        private List<ReplicaMessage> messages = new ArrayList<>();
        private List<Credit> unsentCredits = new ArrayList<>();
        private long requestedByteCount;
        private boolean creditWithheld;
        private boolean delayedFlushScheduled;
        private boolean runningSenders;

        Channel(NodeId destination) {
            this.destination = destination;
        }

        void addMessage(ReplicaMessage message) {
            if (messages.size() >= MAX_BATCH_MESSAGE_COUNT) {
                flushBatch();
            }
            messages.add(message);
            flushTask.scheduleRun();
        }

        /** A group changes its route only while none of its entries is on the way, because a follower rejects a gap. */
        void sendAppend(Flow preferredFlow, AppendEntries append) {
            Route preferredRoute = new Route(preferredFlow, selectStripe(preferredFlow, append));
            Route route = requireNonNullElse(uncreditedEntries.findRoute(append.groupId()), preferredRoute);
            if (route.flow().isControl()) {
                addMessage(append);
                return;
            }
            long byteCount = 0;
            for (LogEntry entry : append.entries()) {
                byteCount += countBytes(entry);
            }
            long sentByteCount = byteCount == 0 ? 0 : uncreditedEntries.addEntries(append.groupId(), route, byteCount);
            detector.recordTraffic(destination.name());
            sendBatch(route, sentByteCount, List.of(), List.of(append));
        }

        /** The second stripe's TLS and copies run off the shards' loops, which for a large write outweighs two hand-offs. */
        private int selectStripe(Flow flow, AppendEntries append) {
            boolean isLargeWrite = flow.trafficClass() == TrafficClass.FOREGROUND
                    && !append.entries().isEmpty()
                    && countBytes(append.entries().getFirst()) >= MIN_OFFLOADED_BYTES;
            return isLargeWrite ? network.openStripes(destination.name(), 2) - 1 : 0;
        }

        void sendBatch(Route route, long sentByteCount, List<Credit> credits, List<ReplicaMessage> batchMessages) {
            network.send(
                    destination.name(),
                    new ReplicationBatch(
                            destination.bootId(),
                            sentByteCount,
                            credits,
                            store.getAvailableBytes(),
                            batchMessages,
                            store.getExtendedBytes(),
                            route.flow(),
                            route.stripeIndex()));
        }

        void scheduleDelayedFlush() {
            if (!delayedFlushScheduled) {
                delayedFlushScheduled = true;
                loop.schedule(MAX_PIGGYBACK_DELAY, () -> {
                    delayedFlushScheduled = false;
                    commitNotifications.values().forEach(append -> sendAppend(Flow.CONTROL, append));
                    commitNotifications.clear();
                });
            }
        }

        long deductBytesInFlight(long reportedBytes) {
            return Math.max(0, reportedBytes - uncreditedEntries.getByteCount() - payloadByteCount);
        }

        void runSenders() {
            if (runningSenders) {
                return;
            }
            runningSenders = true;
            while (uncreditedEntries.getByteCount() < WINDOW_BYTES && !senders.isEmpty()) {
                Sender sender = senders.removeHead(ENTRY_OVERHEAD_BYTES);
                long startByteCount = uncreditedEntries.getSentByteCount();
                sender.task().run();
                senders.chargeFlow(sender.flow(), uncreditedEntries.getSentByteCount() - startByteCount);
            }
            runningSenders = false;
        }

        void requestCredit(UUID groupId, long byteCount) {
            requestedByteCount = Math.max(requestedByteCount, byteCount);
            requestedByteCountByGroup.merge(groupId, byteCount, Math::max);
            if (!creditWithheld) {
                returnCreditAfterSync();
            }
        }

        /** Withheld credit slows the sender to the pace at which this node's store frees its log. */
        private void returnCreditAfterSync() {
            creditWithheld = store.isBacklogged();
            if (creditWithheld) {
                loop.schedule(BACKLOG_POLL_INTERVAL, this::returnCreditAfterSync);
                return;
            }
            List<Credit> credits = new ArrayList<>(requestedByteCountByGroup.size());
            requestedByteCountByGroup.forEach((groupId, byteCount) -> credits.add(new Credit(groupId, byteCount)));
            requestedByteCountByGroup.clear();
            store.sync(() -> {
                unsentCredits.addAll(credits);
                flushTask.scheduleRun();
            });
        }

        /** An empty batch asks again for the credit of a batch that was lost, or whose credit was. */
        void handleTick() {
            if (detector.isAlive(destination)) {
                uncreditedEntries.visitIdleRoutes((route, byteCount) -> {
                    detector.recordTraffic(destination.name());
                    sendBatch(route, byteCount, List.of(), List.of());
                });
            } else {
                senders.clearItems();
            }
        }

        private void flushBatch() {
            List<ReplicaMessage> batchMessages = messages;
            List<Credit> credits = unsentCredits;
            messages = new ArrayList<>();
            unsentCredits = new ArrayList<>();
            detector.recordTraffic(destination.name());
            sendBatch(Route.CONTROL, 0, credits, batchMessages);
        }
    }
}
