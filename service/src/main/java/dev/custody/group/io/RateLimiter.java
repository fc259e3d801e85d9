package dev.custody.group.io;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.Layout;
import dev.custody.model.GroupSpec;
import dev.custody.model.RequestRates;
import dev.custody.runtime.flow.TokenBucket;
import dev.custody.runtime.flow.WaitReason;
import org.jspecify.annotations.Nullable;

/** Applies {@link GroupSpec#limits} to the reads and writes of a group's live disks. It runs on the primary, which sees those of all gateways. */
public final class RateLimiter {
    /** Unused rate carries over for this long. */
    private static final long BURST_MILLIS = 100;

    private final PrimaryContext context;
    private final TokenBucket requestBucket;
    private final TokenBucket byteBucket;
    private final RequestMeter meter;

    public RateLimiter(PrimaryContext context) {
        this.context = context;
        meter = new RequestMeter(context.getLoop().getMonotonicMillis());
        requestBucket = new TokenBucket(context.getLoop().getMonotonicMillis());
        byteBucket = new TokenBucket(context.getLoop().getMonotonicMillis());
    }

    /** Runs {@code start} once the limits allow {@code read}, possibly inside this call. */
    public void submitRead(GroupRequest.Read read, Runnable start) {
        if (read.attachment().backupId() != null) {
            start.run();
            return;
        }
        context.getReadQueue().submitWrite(() -> {
            if (isExhausted()) {
                return WaitReason.GROUP_LIMITS;
            }
            chargeRequest(read.length());
            start.run();
            return null;
        });
    }

    /** Ignores all requests but the reads and writes of live disks. */
    public void recordReply(GroupRequest<?> request, long arrivalMillis) {
        if (request instanceof GroupRequest.Write
                || (request instanceof GroupRequest.Read read
                        && read.attachment().backupId() == null)) {
            long nowMillis = context.getLoop().getMonotonicMillis();
            meter.recordReply(nowMillis, nowMillis - arrivalMillis);
        }
    }

    public RequestRates computeRates() {
        return meter.computeRates(context.getLoop().getMonotonicMillis());
    }

    boolean hasLimits() {
        return findLimits() != null;
    }

    /** Returns whether the next request must wait. */
    boolean isExhausted() {
        GroupSpec.Limits limits = findLimits();
        return limits != null
                && (isOverdrawn(requestBucket, limits.iops()) || isOverdrawn(byteBucket, limits.bandwidthBytes()));
    }

    /** A request may overdraw the buckets, which delays the next one. */
    void chargeRequest(long byteCount) {
        meter.recordRequest(context.getLoop().getMonotonicMillis(), byteCount);
        GroupSpec.Limits limits = findLimits();
        if (limits != null) {
            requestBucket.chargeTokens(limits.iops() == null ? 0 : 1);
            byteBucket.chargeTokens(limits.bandwidthBytes() == null ? 0 : byteCount);
        }
    }

    private boolean isOverdrawn(TokenBucket bucket, @Nullable Long tokensPerSecond) {
        if (tokensPerSecond == null) {
            return false;
        }
        bucket.refillTokens(context.getLoop().getMonotonicMillis(), tokensPerSecond / 1000.0, BURST_MILLIS);
        return bucket.getTokenBytes() < 0;
    }

    private GroupSpec.@Nullable Limits findLimits() {
        Layout layout = context.getCommitted().getChain().getLayout();
        return layout == null ? null : layout.spec().limits();
    }
}
