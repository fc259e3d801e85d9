package dev.custody.model;

/**
 * A feature level is a set of log commands, stored fields and messages, and includes all lower levels. Code that writes
 * one of a level above {@link #FIRST} first checks {@link RegionPair#featureLevel}. See docs/internals/formats.md.
 */
public final class FeatureLevels {
    /** The level of release 0.4.0. Earlier releases register none, which is read as 0. */
    public static final int FIRST = 1;

    /** The level of release 0.5.0. */
    public static final int SECOND = 2;

    /** The highest level that this build reads. */
    public static final int SUPPORTED = SECOND;

    private FeatureLevels() {}
}
