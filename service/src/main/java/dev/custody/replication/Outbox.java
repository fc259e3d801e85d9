package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.AppendEntries;
import dev.custody.replication.ReplicationMessage.ReplicaMessage;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ShardStore;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Batches the messages of all groups per loop turn and destination, and bounds the entry bytes that a destination has
 * not synced. Credit is cumulative, so a lost batch never reduces the window for good.
 */
final class Outbox {
    static final int WINDOW_BYTES = 16 << 20;
    private static final int MAX_BATCH_BYTES = 2 << 20;
    private static final int MAX_BATCH_MESSAGE_COUNT = 2000;
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    /** Each of these reads may exceed the window by its size. */
    private static final int MAX_BACKGROUND_READ_COUNT = 4;

    private static final Duration MAX_PIGGYBACK_DELAY = Duration.ofMillis(10);
    private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(5);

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
        if (message.isBulk()) {
            network.send(
                    destination.name(),
                    new ReplicationBatch(
                            destination.bootId(),
                            0,
                            0,
                            store.getAvailableBytes(),
                            List.of(message),
                            getChannel(destination).creditWithheld,
                            store.getExtendedBytes()));
        } else {
            Channel channel = getChannel(destination);
            channel.addMessage(message);
            channel.flushTask.scheduleRun();
        }
    }

    /** Sends a message that nobody waits for with the next batch, or alone after {@link #MAX_PIGGYBACK_DELAY}. */
    void piggybackMessage(NodeId destination, ReplicaMessage message) {
        Channel channel = getChannel(destination);
        channel.addMessage(message);
        channel.scheduleDelayedFlush();
    }

    /**
     * Runs {@code sender} once the window has room, possibly inside this call, unless the destination fails first.
     * Senders that a commit waits for alternate with the others, so that neither catch-up nor writes starve.
     */
    void runWhenWritable(NodeId destination, boolean blocksCommit, Runnable sender) {
        Channel channel = getChannel(destination);
        (blocksCommit ? channel.commitSenders : channel.catchUpSenders).add(sender);
        channel.runSenders();
    }

    /** A sender holds a permit from before it waits for the window until it has sent what it read in the background. */
    PermitQueue getReadPermits(NodeId destination) {
        return getChannel(destination).readPermits;
    }

    CatchUpWindow getCatchUpWindow(NodeId destination) {
        return getChannel(destination).catchUpWindow;
    }

    /** Counts {@code entries}, which have just been sent and which no commit waits for. */
    void recordCatchUp(NodeId destination, List<LogEntry> entries) {
        Channel channel = getChannel(destination);
        channel.catchUpWindow.addEntries(
                channel.sentByteCount + channel.batchByteCount,
                entries.stream().mapToLong(Outbox::countBytes).sum());
    }

    /** Handles the flow control of a batch whose messages have been processed. */
    void recordBatch(NodeId sender, ReplicationBatch batch) {
        detector.recordTraffic(sender.name());
        Channel channel = getChannel(sender);
        if (batch.creditedByteCount() > channel.creditedByteCount
                || batch.sentByteCount() > channel.requestedByteCount) {
            detector.recordProgress(sender.name());
        }
        recordAvailableBytes(sender, batch.availableBytes(), batch.extendedBytes());
        channel.creditWithheldByDestination = batch.creditWithheld();
        channel.creditedByteCount = Math.max(channel.creditedByteCount, batch.creditedByteCount());
        channel.catchUpWindow.recordCredit(channel.creditedByteCount);
        channel.runSenders();
        if (batch.sentByteCount() > 0) {
            channel.requestCredit(batch.sentByteCount());
        }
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

    /** Returns how long this node's store last delayed the credit for {@code sender}. */
    long getCreditDelayMillis(NodeId sender) {
        return getChannel(sender).creditDelayMillis;
    }

    boolean isCreditWithheldBy(NodeId destination) {
        return getChannel(destination).creditWithheldByDestination;
    }

    void handleTick() {
        channels.keySet().removeIf(detector::isReplaced);
        channels.values().forEach(Channel::handleTick);
    }

    private Channel getChannel(NodeId destination) {
        return channels.computeIfAbsent(destination, Channel::new);
    }

    private final class Channel {
        final Queue<Runnable> commitSenders = new ArrayDeque<>();
        final Queue<Runnable> catchUpSenders = new ArrayDeque<>();
        final CatchUpWindow catchUpWindow = new CatchUpWindow(loop);
        final PermitQueue readPermits = new PermitQueue(loop, MAX_BACKGROUND_READ_COUNT);
        final CoalescedTask flushTask = new CoalescedTask(loop, this::flushBatch);
        long creditedByteCount;
        long payloadByteCount;
        long extendedBytes;
        boolean creditWithheldByDestination;

        /** Unlimited until the first report, which precedes the first acknowledgement. */
        long availableBytes = Long.MAX_VALUE;

        private final NodeId destination;
        private List<ReplicaMessage> messages = new ArrayList<>();
        private long batchByteCount;
        private long sentByteCount;
        private long requestedByteCount;
        private long returnedByteCount;
        private long creditDelayMillis;
        private boolean creditWithheld;
        private boolean creditNeeded;
        private boolean delayedFlushScheduled;
        private boolean catchUpHasTurn;
        private boolean runningSenders;

        Channel(NodeId destination) {
            this.destination = destination;
        }

        void addMessage(ReplicaMessage message) {
            if (batchByteCount >= MAX_BATCH_BYTES || messages.size() >= MAX_BATCH_MESSAGE_COUNT) {
                flushBatch();
            }
            messages.add(message);
            if (message instanceof AppendEntries append) {
                for (LogEntry entry : append.entries()) {
                    batchByteCount += countBytes(entry);
                    creditNeeded = true;
                }
            }
        }

        void scheduleDelayedFlush() {
            if (!delayedFlushScheduled) {
                delayedFlushScheduled = true;
                loop.schedule(MAX_PIGGYBACK_DELAY, () -> {
                    delayedFlushScheduled = false;
                    if (!messages.isEmpty()) {
                        flushTask.scheduleRun();
                    }
                });
            }
        }

        long countUncreditedBytes() {
            return sentByteCount + batchByteCount - creditedByteCount;
        }

        long deductBytesInFlight(long reportedBytes) {
            return Math.max(0, reportedBytes - countUncreditedBytes() - payloadByteCount);
        }

        void runSenders() {
            if (runningSenders) {
                return;
            }
            runningSenders = true;
            while (countUncreditedBytes() < WINDOW_BYTES && (!commitSenders.isEmpty() || mayCatchUp())) {
                catchUpHasTurn = commitSenders.isEmpty() || (!catchUpHasTurn && mayCatchUp());
                (catchUpHasTurn ? catchUpSenders : commitSenders).remove().run();
            }
            runningSenders = false;
        }

        private boolean mayCatchUp() {
            return !catchUpSenders.isEmpty() && catchUpWindow.hasRoom(countUncreditedBytes());
        }

        void requestCredit(long byteCount) {
            requestedByteCount = Math.max(requestedByteCount, byteCount);
            if (!creditWithheld) {
                returnCreditAfterSync(loop.getMonotonicMillis());
            }
        }

        /** Withheld credit slows the sender to the pace at which this node's store frees its log. */
        private void returnCreditAfterSync(long requestMillis) {
            creditWithheld = store.isBacklogged();
            if (creditWithheld) {
                loop.schedule(BACKLOG_POLL_INTERVAL, () -> returnCreditAfterSync(requestMillis));
                return;
            }
            long byteCount = requestedByteCount;
            store.sync(() -> {
                creditDelayMillis = loop.getMonotonicMillis() - requestMillis;
                returnedByteCount = Math.max(returnedByteCount, byteCount);
                flushTask.scheduleRun();
            });
        }

        void handleTick() {
            if (!detector.isAlive(destination)) {
                commitSenders.clear();
                catchUpSenders.clear();
            } else if (creditedByteCount < sentByteCount) {
                creditNeeded = true;
                flushTask.scheduleRun();
            }
        }

        private void flushBatch() {
            sentByteCount += batchByteCount;
            var batch = new ReplicationBatch(
                    destination.bootId(),
                    creditNeeded ? sentByteCount : 0,
                    returnedByteCount,
                    store.getAvailableBytes(),
                    messages,
                    creditWithheld,
                    store.getExtendedBytes());
            messages = new ArrayList<>();
            batchByteCount = 0;
            creditNeeded = false;
            detector.recordTraffic(destination.name());
            network.send(destination.name(), batch);
        }
    }
}
