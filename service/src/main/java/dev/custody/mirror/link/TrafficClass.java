package dev.custody.mirror.link;

import java.util.List;

/** The classes that share the link by weight. A class without demand leaves its share to the others. */
public enum TrafficClass {
    /** Deltas of groups that are within their recovery point objective. */
    PROTECTED(80),

    /** Deltas of the other groups, in strict order. */
    UNPROTECTED(19),

    /** The flows of {@link #UNPROTECTED} again, with equal shares, so that the strict order starves none of them. */
    AGING(1),

    /** Peer branches and copies of backups, in strict order. */
    BACKGROUND(0.05);

    static final List<TrafficClass> ALL = List.of(values());

    private final double weight;

    TrafficClass(double weight) {
        this.weight = weight;
    }

    /** Returns the position of this class's element in the lists of a {@link LinkMessage}. */
    int getIndex() {
        return ALL.indexOf(this);
    }

    double getWeight() {
        return weight;
    }

    /** Returns whether flows go by rank and then fewest remaining bytes, rather than sharing by weight. */
    boolean isOrdered() {
        return this == UNPROTECTED || this == BACKGROUND;
    }

    boolean includes(Precedence precedence) {
        return precedence.trafficClass() == (this == AGING ? UNPROTECTED : this);
    }
}
