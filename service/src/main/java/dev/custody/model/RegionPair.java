package dev.custody.model;

/**
 * The two regions as fixed by {@code region pair}.
 *
 * @param issuesOddEpochs true in exactly one of the two regions
 * @param featureLevel the highest of the {@link FeatureLevels} that every node of both regions reads, now and later
 */
public record RegionPair(String localRegion, String peerRegion, boolean issuesOddEpochs, int featureLevel) {
    /** Creates a pair whose nodes all run this build. */
    public RegionPair(String localRegion, String peerRegion, boolean issuesOddEpochs) {
        this(localRegion, peerRegion, issuesOddEpochs, FeatureLevels.SUPPORTED);
    }
}
