package dev.custody.api.model;

import java.util.List;

/** The body of {@code POST /v1/groups/{name}/rebuild}. {@code nodes} are those whose replicas are replaced. */
public record RebuildRequest(List<String> nodes) {}
