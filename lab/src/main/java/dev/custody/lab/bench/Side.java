package dev.custody.lab.bench;

/** One of the two copies of a split group. */
enum Side {
    SURVIVOR,
    LOSER
}
