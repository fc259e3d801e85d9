package dev.custody.lab.check.history;

/**
 * A write of {@code value} on a connection that its client replaced.
 *
 * @param held whether it was sent before the reconnection, to a gateway that did not answer
 */
public record AbandonedWrite(String gateway, int value, boolean held) {}
