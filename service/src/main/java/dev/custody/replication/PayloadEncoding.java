package dev.custody.replication;

import dev.custody.model.Extent;
import dev.custody.model.Wire;
import java.util.List;

/**
 * A payload's blocks in the form in which they crossed the link. {@link StateMachine#decodePayload} restores them from
 * {@code bytes} and from the given extents of two of the replica's own layers.
 */
public record PayloadEncoding(
        @Wire(1) byte[] bytes,
        @Wire(2) long baseLayerId,
        @Wire(3) List<Extent> baseExtents,
        @Wire(4) long stagingLayerId,
        @Wire(5) List<Extent> referencedExtents) {}
