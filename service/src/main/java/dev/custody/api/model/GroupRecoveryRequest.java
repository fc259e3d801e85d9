package dev.custody.api.model;

import java.util.List;

/**
 * The body of {@code POST /v1/groups/recover}.
 *
 * @param groups empty for all groups
 * @param lostNodes the nodes that are dead or have lost their disks
 * @param acceptDataLoss allows a group to continue from fewer than two in-sync copies
 */
public record GroupRecoveryRequest(List<String> groups, List<String> lostNodes, boolean acceptDataLoss) {}
