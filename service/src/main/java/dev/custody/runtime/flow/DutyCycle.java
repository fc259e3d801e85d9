package dev.custody.runtime.flow;

/** Limits stepwise work to {@code busyPercent} of the time, by a pause of up to {@code maxPauseMillis} after each step. */
public record DutyCycle(int busyPercent, long maxPauseMillis) {
    public long computePauseMillis(long stepMillis) {
        return Math.min(stepMillis * (100 - busyPercent) / busyPercent, maxPauseMillis);
    }
}
