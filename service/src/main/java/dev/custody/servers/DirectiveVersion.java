package dev.custody.servers;

import dev.custody.model.Stored;
import dev.custody.model.Wire;
import java.util.Comparator;

/** Orders the directives of one group: by the plan's term and sequence, then by the stage within the plan. */
public record DirectiveVersion(
        @Wire(1) @Stored("term") long term,
        @Wire(2) @Stored("sequence") long sequence,
        @Wire(3) @Stored("stageIndex") int stageIndex)
        implements Comparable<DirectiveVersion> {
    private static final Comparator<DirectiveVersion> ORDER = Comparator.comparingLong(DirectiveVersion::term)
            .thenComparingLong(DirectiveVersion::sequence)
            .thenComparingInt(DirectiveVersion::stageIndex);

    @Override
    public int compareTo(DirectiveVersion other) {
        return ORDER.compare(this, other);
    }
}
