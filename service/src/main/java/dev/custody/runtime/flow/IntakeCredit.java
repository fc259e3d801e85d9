package dev.custody.runtime.flow;

import dev.custody.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A node's credit for the bulk data that it fetches from the other nodes of its region. Each source has a window of what it
 * delivers in {@link #TARGET_QUEUE_MILLIS}, beyond the delay that an idle path has. So data waits at its source, where it
 * delays no command. All shards share one instance. Thread-safe.
 */
public final class IntakeCredit {
    public static final int MIN_PAYLOAD_BYTES = 16 << 10;

    /**
     * Each chunk costs a log entry and a dozen messages, so only a path that has proven slow gets smaller ones than this. Busy
     * nodes would otherwise become busier (journal/chunk-size-collapse.md).
     */
    public static final int EFFICIENT_PAYLOAD_BYTES = 128 << 10;

    private static final long TARGET_QUEUE_MILLIS = 25;

    /** A path has proven slow if {@link #EFFICIENT_PAYLOAD_BYTES} would take longer at the rate of its fastest payload. */
    private static final long MAX_PAYLOAD_MILLIS = 200;

    /** A path that is slow while idle may get slower by this fraction, so that its window grows in few round trips. */
    private static final double MIN_TARGET_FRACTION = 0.25;

    private static final int MAX_GROWTH_FACTOR = 16;

    /** Bounds the memory for the data of one source that is on its way or waits for the disk. */
    private static final long MAX_UNSTORED_BYTES = 64 << 20;

    /** An idle path always gets two grants: the first measures its delay, and the second its rate. */
    private static final int MIN_GRANT_COUNT = 2;

    /** The next payload may be incompressible, and then exceeds its share of the window by this factor. */
    private static final int MAX_COMPRESSION_RATIO = 8;

    private static final int REQUESTS_PER_SAMPLE = 4;

    private static final long MAX_SAMPLE_AGE_MILLIS = 3_000;
    private static final long LINK_RATE_INTERVAL_MILLIS = 200;

    private enum State {
        WAITING,
        GRANTED,
        ARRIVED,
        RELEASED
    }

    private final Map<String, Path> inboundPaths = new HashMap<>();
    private final Map<String, Path> outboundPaths = new HashMap<>();
    private final LinkedHashMap<Flow, Long> chunkMillisByMirrorFlow = new LinkedHashMap<>();
    private final RateEstimator linkArrivals = new RateEstimator(LINK_RATE_INTERVAL_MILLIS);
    private final boolean assumesLimitedNetwork;

    public IntakeCredit() {
        this(false);
    }

    /** {@code assumesLimitedNetwork} is for a simulation, whose few blocks never fill a window. */
    public IntakeCredit(boolean assumesLimitedNetwork) {
        this.assumesLimitedNetwork = assumesLimitedNetwork;
    }

    /**
     * {@code onGranted} runs in a later task of {@code loop}, unless the credit has been released by then.
     *
     * @param byteCount what crosses the network
     * @param decodedBytes what that takes in memory until it is stored
     */
    public synchronized Credit requestCredit(
            EventLoop loop, String sourceName, Flow flow, int byteCount, int decodedBytes, Runnable onGranted) {
        Path path = getInboundPath(sourceName);
        return path.addWaiter(new Credit(loop, path, flow, byteCount, decodedBytes - byteCount, onGranted));
    }

    /** Returns whether {@code byteCount} would wait for the window of {@code sourceName}, or exceed it, while the disk keeps up. */
    public synchronized boolean isNetworkLimited(String sourceName, int byteCount) {
        Path path = getInboundPath(sourceName);
        boolean isWindowFull = !path.waiters.isEmpty() || path.inFlightBytes + byteCount > path.windowBytes;
        // The encoding of a small chunk can have a few hundred bytes, and its delivery would prove no larger window.
        boolean isSample = byteCount < 2 * MIN_PAYLOAD_BYTES && path.requestCount % REQUESTS_PER_SAMPLE == 0;
        return assumesLimitedNetwork || (isWindowFull && !isSample && path.unstoredBytes < MAX_UNSTORED_BYTES / 2);
    }

    /** Applies the same window to what this node sends for a catch-up. The credit is for at most {@code maxBytes}. */
    public synchronized Credit requestSendCredit(
            EventLoop loop, String destinationName, Flow flow, int maxBytes, Runnable onGranted) {
        Path path = outboundPaths.computeIfAbsent(destinationName, _ -> new Path());
        return path.addWaiter(
                new Credit(loop, path, flow, Math.min(maxBytes, path.getMaxPayloadBytes(1)), 0, onGranted));
    }

    /** Returns the decoded size of which two payloads fit in the window of {@code sourceName}, at {@code compressionRatio}, or an efficient one. */
    public synchronized int getMaxPayloadBytes(String sourceName, double compressionRatio) {
        return getInboundPath(sourceName).getMaxPayloadBytes(Math.min(compressionRatio, MAX_COMPRESSION_RATIO));
    }

    /** Returns the credit for the transfer of {@code flow} from the peer region, of which a chunk has just arrived. */
    public synchronized LinkCredit grantLinkCredit(long nowMillis, Flow flow, int chunkBytes, boolean isLastChunk) {
        linkArrivals.addBytes(nowMillis, chunkBytes);
        chunkMillisByMirrorFlow.remove(flow);
        while (!chunkMillisByMirrorFlow.isEmpty()
                && chunkMillisByMirrorFlow.firstEntry().getValue() < nowMillis - MAX_SAMPLE_AGE_MILLIS) {
            chunkMillisByMirrorFlow.pollFirstEntry();
        }
        int mirrorCount = chunkMillisByMirrorFlow.size() + 1;
        if (flow.trafficClass() == TrafficClass.MIRROR && !isLastChunk) {
            chunkMillisByMirrorFlow.put(flow, nowMillis);
        }
        // A slow source says nothing about this node, so the best one counts.
        long windowBytes = inboundPaths.values().stream()
                .mapToLong(path -> path.windowBytes)
                .max()
                .orElse(0);
        long latencyMillis = inboundPaths.values().stream()
                .filter(path -> path.lastArrivalMillis >= nowMillis - MAX_SAMPLE_AGE_MILLIS)
                .mapToLong(path -> path.lastLatencyMillis)
                .min()
                .orElse(0);
        return LinkCredit.computeCredit(
                flow.trafficClass(), mirrorCount, linkArrivals.getBytes(nowMillis), windowBytes, latencyMillis);
    }

    private Path getInboundPath(String sourceName) {
        return inboundPaths.computeIfAbsent(sourceName, _ -> new Path());
    }

    private static final class Path {
        final FairQueue<Credit> waiters = new FairQueue<>();
        long windowBytes;
        long inFlightBytes;
        long unstoredBytes;
        long idleLatencyMillis;
        long lastLatencyMillis;
        long lastArrivalMillis = Long.MIN_VALUE;
        long grantCountSinceIdle;
        long requestCount;

        /** The window that the fastest recent payload has proven alone, and when that arrived. */
        long provenBytes;

        long provenMillis;

        int getMaxPayloadBytes(double compressionRatio) {
            long efficientBytes = Math.clamp(
                    provenBytes * MAX_PAYLOAD_MILLIS / TARGET_QUEUE_MILLIS, MIN_PAYLOAD_BYTES, EFFICIENT_PAYLOAD_BYTES);
            return (int) Math.max((double) efficientBytes, (double) windowBytes * compressionRatio / MIN_GRANT_COUNT);
        }

        Credit addWaiter(Credit credit) {
            requestCount++;
            waiters.addItem(credit.flow, credit);
            grantWaiters();
            return credit;
        }

        void grantWaiters() {
            if (inFlightBytes == 0) {
                grantCountSinceIdle = 0;
            }
            for (Credit head = waiters.peekHead(); head != null && hasRoom(head); head = waiters.peekHead()) {
                inFlightBytes += head.byteCount;
                unstoredBytes += head.byteCount + head.expansionBytes;
                grantCountSinceIdle++;
                waiters.removeHead(head.byteCount).markGranted();
            }
        }

        boolean hasRoom(Credit credit) {
            return unstoredBytes < MAX_UNSTORED_BYTES
                    && (grantCountSinceIdle < MIN_GRANT_COUNT || inFlightBytes + credit.byteCount <= windowBytes);
        }

        /** A delay that an idle path has too is other traffic's, and a smaller window would not shorten it. */
        void updateWindow(Credit credit, long nowMillis) {
            long latencyMillis = nowMillis - credit.grantMillis;
            long serviceMillis = Math.max(1, nowMillis - Math.max(lastArrivalMillis, credit.grantMillis));
            lastLatencyMillis = latencyMillis;
            lastArrivalMillis = nowMillis;
            boolean wasIdle = credit.inFlightBytesAtGrant == credit.byteCount;
            idleLatencyMillis = wasIdle ? latencyMillis : Math.min(idleLatencyMillis, latencyMillis);
            long queueMillis = wasIdle ? latencyMillis : latencyMillis - idleLatencyMillis;
            double targetMillis = Math.max(TARGET_QUEUE_MILLIS, idleLatencyMillis * MIN_TARGET_FRACTION);
            double factor = Math.min(MAX_GROWTH_FACTOR, targetMillis / Math.max(1, queueMillis));
            long estimateBytes = Math.min(MAX_UNSTORED_BYTES, (long) (credit.inFlightBytesAtGrant * factor));
            if (factor >= 1) {
                // A queue is hidden while that of other traffic shrinks, but the interval between arrivals still shows
                // the rate.
                windowBytes = Math.max(
                        windowBytes, Math.min(estimateBytes, (long) (credit.byteCount * targetMillis / serviceMillis)));
            } else if (!wasIdle) {
                windowBytes = Math.min(windowBytes, estimateBytes);
            }
            updateProvenBytes(credit.byteCount * TARGET_QUEUE_MILLIS / Math.max(1, latencyMillis), nowMillis);
            windowBytes = Math.max(windowBytes, provenBytes);
        }

        /**
         * Busy event loops delay most payloads as a queue would. A smaller window means smaller chunks, which make the loops
         * busier still. A slow network delays every payload, so the fastest one tells the two apart.
         */
        private void updateProvenBytes(long sampleBytes, long nowMillis) {
            if (sampleBytes >= provenBytes || nowMillis - provenMillis > MAX_SAMPLE_AGE_MILLIS) {
                provenBytes = sampleBytes;
                provenMillis = nowMillis;
            }
        }
    }

    /** One request, from its wait until its data is stored. Only its own loop may call it. */
    public final class Credit {
        private final EventLoop loop;
        private final Path path;
        private final Flow flow;

        private final Runnable onGranted;
        private final int expansionBytes;
        private int byteCount;
        private State state = State.WAITING;
        private long inFlightBytesAtGrant;
        private long grantMillis;

        private Credit(EventLoop loop, Path path, Flow flow, int byteCount, int expansionBytes, Runnable onGranted) {
            this.expansionBytes = expansionBytes;
            this.loop = loop;
            this.path = path;
            this.flow = flow;
            this.byteCount = byteCount;
            this.onGranted = onGranted;
        }

        public int getByteCount() {
            return byteCount;
        }

        /** Corrects the size and the time of a grant whose data had to be read first. */
        public void recordSend(int sentBytes) {
            synchronized (IntakeCredit.this) {
                path.inFlightBytes += sentBytes - byteCount;
                path.unstoredBytes += sentBytes - byteCount;
                inFlightBytesAtGrant += sentBytes - byteCount;
                byteCount = sentBytes;
                grantMillis = loop.getMonotonicMillis();
                path.grantWaiters();
            }
        }

        /** Frees the window. The memory stays counted until {@link #releaseCredit}. */
        public void recordArrival() {
            synchronized (IntakeCredit.this) {
                if (state == State.GRANTED) {
                    state = State.ARRIVED;
                    path.inFlightBytes -= byteCount;
                    path.updateWindow(this, loop.getMonotonicMillis());
                    path.grantWaiters();
                }
            }
        }

        /** Returns the credit, or ends the wait for it. It is idempotent. */
        public void releaseCredit() {
            synchronized (IntakeCredit.this) {
                if (state == State.WAITING) {
                    path.waiters.removeItem(flow, this);
                } else if (state != State.RELEASED) {
                    path.inFlightBytes -= state == State.GRANTED ? byteCount : 0;
                    path.unstoredBytes -= byteCount + expansionBytes;
                }
                state = State.RELEASED;
                path.grantWaiters();
            }
        }

        private void markGranted() {
            state = State.GRANTED;
            inFlightBytesAtGrant = path.inFlightBytes;
            loop.execute(() -> {
                if (state == State.GRANTED) {
                    grantMillis = loop.getMonotonicMillis();
                    onGranted.run();
                }
            });
        }
    }
}
