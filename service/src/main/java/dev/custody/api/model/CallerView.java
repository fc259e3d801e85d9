package dev.custody.api.model;

import dev.custody.security.Role;
import java.util.List;

/** The response of {@code GET /v1/caller}: the token that the request carried. */
public record CallerView(String name, Role role, List<String> groups) {}
