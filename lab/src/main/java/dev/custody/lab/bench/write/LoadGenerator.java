package dev.custody.lab.bench.write;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Runs one client for each target. Every block that it writes is incompressible and identifies its offset. */
interface LoadGenerator {
    /** Writes the first {@code byteCount} bytes of each disk once. */
    void fillDisks(List<Target> targets, long byteCount) throws IOException;

    /** Throws if any block is damaged or at a wrong offset. */
    void verifyDisks(List<Target> targets) throws IOException;

    /** Repeats {@code pattern} for {@code runtime}. Throws after any I/O error. */
    Throughput runPattern(Pattern pattern, List<Target> targets, Duration runtime) throws IOException;
}
