package dev.custody.api.model;

import dev.custody.model.ServerStatus;
import java.util.List;

/** The response of {@code GET /v1/servers}: the servers of the region's active groups, except {@code unavailableGroups}. */
public record ServerList(String region, List<ServerStatus> servers, List<String> unavailableGroups) {}
