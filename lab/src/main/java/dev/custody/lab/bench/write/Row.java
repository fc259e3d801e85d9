package dev.custody.lab.bench.write;

import java.util.Locale;

/** What one run measures. A forwarded row connects to a node that is not the group's primary. */
enum Row {
    DEPTH1_WRITE,
    RANDOM_WRITE,
    SEQUENTIAL_WRITE,
    DEPTH1_READ,
    RANDOM_READ,
    SEQUENTIAL_READ,
    FORWARDED_DEPTH1_WRITE,
    FORWARDED_RANDOM_WRITE,
    FORWARDED_SEQUENTIAL_WRITE,
    FORWARDED_DEPTH1_READ,
    FORWARDED_RANDOM_READ,
    FORWARDED_SEQUENTIAL_READ,
    PARALLEL_SEQUENTIAL_WRITE,
    COLD_RANDOM_READ,
    SUSTAINED_SEQUENTIAL_WRITE,
    SUSTAINED_RANDOM_WRITE,
    FLEET,
    SKEWED_WRITE,
    UNALIGNED,
    TRACE,
    FAIRNESS,
    KILL,
    FREEZE;

    boolean isReadOnly() {
        return name().endsWith("_READ");
    }

    boolean usesSustainedDisks() {
        return this == COLD_RANDOM_READ || name().startsWith("SUSTAINED_");
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
