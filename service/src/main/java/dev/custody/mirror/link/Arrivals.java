package dev.custody.mirror.link;

import dev.custody.model.Wire;

/**
 * The chunks of a resync that a group's present primary has decoded, whether or not they have committed.
 *
 * @param dataBytes of changed blocks, including those of the peer branch
 * @param linkBytes what those took on the link
 * @param recentDataBytes the part of {@code dataBytes} within the requested interval, and after the stand-down
 * @param recentLinkBytes what those took on the link
 */
public record Arrivals(
        @Wire(1) long dataBytes,
        @Wire(2) long linkBytes,
        @Wire(3) long recentDataBytes,
        @Wire(4) long recentLinkBytes) {
    public static final Arrivals NONE = new Arrivals(0, 0, 0, 0);
}
