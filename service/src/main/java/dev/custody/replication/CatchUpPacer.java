package dev.custody.replication;

/** Limits a group's commits to half of a joiner's rate, once the joiner has advanced for 10 s without gaining on the log. */
final class CatchUpPacer {
    private static final int OBSERVATION_TICKS = 40;

    /** A joiner that stops must not stop the group. */
    private static final int STALL_TICKS = 12;

    private long startTick;
    private long startMatchIndex;
    private long startCommitIndex;
    private long lastMatchIndex;
    private long lastProgressTick;
    private boolean isPacing;

    /** {@code matchIndex} is 0 while the joiner receives no entries. */
    void recordProgress(long tick, long matchIndex, long commitIndex) {
        boolean isInterrupted = lastMatchIndex == 0 || matchIndex < lastMatchIndex;
        if (matchIndex != lastMatchIndex) {
            lastMatchIndex = matchIndex;
            lastProgressTick = tick;
        }
        if (isInterrupted || tick - lastProgressTick >= STALL_TICKS) {
            isPacing = false;
            startObservation(tick, commitIndex);
        } else if (!isPacing && tick - startTick >= OBSERVATION_TICKS) {
            isPacing = commitIndex - startCommitIndex >= matchIndex - startMatchIndex;
            startObservation(tick, commitIndex);
        }
    }

    long computeMaxCommitIndex() {
        return isPacing ? startCommitIndex + (lastMatchIndex - startMatchIndex) / 2 : Long.MAX_VALUE;
    }

    private void startObservation(long tick, long commitIndex) {
        startTick = tick;
        startMatchIndex = lastMatchIndex;
        startCommitIndex = commitIndex;
    }
}
