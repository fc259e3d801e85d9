package dev.custody.api;

import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.Json;
import dev.custody.api.model.LoginTokenRequest;
import dev.custody.security.AccessTokens;
import dev.custody.security.LoginException;
import dev.custody.security.OidcProvider;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.IOException;
import java.util.List;

/** Single sign-on. These routes need no token and no quorum, and change nothing on the node. */
record LoginRoutes(AccessTokens tokens) {
    private static final int MAX_BODY_BYTES = 16 << 10;

    List<Route> listRoutes() {
        return List.of(
                Route.createPublicPost(
                        "/v1/login",
                        context -> sendSecrets(context, tokens.getProvider().startLogin())),
                Route.createPublicPost(LoginTokenRequest.PATH, this::serveTokens));
    }

    private void serveTokens(Context context) throws LoginException {
        LoginTokenRequest request = readRequest(context);
        String deviceCode = requireNonNullElse(request.deviceCode(), "");
        String refreshToken = requireNonNullElse(request.refreshToken(), "");
        if (deviceCode.isBlank() == refreshToken.isBlank()) {
            throw createBodyError();
        }
        OidcProvider provider = tokens.getProvider();
        sendSecrets(context, deviceCode.isBlank() ? provider.renewLogin(refreshToken) : provider.pollLogin(deviceCode));
    }

    /** The parser's message could quote a secret. */
    private static LoginTokenRequest readRequest(Context context) {
        try {
            byte[] body = context.req().getInputStream().readNBytes(MAX_BODY_BYTES);
            return requireNonNullElse(
                    Json.MAPPER.readValue(body, LoginTokenRequest.class), new LoginTokenRequest(null, null));
        } catch (IOException _) {
            throw createBodyError();
        }
    }

    private static ApiException createBodyError() {
        return new ApiException(
                ApiError.Code.INVALID_REQUEST,
                "request body: expected at most 16 KiB of JSON with either device_code or refresh_token");
    }

    private static void sendSecrets(Context context, Object response) {
        context.header(Header.CACHE_CONTROL, "no-store").json(response);
    }
}
