package dev.custody.security;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.URLBasedJWKSetSource;
import com.nimbusds.jose.proc.JWSKeySelector;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** A provider's discovery document and keys. They outlast every edit of {@link OidcSettings} that names the same provider. Thread-safe. */
final class OidcConnection {
    private static final int TIMEOUT_MILLIS = 3_000;

    record Discovery(OIDCProviderMetadata metadata, JWSKeySelector<SecurityContext> keys) {}

    private final URI issuer;
    private final @Nullable Path caFile;
    private final SSLSocketFactory sockets;
    private @Nullable CompletableFuture<Discovery> discovery;

    OidcConnection(OidcSettings settings) {
        issuer = settings.issuer();
        caFile = settings.caFile();
        sockets = caFile == null
                ? HttpsURLConnection.getDefaultSSLSocketFactory()
                : SslContexts.createForHttpsClient(caFile).getSocketFactory();
    }

    boolean matchesSettings(OidcSettings settings) {
        return issuer.equals(settings.issuer()) && Objects.equals(caFile, settings.caFile());
    }

    /** The node starts without its provider, and asks it only when single sign-on is first used. Concurrent calls share one request. */
    Discovery discoverProvider() throws LoginException {
        try {
            return startDiscovery().join();
        } catch (CompletionException exception) {
            throw LoginException.createForOutage(issuer, exception.getMessage());
        }
    }

    HTTPRequest configureRequest(HTTPRequest request) {
        request.setConnectTimeout(TIMEOUT_MILLIS);
        request.setReadTimeout(TIMEOUT_MILLIS);
        request.setFollowRedirects(false);
        request.setSSLSocketFactory(sockets);
        return request;
    }

    private synchronized CompletableFuture<Discovery> startDiscovery() {
        if (discovery == null || discovery.isCompletedExceptionally()) {
            discovery = CompletableFuture.supplyAsync(this::readDiscovery, Thread::startVirtualThread);
        }
        return discovery;
    }

    private Discovery readDiscovery() {
        try {
            OIDCProviderMetadata metadata = OIDCProviderMetadata.resolve(new Issuer(issuer), request -> {
                configureRequest(request);
            });
            var retriever = new DefaultResourceRetriever(
                    TIMEOUT_MILLIS, TIMEOUT_MILLIS, JWKSourceBuilder.DEFAULT_HTTP_SIZE_LIMIT, true, sockets);
            return new Discovery(
                    metadata,
                    new JWSVerificationKeySelector<>(
                            JWSAlgorithm.Family.SIGNATURE,
                            new ProviderKeys(new URLBasedJWKSetSource<>(
                                    OidcSettings.checkProviderUrl(metadata.getJWKSetURI())
                                            .toURL(),
                                    retriever))));
        } catch (IOException | GeneralException exception) {
            throw new CompletionException(exception.getMessage(), exception);
        }
    }
}
