package dev.custody.model;

/** One run of a node process. {@code bootId} is random, nonzero and changes on every start. */
public record NodeId(
        @Wire(1) @Stored("name") String name,
        @Wire(2) @Stored("bootId") long bootId) {
    /** No real boot has this ID. Such a member takes part in log comparisons, but must catch up before it counts. */
    private static final long UNVERIFIED_BOOT_ID = 0;

    public static NodeId createUnverified(String nodeName) {
        return new NodeId(nodeName, UNVERIFIED_BOOT_ID);
    }

    public boolean namesBoot() {
        return bootId != UNVERIFIED_BOOT_ID;
    }
}
