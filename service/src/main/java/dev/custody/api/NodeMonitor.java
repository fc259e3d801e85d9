package dev.custody.api;

import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.MissingReplica;
import dev.custody.model.WitnessStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of the node that serves the API. Every method may be called from any thread, also while the node starts. */
public interface NodeMonitor {
    /** Until this is true, the region's caches may be incomplete. It never returns to false. */
    boolean hasStarted();

    /** Returns what keeps a starting node's ZooKeeper ensemble from holding an election, and the remedy, or null. */
    @Nullable
    String findQuorumWaitReason();

    /** Returns false if the process is stuck, and only a restart can help. */
    boolean isHealthy();

    /** Returns whether the node has started, reaches a ZooKeeper quorum, and is not shutting down. */
    boolean isReady();

    /** Returns the age of the region's caches if no ZooKeeper quorum confirms them, and otherwise null. It may block. */
    @Nullable
    Double findCacheAgeSeconds();

    /** Asks every ZooKeeper member for its state. It may block. */
    EnsembleHealth probeEnsemble();

    WitnessStatus getWitnessStatus();

    /** Returns the groups that lack a copy, sorted by name. It includes drills, and deleted groups, which may hold backups. */
    List<MissingReplica> listMissingReplicas();

    /** Like {@link #listMissingReplicas}, but a member counts only if it answers now. It blocks for up to 2 s. */
    List<MissingReplica> probeMissingReplicas();

    /** Returns the reasons why a planned restart of this or a next node should wait. It may block. */
    List<String> listRestartBlockers();

    /** Returns the metrics in Prometheus's text format. It may block. */
    String formatMetrics();
}
