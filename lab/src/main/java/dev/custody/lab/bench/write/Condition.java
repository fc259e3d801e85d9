package dev.custody.lab.bench.write;

import java.util.Locale;

/** The state of the groups while the rows run. The benchmark goes through them in this order. */
enum Condition {
    /** The link is cut during each run that writes, and the mirror catches up after it. */
    DEFERRED,
    MIRRORING,
    /** The link is cut, and both regions are active. */
    SPLIT,
    /** The mirror runs, and each group retains divergence backups. */
    BACKUPS;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
