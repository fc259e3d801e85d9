package dev.custody.api.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/region/recover}.
 *
 * @param region the name that the node's region must have
 * @param lostMembers those of a dry run's response; a dry run ignores them
 * @param confirmedRisk unless null, the recovery is refused if its message differs from this one
 */
public record RegionRecoveryRequest(
        String region, List<String> lostMembers, @Nullable String confirmedRisk) {}
