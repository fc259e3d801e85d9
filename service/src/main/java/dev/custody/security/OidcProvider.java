package dev.custody.security;

import static java.util.Objects.requireNonNullElse;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTClaimNames;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.GeneralException;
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
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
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
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.Semaphore;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * A node's client of one OpenID Connect provider. It verifies ID tokens, and relays the device authorization grant (RFC 8628), so
 * that the CLI and the console share one implementation and need no redirect URL. It stores no session. Thread-safe.
 */
public final class OidcProvider {
    private static final int TIMEOUT_MILLIS = 3_000;

    /** Requests without a token cause these calls, so their number is limited. */
    private static final int MAX_CONCURRENT_CALL_COUNT = 8;

    private static final long KEY_OUTAGE_TOLERANCE_MILLIS = Duration.ofDays(1).toMillis();
    private static final int SLOW_DOWN_SECONDS = 5;

    private record Discovery(OIDCProviderMetadata metadata, IDTokenValidator validator) {}

    private interface ProviderCall<T> {
        T runCall() throws IOException, GeneralException;
    }

    private final OidcSettings settings;
    private final ClientID clientId;
    private final SSLSocketFactory sockets;
    private final Semaphore callPermits = new Semaphore(MAX_CONCURRENT_CALL_COUNT);
    private volatile @Nullable Discovery discovery;

    OidcProvider(OidcSettings settings) {
        this.settings = settings;
        clientId = new ClientID(settings.clientId());
        sockets = settings.caFile() == null
                ? HttpsURLConnection.getDefaultSSLSocketFactory()
                : SslContexts.createForHttpsClient(settings.caFile()).getSocketFactory();
    }

    OidcSettings getSettings() {
        return settings;
    }

    Caller verifyCaller(JWT idToken) throws LoginException {
        return settings.mapClaims(verifyToken(idToken).toJSONObject());
    }

    public DeviceLogin startLogin() throws LoginException {
        OIDCProviderMetadata metadata = discoverProvider().metadata();
        var scope = new Scope("openid");
        settings.listScopes().forEach(scope::add);
        DeviceAuthorizationResponse response =
                callProvider(() -> DeviceAuthorizationResponse.parse(configureRequest(new DeviceAuthorizationRequest(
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
        OIDCProviderMetadata metadata = discoverProvider().metadata();
        TokenResponse response =
                callProvider(() -> OIDCTokenResponseParser.parse(configureRequest(new TokenRequest.Builder(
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
        if (tokens.getIDToken() == null) {
            throw new LoginException("the identity provider %s returned no ID token".formatted(settings.issuer()));
        }
        IDTokenClaimsSet claims = verifyToken(tokens.getIDToken());
        var _ = settings.mapClaims(claims.toJSONObject());
        return new LoginTokens(
                tokens.getIDTokenString(),
                tokens.getRefreshToken() == null
                        ? refreshToken
                        : tokens.getRefreshToken().getValue(),
                Duration.between(
                                claims.getIssueTime().toInstant(),
                                claims.getExpirationTime().toInstant())
                        .toSeconds(),
                0);
    }

    private IDTokenClaimsSet verifyToken(JWT idToken) throws LoginException {
        try {
            IDTokenValidator validator = discoverProvider().validator();
            IDTokenClaimsSet claims = validator.validate(idToken, null);
            checkUnvalidatedClaims(claims, validator.getMaxClockSkew());
            return claims;
        } catch (KeySourceException exception) {
            throw createOutageError(exception.getMessage());
        } catch (BadJOSEException | JOSEException exception) {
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

    /** The node starts without its provider, and asks it only when single sign-on is first used. */
    private Discovery discoverProvider() throws LoginException {
        Discovery known = discovery;
        if (known == null) {
            known = callProvider(this::readDiscovery);
            discovery = known;
        }
        return known;
    }

    private Discovery readDiscovery() throws IOException, GeneralException {
        var issuer = new Issuer(settings.issuer());
        OIDCProviderMetadata metadata = OIDCProviderMetadata.resolve(issuer, request -> {
            configureRequest(request);
        });
        var retriever = new DefaultResourceRetriever(
                TIMEOUT_MILLIS, TIMEOUT_MILLIS, JWKSourceBuilder.DEFAULT_HTTP_SIZE_LIMIT, true, sockets);
        var keys = new JWSVerificationKeySelector<>(
                JWSAlgorithm.Family.SIGNATURE,
                JWKSourceBuilder.create(
                                OidcSettings.checkProviderUrl(metadata.getJWKSetURI())
                                        .toURL(),
                                retriever)
                        .outageTolerant(KEY_OUTAGE_TOLERANCE_MILLIS)
                        .build());
        return new Discovery(metadata, new IDTokenValidator(issuer, clientId, keys, null));
    }

    private HTTPRequest configureRequest(HTTPRequest request) {
        request.setConnectTimeout(TIMEOUT_MILLIS);
        request.setReadTimeout(TIMEOUT_MILLIS);
        request.setFollowRedirects(false);
        request.setSSLSocketFactory(sockets);
        return request;
    }

    private <T> T callProvider(ProviderCall<T> call) throws LoginException {
        if (!callPermits.tryAcquire()) {
            throw createOutageError("%d requests to it are running".formatted(MAX_CONCURRENT_CALL_COUNT));
        }
        try {
            return call.runCall();
        } catch (IOException | GeneralException | IllegalArgumentException exception) {
            throw createOutageError(exception.getMessage());
        } finally {
            callPermits.release();
        }
    }

    private LoginException createOutageError(@Nullable String cause) {
        return new LoginException(
                "the identity provider %s gave no usable answer (%s); try again, or use a static token"
                        .formatted(settings.issuer(), cause));
    }

    private LoginException createRefusal(ErrorObject error) {
        return error.getCode() == null
                ? createOutageError("HTTP status " + error.getHTTPStatusCode())
                : new LoginException("the identity provider %s refused with %s (%s); sign in again"
                        .formatted(settings.issuer(), error.getCode(), error.getDescription()));
    }
}
