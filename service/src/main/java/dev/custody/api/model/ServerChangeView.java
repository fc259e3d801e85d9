package dev.custody.api.model;

import dev.custody.model.ServerStatus;

/** The response of {@code POST /v1/groups/{name}/servers/{server}}. */
public record ServerChangeView(boolean dryRun, ServerStatus server) {}
