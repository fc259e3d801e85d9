package dev.custody.simulation;

import dev.custody.runtime.flow.FairQueue;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.TrafficClass;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** Models the transport's queues in front of one bottleneck. Connections share its rate equally, whatever their classes. */
final class ConnectionQueues {
    private static final long FRAGMENT_BYTES = 64 << 10;

    /** Equal values stand for the same connection. */
    interface Connection {
        boolean interleavesFrames();
    }

    private static final class Frame {
        final Runnable onSent;
        long unsentBytes;

        Frame(long byteCount, Runnable onSent) {
            this.unsentBytes = byteCount;
            this.onSent = onSent;
        }
    }

    private static final class SendQueue {
        final FairQueue<Frame> frames = new FairQueue<>();
        final Flow share;
        final boolean interleavesFrames;
        Frame startedFrame;

        SendQueue(int connectionIndex, boolean interleavesFrames) {
            this.share = new Flow(TrafficClass.FOREGROUND, new UUID(0, connectionIndex));
            this.interleavesFrames = interleavesFrames;
        }

        boolean isEmpty() {
            return startedFrame == null && frames.isEmpty();
        }

        /** Returns the next fragment, whose callback is that of its frame if it is the last. */
        Frame takeFragment() {
            Frame frame = startedFrame == null ? frames.peekHead() : startedFrame;
            long byteCount = Math.min(FRAGMENT_BYTES, frame.unsentBytes);
            if (startedFrame == null && interleavesFrames && byteCount < frame.unsentBytes) {
                frames.chargeHead(byteCount);
            } else if (startedFrame == null) {
                startedFrame = frames.removeHead(frame.unsentBytes);
            }
            frame.unsentBytes -= byteCount;
            if (frame.unsentBytes > 0) {
                return new Frame(byteCount, () -> {});
            }
            startedFrame = null;
            return new Frame(byteCount, frame.onSent);
        }
    }

    private final long bytesPerSecond;
    private final Map<Connection, SendQueue> queuesByConnection = new HashMap<>();
    private final FairQueue<SendQueue> activeQueues = new FairQueue<>();
    private boolean isSending;

    ConnectionQueues(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    void addMessage(Scheduler scheduler, Connection connection, Flow flow, long byteCount, Runnable onSent) {
        SendQueue queue = queuesByConnection.computeIfAbsent(
                connection, _ -> new SendQueue(queuesByConnection.size(), connection.interleavesFrames()));
        if (queue.isEmpty()) {
            activeQueues.addItem(queue.share, queue);
        }
        queue.frames.addItem(flow, new Frame(byteCount, onSent));
        if (!isSending) {
            sendFragment(scheduler);
        }
    }

    private void sendFragment(Scheduler scheduler) {
        SendQueue queue = activeQueues.peekHead();
        isSending = queue != null;
        if (!isSending) {
            return;
        }
        Frame fragment = queue.takeFragment();
        if (queue.isEmpty()) {
            activeQueues.removeHead(fragment.unsentBytes);
        } else {
            activeQueues.chargeHead(fragment.unsentBytes);
        }
        scheduler.scheduleAt(scheduler.getTimeMicros() + fragment.unsentBytes * 1_000_000 / bytesPerSecond, () -> {
            fragment.onSent.run();
            sendFragment(scheduler);
        });
    }
}
