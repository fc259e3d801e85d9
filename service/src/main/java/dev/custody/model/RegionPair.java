package dev.custody.model;

/**
 * The two regions as fixed by {@code region pair}.
 *
 * @param issuesOddEpochs true in exactly one of the two regions
 * @param featureLevel the highest of the {@link FeatureLevels} that every node of both regions reads, now and later
 * @param replacementCount the number of regions, on either side, that {@code region pair --replace} has given up
 * @param replaced the peer has adopted another region in place of the local one
 */
public record RegionPair(
        String localRegion,
        String peerRegion,
        boolean issuesOddEpochs,
        int featureLevel,
        int replacementCount,
        boolean replaced) {
    /** Creates a pair whose nodes all run this build. */
    public RegionPair(String localRegion, String peerRegion, boolean issuesOddEpochs) {
        this(localRegion, peerRegion, issuesOddEpochs, FeatureLevels.SUPPORTED);
    }

    /** Creates a pair in which no region has been replaced. */
    public RegionPair(String localRegion, String peerRegion, boolean issuesOddEpochs, int featureLevel) {
        this(localRegion, peerRegion, issuesOddEpochs, featureLevel, 0);
    }

    public RegionPair(
            String localRegion, String peerRegion, boolean issuesOddEpochs, int featureLevel, int replacementCount) {
        this(localRegion, peerRegion, issuesOddEpochs, featureLevel, replacementCount, false);
    }

    public RegionPair markReplaced() {
        return new RegionPair(localRegion, peerRegion, issuesOddEpochs, featureLevel, replacementCount, true);
    }
}
