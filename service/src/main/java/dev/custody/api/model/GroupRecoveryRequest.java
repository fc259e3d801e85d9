package dev.custody.api.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/groups/recover}.
 *
 * @param groups empty for all groups
 * @param lostNodes the nodes that are dead or have lost their disks
 * @param acceptDataLoss allows a group to continue from fewer than two in-sync copies
 * @param confirmedRisks unless null, a group may lose data only if its result's message equals the one given for it here
 */
public record GroupRecoveryRequest(
        List<String> groups,
        List<String> lostNodes,
        boolean acceptDataLoss,
        @Nullable Map<String, String> confirmedRisks) {}
