package dev.custody.lab.bench.storm;

import org.jspecify.annotations.Nullable;

/**
 * Everything that was observed in one storm. The score is a function of this and the parameters.
 *
 * @param referenceLatencySeconds of the writes without a storm
 * @param machine null on a deployment, whose link and processes the benchmark cannot observe
 */
record StormRecord(
        double[] referenceLatencySeconds,
        TimedResync resync,
        ServerLogs servers,
        Verification verification,
        MachineMeter.@Nullable Readings machine) {}
