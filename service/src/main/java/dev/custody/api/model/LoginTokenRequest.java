package dev.custody.api.model;

import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/login/token}. It has exactly one of its keys. */
public record LoginTokenRequest(
        @Nullable String deviceCode, @Nullable String refreshToken) {
    public static final String PATH = "/v1/login/token";

    @Override
    public String toString() {
        return "LoginTokenRequest[secrets omitted]";
    }
}
