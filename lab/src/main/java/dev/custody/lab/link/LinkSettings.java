package dev.custody.lab.link;

import java.time.Duration;

/** The round-trip time of the link, and the payload rate of each of its directions. */
public record LinkSettings(long rttMillis, long rateBitsPerSecond) {
    private static final long MAX_RTT_MILLIS = 10_000;
    private static final long MIN_RATE_BITS_PER_SECOND = 100_000;
    public static final LinkSettings DEFAULT = new LinkSettings(40, 10_000_000_000L);

    public LinkSettings {
        if (rttMillis < 0 || rttMillis > MAX_RTT_MILLIS) {
            throw new IllegalArgumentException("rtt=%dms must be between 0ms and 10s".formatted(rttMillis));
        }
        if (rateBitsPerSecond < MIN_RATE_BITS_PER_SECOND) {
            throw new IllegalArgumentException("link rate=%dbit must be at least 100kbit".formatted(rateBitsPerSecond));
        }
    }

    long computeOneWayDelayNanos() {
        return Duration.ofMillis(rttMillis).toNanos() / 2;
    }

    /** Returns how long one direction is occupied by {@code byteCount} bytes. */
    public double computeTransferSeconds(long byteCount) {
        return byteCount * (double) Byte.SIZE / rateBitsPerSecond;
    }
}
