package dev.custody.lab.bench.probe;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The route of one stream from the source to all replicas. Each replica receives each stream once. */
enum Topology {
    /** The first replica forwards every stream to all the others. */
    FAN_OUT,
    /** Each replica forwards every stream to the next. */
    CHAIN,
    /** The streams enter at the replicas in turn, and each forwards its share to all the others. */
    SCATTER;

    int selectEntryReplica(int streamIndex, int replicaCount) {
        return this == SCATTER ? streamIndex % replicaCount : 0;
    }

    List<Integer> listNextReplicas(int streamIndex, int replicaIndex, int replicaCount) {
        boolean entry = replicaIndex == selectEntryReplica(streamIndex, replicaCount);
        return IntStream.range(0, replicaCount)
                .filter(index -> this == CHAIN ? index == replicaIndex + 1 : entry && index != replicaIndex)
                .boxed()
                .toList();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
