package dev.custody.api.model;

import java.util.List;

/** The response of {@code POST /v1/groups/{name}/rebuild}. The replicas on {@code nodes} become copies of one on {@code sourceNodes}. */
public record RebuildView(boolean dryRun, String group, List<String> nodes, List<String> sourceNodes) {}
