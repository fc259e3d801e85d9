package dev.custody.api.model;

import dev.custody.model.ServerAction;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/groups/{name}/servers/{server}}. A declaration and a migration need {@code toNode}. */
public record ServerChangeRequest(
        String requestId, ServerAction action, @Nullable String toNode) {}
