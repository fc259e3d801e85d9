package dev.custody.api.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/region/recover}.
 *
 * @param region the name that the node's region must have
 * @param lostMembers those of a dry run's response; a dry run ignores them
 * @param nodes nodes of the region, which the recovered configuration may lack. The recovery confirms that there is no other
 * @param confirmedRisk unless null, the recovery is refused if its message differs from this one
 */
public record RegionRecoveryRequest(
        String region,
        List<String> lostMembers,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        List<String> nodes,

        @Nullable String confirmedRisk) {}
