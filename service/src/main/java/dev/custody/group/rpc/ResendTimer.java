package dev.custody.group.rpc;

import org.jspecify.annotations.Nullable;

/** Decides when an unanswered call, or the offer of a write, is sent again. */
final class ResendTimer {
    private static final long FIRST_RESEND_MILLIS = 3_000;
    private static final long MAX_RESEND_MILLIS = 12_000;
    private static final long RETRY_DELAY_STEP_MILLIS = 25;
    private static final long MAX_RETRY_DELAY_MILLIS = 400;

    private @Nullable CallRoute route;
    private long dueMillis;
    private long resendDelayMillis = FIRST_RESEND_MILLIS;
    private long retryDelayMillis;

    boolean isDue(CallRoute currentRoute, long nowMillis) {
        return nowMillis >= dueMillis || !currentRoute.equals(route);
    }

    void recordSend(CallRoute currentRoute, long nowMillis) {
        route = currentRoute;
        dueMillis = nowMillis + resendDelayMillis;
        resendDelayMillis = Math.min(MAX_RESEND_MILLIS, resendDelayMillis * 2);
    }

    /** Like {@link #recordSend}, for a message that is not a repetition. */
    void restartTimer(CallRoute currentRoute, long nowMillis) {
        resendDelayMillis = FIRST_RESEND_MILLIS;
        recordSend(currentRoute, nowMillis);
    }

    void recordRefusal(long nowMillis) {
        dueMillis = nowMillis + retryDelayMillis;
        retryDelayMillis = Math.min(MAX_RETRY_DELAY_MILLIS, retryDelayMillis + RETRY_DELAY_STEP_MILLIS);
    }
}
