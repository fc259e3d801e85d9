package dev.custody.api.model;
import java.util.List;

import dev.custody.security.Role;

/** The response of {@code GET /v1/caller}: the token that the request carried. */
public record CallerView(String name, Role role, List<String> groups) {}
