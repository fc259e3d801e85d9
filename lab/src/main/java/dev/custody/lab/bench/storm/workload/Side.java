package dev.custody.lab.bench.storm.workload;

/** One of the two copies of a split group. */
public enum Side {
    SURVIVOR,
    LOSER
}
