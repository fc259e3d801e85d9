package dev.custody.model;

import org.jspecify.annotations.Nullable;

/** The result of a single sign-on. {@code token} is null until the user has confirmed, and the client then adds {@code slowDownSeconds} to its interval. A renewal may return only {@code refreshToken}. */
public record LoginTokens(
        @Nullable String token, @Nullable String refreshToken, long lifetimeSeconds, int slowDownSeconds) {}
