package dev.custody.api.model;

import java.util.List;

/**
 * The body of {@code POST /v1/region/recover}.
 *
 * @param region the name that the node's region must have
 * @param lostMembers those of a dry run's response; a dry run ignores them
 */
public record RegionRecoveryRequest(String region, List<String> lostMembers) {}
