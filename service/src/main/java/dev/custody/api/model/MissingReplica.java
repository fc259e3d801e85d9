package dev.custody.api.model;

import java.util.List;

/**
 * A group that has fewer in-sync copies on running nodes than replicas.
 *
 * @param outOfSyncNodes its replicas that are down, catching up or being rebuilt
 */
public record MissingReplica(String group, int inSyncCount, List<String> outOfSyncNodes) {}
