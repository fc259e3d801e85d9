package dev.custody.runtime.flow;

/** A token bucket whose rate may change at every refill. It starts empty, and a charge may overdraw it. */
public final class TokenBucket {
    private double tokenBytes;
    private long refillMillis;

    public TokenBucket(long nowMillis) {
        this.refillMillis = nowMillis;
    }

    /** Adds the tokens for the time since the last refill, and keeps at most those of {@code burstMillis}. */
    public void refillTokens(long nowMillis, double bytesPerMillisecond, long burstMillis) {
        tokenBytes = Math.min(
                tokenBytes + bytesPerMillisecond * (double) (nowMillis - refillMillis),
                bytesPerMillisecond * (double) burstMillis);
        refillMillis = nowMillis;
    }

    /** A negative {@code byteCount} is a refund. */
    public void chargeTokens(long byteCount) {
        tokenBytes -= (double) byteCount;
    }

    /** Returns a negative value while the bucket is overdrawn. */
    public double getTokenBytes() {
        return tokenBytes;
    }
}
