package dev.custody.lab.bench.storm.workload;

/**
 * How a program changes its disk: by small edits of scattered table pages, and by writing files, such as its log. The
 * constants are calibrated against real images; see journal/storm-data.md.
 *
 * @param hexWordCount see {@link BlockContent.TextRows}; it determines the plain compression ratio
 * @param editedShare the fraction of the changed blocks that are edited pages; the others belong to files
 * @param editedRowCount in each edited block
 * @param overwrittenShare the fraction of the files' blocks that replace unrelated data; the others fill holes
 * @param copyCount this many consecutive disks of a group receive the same changes
 */
record ChangeProfile(int hexWordCount, double editedShare, int editedRowCount, double overwrittenShare, int copyCount) {
    static final ChangeProfile POSTGRES = createPostgresProfile(1);
    static final ChangeProfile REPLICATED = createPostgresProfile(2);
    static final ChangeProfile SQLITE = new ChangeProfile(12, 0.85, 3, 0.6, 1);
    static final ChangeProfile PATCHES = new ChangeProfile(13, 0, 0, 0.35, Integer.MAX_VALUE);

    private static ChangeProfile createPostgresProfile(int copyCount) {
        return new ChangeProfile(11, 0.43, 14, 1, copyCount);
    }

    long countEditedBlocks(long changedBlockCount) {
        return Math.round(changedBlockCount * editedShare);
    }
}
