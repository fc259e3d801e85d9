package dev.custody.runtime.flow;

import dev.custody.model.Wire;

/** The purpose of a message or of other work, which determines its share of a {@link FairQueue}. */
public enum TrafficClass {
    /** Heartbeats, acknowledgements, credit and calls without block data. It has strict priority. */
    @Wire(1)
    CONTROL(Double.POSITIVE_INFINITY),

    /** Clients' reads and writes, and the log entries of active groups. */
    @Wire(2)
    FOREGROUND(8),

    /** The deltas of protected groups, and the log entries of standbys. */
    @Wire(3)
    MIRROR(4),

    /** Resyncs, catch-ups and repairs. */
    @Wire(4)
    RECOVERY(2),

    /** Copies and exports of backups, scans and rewrites. */
    @Wire(5)
    BACKGROUND(1);

    private final double weight;

    TrafficClass(double weight) {
        this.weight = weight;
    }

    double getWeight() {
        return weight;
    }
}
