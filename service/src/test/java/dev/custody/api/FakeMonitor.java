package dev.custody.api;

import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.MissingReplica;
import dev.custody.model.WitnessStatus;
import java.util.List;

/** A monitor whose answers a test sets. */
final class FakeMonitor implements NodeMonitor {
    volatile WitnessStatus witnessStatus = WitnessStatus.NONE;
    volatile List<MissingReplica> missingReplicas = List.of();
    static final String METRICS = "custody_ready 1.0\n";

    volatile boolean started = true;
    volatile boolean healthy = true;
    volatile boolean ready = true;
    volatile List<String> restartBlockers = List.of();
    volatile EnsembleHealth ensemble =
            new EnsembleHealth(null, List.of(new EnsembleHealth.Member("north-1", EnsembleHealth.MemberState.SERVING)));
    volatile String quorumWaitReason;

    @Override
    public WitnessStatus getWitnessStatus() {
        return witnessStatus;
    }

    @Override
    public String findQuorumWaitReason() {
        return quorumWaitReason;
    }

    @Override
    public Double findCacheAgeSeconds() {
        return ensemble.cacheAgeSeconds();
    }

    @Override
    public EnsembleHealth probeEnsemble() {
        return ensemble;
    }

    @Override
    public boolean hasStarted() {
        return started;
    }

    @Override
    public boolean isHealthy() {
        return healthy;
    }

    @Override
    public boolean isReady() {
        return started && ready;
    }

    @Override
    public List<String> listRestartBlockers() {
        return restartBlockers;
    }

    @Override
    public String formatMetrics() {
        return METRICS;
    }

    @Override
    public List<MissingReplica> listMissingReplicas() {
        return missingReplicas;
    }

    @Override
    public List<MissingReplica> probeMissingReplicas() {
        return missingReplicas;
    }
}
