package dev.custody.api.model;

import java.util.List;

/**
 * The response of {@code GET /v1/groups} and {@code POST /v1/groups/query}, sorted by name. It includes every
 * unavailable group that might match the selection.
 */
public record GroupList(String region, List<GroupView> groups) {}
