package dev.custody.servers;

import java.util.Comparator;

/** Orders the directives of one group: by the plan's term and sequence, then by the stage within the plan. */
public record DirectiveVersion(long term, long sequence, int stageIndex) implements Comparable<DirectiveVersion> {
    private static final Comparator<DirectiveVersion> ORDER = Comparator.comparingLong(DirectiveVersion::term)
            .thenComparingLong(DirectiveVersion::sequence)
            .thenComparingInt(DirectiveVersion::stageIndex);

    @Override
    public int compareTo(DirectiveVersion other) {
        return ORDER.compare(this, other);
    }
}
