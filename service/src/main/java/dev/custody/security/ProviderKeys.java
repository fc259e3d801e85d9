package dev.custody.security;

import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.JWKSetCacheRefreshEvaluator;
import com.nimbusds.jose.jwk.source.JWKSetSource;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.SecurityContext;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A provider's cached signing keys. During an outage, the cached keys stay valid, and a lookup of any other key reports the outage. */
final class ProviderKeys implements JWKSource<SecurityContext> {
    private static final Duration OUTAGE_TOLERANCE = Duration.ofDays(1);

    private final JWKSource<SecurityContext> cache;
    private volatile @Nullable KeySourceException lastReadFailure;

    ProviderKeys(JWKSetSource<SecurityContext> provider) {
        var observedProvider = new JWKSetSource<SecurityContext>() {
            @Override
            public JWKSet getJWKSet(JWKSetCacheRefreshEvaluator evaluator, long timeMillis, SecurityContext context)
                    throws KeySourceException {
                try {
                    JWKSet keys = provider.getJWKSet(evaluator, timeMillis, context);
                    lastReadFailure = null;
                    return keys;
                } catch (KeySourceException exception) {
                    lastReadFailure = exception;
                    throw exception;
                }
            }

            @Override
            public void close() throws IOException {
                provider.close();
            }
        };
        cache = JWKSourceBuilder.create(observedProvider)
                .outageTolerant(OUTAGE_TOLERANCE.toMillis())
                .build();
    }

    @Override
    public List<JWK> get(JWKSelector selector, SecurityContext context) throws KeySourceException {
        List<JWK> keys = cache.get(selector, context);
        KeySourceException failure = lastReadFailure;
        if (keys.isEmpty() && failure != null) {
            throw new KeySourceException(failure.getMessage(), failure);
        }
        return keys;
    }
}
