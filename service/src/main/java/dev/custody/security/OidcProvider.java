package dev.custody.security;

import static java.util.Objects.requireNonNullElse;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTClaimNames;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.OAuth2Error;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationGrantError;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationRequest;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationResponse;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationSuccessResponse;
import com.nimbusds.oauth2.sdk.device.DeviceCode;
import com.nimbusds.oauth2.sdk.device.DeviceCodeGrant;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import dev.custody.model.DeviceLogin;
import dev.custody.model.LoginTokens;
import java.io.IOException;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's client of one OpenID Connect provider. It verifies ID tokens, and relays the device authorization grant (RFC 8628), so
 * that the CLI and the console share one implementation and need no redirect URL. It stores no session. Thread-safe.
 */
public final class OidcProvider {
    /** Requests without a token cause these calls, so the number of each kind is limited. */
    private static final int MAX_CONCURRENT_CALL_COUNT = 8;

    private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(3);
    private static final int TOO_MANY_REQUESTS_STATUS = 429;
    private static final int SLOW_DOWN_SECONDS = 5;

    private interface ProviderCall<T> {
        T runCall() throws IOException, GeneralException;
    }

    private final OidcSettings settings;
    private final ClientID clientId;
    private final OidcConnection connection;

    /** The queues are fair, so a flood delays a user's call and does not displace it. */
    private final Semaphore startPermits = new Semaphore(MAX_CONCURRENT_CALL_COUNT, true);

    private final Semaphore pollPermits = new Semaphore(MAX_CONCURRENT_CALL_COUNT, true);
    private final Semaphore renewalPermits = new Semaphore(MAX_CONCURRENT_CALL_COUNT, true);

    /** Keeps the keys that {@code previous} has read from the same provider, which may be down now. */
    OidcProvider(OidcSettings settings, @Nullable OidcProvider previous) {
        this.settings = settings;
        clientId = new ClientID(settings.clientId());
        connection = previous != null && previous.connection.matchesSettings(settings)
                ? previous.connection
                : new OidcConnection(settings);
    }

    OidcSettings getSettings() {
        return settings;
    }

    Caller verifyCaller(JWT idToken) throws LoginException {
        return settings.mapClaims(verifyToken(idToken).toJSONObject());
    }

    public DeviceLogin startLogin() throws LoginException {
        OIDCProviderMetadata metadata = connection.discoverProvider();
        var scope = new Scope("openid");
        settings.listScopes().forEach(scope::add);
        DeviceAuthorizationResponse response = callProvider(
                startPermits,
                () -> DeviceAuthorizationResponse.parse(connection
                        .configureRequest(new DeviceAuthorizationRequest(
                                        OidcSettings.checkProviderUrl(metadata.getDeviceAuthorizationEndpointURI()),
                                        clientId,
                                        scope)
                                .toHTTPRequest())
                        .send()));
        if (!response.indicatesSuccess()) {
            throw createRefusal(response.toErrorResponse().getErrorObject());
        }
        DeviceAuthorizationSuccessResponse login = response.toSuccessResponse();
        return new DeviceLogin(
                requireNonNullElse(login.getVerificationURIComplete(), login.getVerificationURI())
                        .toString(),
                login.getUserCode().getValue(),
                login.getDeviceCode().getValue(),
                login.getInterval());
    }

    public LoginTokens pollLogin(String deviceCode) throws LoginException {
        return requestTokens(new DeviceCodeGrant(new DeviceCode(deviceCode)), null);
    }

    public LoginTokens renewLogin(String refreshToken) throws LoginException {
        return requestTokens(new RefreshTokenGrant(new RefreshToken(refreshToken)), refreshToken);
    }

    /** {@code refreshToken} stays valid unless the provider replaces it. */
    private LoginTokens requestTokens(AuthorizationGrant grant, @Nullable String refreshToken) throws LoginException {
        OIDCProviderMetadata metadata = connection.discoverProvider();
        TokenResponse response = callProvider(
                refreshToken == null ? pollPermits : renewalPermits,
                () -> OIDCTokenResponseParser.parse(connection
                        .configureRequest(new TokenRequest.Builder(
                                        OidcSettings.checkProviderUrl(metadata.getTokenEndpointURI()), clientId, grant)
                                .build()
                                .toHTTPRequest())
                        .send()));
        if (!response.indicatesSuccess()) {
            ErrorObject error = response.toErrorResponse().getErrorObject();
            boolean isTooFast = DeviceAuthorizationGrantError.SLOW_DOWN.equals(error);
            if (isTooFast || DeviceAuthorizationGrantError.AUTHORIZATION_PENDING.equals(error)) {
                return new LoginTokens(null, null, 0, isTooFast ? SLOW_DOWN_SECONDS : 0);
            }
            throw createRefusal(error);
        }
        OIDCTokens tokens = response.toSuccessResponse().getTokens().toOIDCTokens();
        if (refreshToken == null) {
            checkNewLogin(tokens.getIDToken());
        }
        // The grant is used up, so no failure may drop the new refresh token. Each request verifies the ID token.
        return new LoginTokens(
                tokens.getIDTokenString(),
                tokens.getRefreshToken() == null
                        ? refreshToken
                        : tokens.getRefreshToken().getValue(),
                readLifetimeSeconds(tokens.getIDToken()),
                0);
    }

    private void checkNewLogin(@Nullable JWT idToken) throws LoginException {
        if (idToken == null) {
            throw new LoginException("the identity provider %s returned no ID token".formatted(settings.issuer()));
        }
        try {
            var _ = verifyCaller(idToken);
        } catch (LoginException exception) {
            if (!exception.isOutage()) {
                throw exception;
            }
        }
    }

    /** Returns 0 if {@code idToken} does not state it. */
    private static long readLifetimeSeconds(@Nullable JWT idToken) {
        try {
            JWTClaimsSet claims = idToken == null ? null : idToken.getJWTClaimsSet();
            return claims == null || claims.getIssueTime() == null || claims.getExpirationTime() == null
                    ? 0
                    : Duration.between(
                                    claims.getIssueTime().toInstant(),
                                    claims.getExpirationTime().toInstant())
                            .toSeconds();
        } catch (ParseException _) {
            return 0;
        }
    }

    private IDTokenClaimsSet verifyToken(JWT idToken) throws LoginException {
        try {
            var validator = new IDTokenValidator(new Issuer(settings.issuer()), clientId, connection.getKeys(), null);
            IDTokenClaimsSet claims = validator.validate(idToken, null);
            checkUnvalidatedClaims(claims, validator.getMaxClockSkew());
            return claims;
        } catch (KeySourceException exception) {
            throw createOutageError(exception.getMessage());
        } catch (BadJOSEException | JOSEException | IllegalArgumentException exception) {
            throw new LoginException(
                    "the ID token is not accepted (%s); sign in again".formatted(exception.getMessage()));
        }
    }

    /** The library's validator expects a token that came from the provider itself, and a bearer token can come from any client. */
    private void checkUnvalidatedClaims(IDTokenClaimsSet claims, int maxClockSkewSeconds) throws BadJOSEException {
        String party = claims.getStringClaim(IDTokenClaimsSet.AZP_CLAIM_NAME);
        if (party == null ? claims.getAudience().size() > 1 : !party.equals(settings.clientId())) {
            throw new BadJOSEException("it has aud=%s and azp=%s, expected one that was issued to client_id=%s"
                    .formatted(claims.getAudience(), party, clientId));
        }
        Date notBefore = claims.getDateClaim(JWTClaimNames.NOT_BEFORE);
        if (notBefore != null && notBefore.toInstant().isAfter(Instant.now().plusSeconds(maxClockSkewSeconds))) {
            throw new BadJOSEException("it is not valid before " + notBefore.toInstant());
        }
    }

    private <T> T callProvider(Semaphore permits, ProviderCall<T> call) throws LoginException {
        if (!acquirePermit(permits)) {
            throw createOutageError("%d requests to it are running".formatted(MAX_CONCURRENT_CALL_COUNT));
        }
        try {
            return call.runCall();
        } catch (IOException | GeneralException | IllegalArgumentException exception) {
            connection.refreshDiscovery();
            throw createOutageError(exception.getMessage());
        } finally {
            permits.release();
        }
    }

    private static boolean acquirePermit(Semaphore permits) {
        try {
            return permits.tryAcquire(PERMIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private LoginException createOutageError(@Nullable String cause) {
        return LoginException.createForOutage(settings.issuer(), cause);
    }

    private LoginException createRefusal(ErrorObject error) {
        if (error.getCode() == null) {
            // The endpoint may have moved.
            connection.refreshDiscovery();
        }
        return error.getCode() == null
                        || error.getHTTPStatusCode() >= HTTPResponse.SC_SERVER_ERROR
                        || error.getHTTPStatusCode() == TOO_MANY_REQUESTS_STATUS
                        || OAuth2Error.TEMPORARILY_UNAVAILABLE.equals(error)
                ? createOutageError("HTTP status " + error.getHTTPStatusCode())
                : new LoginException("the identity provider %s refused with %s (%s); sign in again"
                        .formatted(settings.issuer(), error.getCode(), error.getDescription()));
    }
}
