package dev.custody.lab.check.recording;

/**
 * The parameters of a recording.
 *
 * @param diskBytes the checked part of each disk. It is followed by one block that only takes fence writes
 */
public record Workload(
        long seed,
        int groupCount,
        int diskBytes,
        boolean usesAllOperations,
        boolean usesBranchOperations,
        boolean usesStrictRpo,
        boolean usesRecoveryPoints,
        boolean usesWitness) {
    /** The default {@code diskBytes}. Any other is a multiple of it. */
    public static final int MIN_DISK_BYTES = 2 << 20;

    public static final int MAX_DISK_BYTES = 1 << 30;
}
