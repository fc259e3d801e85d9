package dev.custody.model;

/**
 * The two regions as fixed by {@code region pair}.
 *
 * @param issuesOddEpochs true in exactly one of the two regions
 */
public record RegionPair(String localRegion, String peerRegion, boolean issuesOddEpochs) {}
