package dev.custody.mirror.link;

/**
 * The state of the region's sending direction of the link.
 *
 * @param deliveredBytesPerSecond what the peer region received from all nodes in the last second, after compression
 * @param saturated whether data had to wait for the link in the last half second
 */
public record LinkStatus(long deliveredBytesPerSecond, boolean saturated) {}
