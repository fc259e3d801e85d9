package dev.custody.api.model;

import dev.custody.model.RepairProgress;
import java.util.List;

/**
 * A group that has fewer in-sync copies on running nodes than replicas.
 *
 * @param outOfSyncNodes its replicas that are down, catching up or being rebuilt
 * @param repairs those of its running replicas; empty if its primary did not answer
 */
public record MissingReplica(String group, int inSyncCount, List<String> outOfSyncNodes, List<RepairProgress> repairs) {
    public MissingReplica withRepairs(List<RepairProgress> newRepairs) {
        return new MissingReplica(group, inSyncCount, outOfSyncNodes, newRepairs);
    }
}
