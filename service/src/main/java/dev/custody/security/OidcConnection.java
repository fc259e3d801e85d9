package dev.custody.security;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.source.JWKSetSource;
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
import java.net.MalformedURLException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** A provider's discovery document and keys. They outlast every edit of {@link OidcSettings} that names the same provider. Thread-safe. */
final class OidcConnection {
    private static final int TIMEOUT_MILLIS = 3_000;

    private final URI issuer;
    private final @Nullable Path caFile;
    private final JWSKeySelector<SecurityContext> keys;
    private final AtomicBoolean hasReadKeys = new AtomicBoolean();
    private volatile SSLSocketFactory sockets;

    /** The last document that could be read. */
    private volatile @Nullable OIDCProviderMetadata metadata;

    private @Nullable CompletableFuture<OIDCProviderMetadata> discovery;

    OidcConnection(OidcSettings settings) {
        issuer = settings.issuer();
        caFile = settings.caFile();
        sockets = createSockets(caFile);
        keys = new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, new ProviderKeys(this::createKeySource));
    }

    boolean matchesSettings(OidcSettings settings) {
        return issuer.equals(settings.issuer()) && Objects.equals(caFile, settings.caFile());
    }

    /** The node starts without its provider, and asks it only when single sign-on is first used. Concurrent calls share one request. */
    OIDCProviderMetadata discoverProvider() throws LoginException {
        OIDCProviderMetadata known = metadata;
        if (known != null) {
            return known;
        }
        try {
            return startFirstDiscovery().join();
        } catch (CompletionException exception) {
            throw LoginException.createForOutage(issuer, exception.getMessage());
        }
    }

    JWSKeySelector<SecurityContext> getKeys() throws LoginException {
        var _ = discoverProvider();
        return keys;
    }

    /** Reads the CA file and the discovery document again, in the background. The earlier ones stay in use if that fails. */
    void refreshDiscovery() {
        var _ = startDiscovery();
    }

    HTTPRequest configureRequest(HTTPRequest request) {
        request.setConnectTimeout(TIMEOUT_MILLIS);
        request.setReadTimeout(TIMEOUT_MILLIS);
        request.setFollowRedirects(false);
        request.setSSLSocketFactory(sockets);
        return request;
    }

    /** A discovery may have succeeded since the caller found no document. */
    private synchronized CompletableFuture<OIDCProviderMetadata> startFirstDiscovery() {
        return discovery != null && !discovery.isCompletedExceptionally() ? discovery : startDiscovery();
    }

    private synchronized CompletableFuture<OIDCProviderMetadata> startDiscovery() {
        if (discovery == null || discovery.isDone()) {
            discovery = CompletableFuture.supplyAsync(this::readDiscovery, Thread::startVirtualThread);
        }
        return discovery;
    }

    private OIDCProviderMetadata readDiscovery() {
        try {
            sockets = createSockets(caFile);
            OIDCProviderMetadata document = OIDCProviderMetadata.resolve(new Issuer(issuer), request -> {
                configureRequest(request);
            });
            OidcSettings.checkProviderUrl(document.getJWKSetURI());
            metadata = document;
            return document;
        } catch (IOException | GeneralException exception) {
            throw new CompletionException(exception.getMessage(), exception);
        }
    }

    /** Serves one read of the keys. The next one follows a change of their URL or of the CA file. */
    private JWKSetSource<SecurityContext> createKeySource() {
        var retriever = new DefaultResourceRetriever(
                TIMEOUT_MILLIS, TIMEOUT_MILLIS, JWKSourceBuilder.DEFAULT_HTTP_SIZE_LIMIT, true, sockets);
        URI url = Objects.requireNonNull(metadata).getJWKSetURI();
        // The first read follows a discovery.
        if (hasReadKeys.getAndSet(true)) {
            refreshDiscovery();
        }
        try {
            return new URLBasedJWKSetSource<>(url.toURL(), retriever);
        } catch (MalformedURLException exception) {
            throw new IllegalStateException("jwks_uri=%s has passed its check".formatted(url), exception);
        }
    }

    private static SSLSocketFactory createSockets(@Nullable Path caFile) {
        return caFile == null
                ? HttpsURLConnection.getDefaultSSLSocketFactory()
                : SslContexts.createForHttpsClient(caFile).getSocketFactory();
    }
}
