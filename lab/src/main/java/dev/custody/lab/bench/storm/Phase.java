package dev.custody.lab.bench.storm;

import java.util.Locale;

/** The separately run parts of a storm on a deployment, in order. The operator cuts and heals the link between them. */
enum Phase {
    /** On one host. */
    CREATE,
    /** On every load host. The operator then cuts the link. */
    LOAD,
    /** On every load host. */
    SPLIT,
    /** On every load host. It runs through the heal and the resync, and ends when the link is cut again. */
    SERVE,
    /** On one host, started before the heal. When it ends, the operator cuts the link again. */
    RESYNC,
    /** On every load host. */
    VERIFY,
    /** On one host that has the files of all. */
    REPORT;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
