package dev.custody.security;

import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.JWKSetCacheRefreshEvaluator;
import com.nimbusds.jose.jwk.source.JWKSetSource;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.SecurityContext;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A provider's cached signing keys. During an outage, the cached keys stay valid, and a lookup of any other key reports the outage. */
final class ProviderKeys implements JWKSource<SecurityContext> {
    private static final Duration OUTAGE_TOLERANCE = Duration.ofDays(1);

    /** Any token with an unknown key causes a read, so the library limits them to two in this interval. */
    private static final Duration READ_INTERVAL = Duration.ofSeconds(1);

    private final JWKSource<SecurityContext> cache;
    private volatile @Nullable KeySourceException lastReadFailure;

    /** {@code createSource} is called for each read. */
    ProviderKeys(Supplier<JWKSetSource<SecurityContext>> createSource) {
        var observedProvider = new JWKSetSource<SecurityContext>() {
            @Override
            public JWKSet getJWKSet(JWKSetCacheRefreshEvaluator evaluator, long timeMillis, SecurityContext context)
                    throws KeySourceException {
                try {
                    JWKSet keys = createSource.get().getJWKSet(evaluator, timeMillis, context);
                    lastReadFailure = null;
                    return keys;
                } catch (KeySourceException exception) {
                    lastReadFailure = exception;
                    throw exception;
                }
            }

            @Override
            public void close() {}
        };
        cache = JWKSourceBuilder.create(observedProvider)
                .rateLimited(READ_INTERVAL.toMillis())
                .outageTolerant(OUTAGE_TOLERANCE.toMillis())
                .build();
    }

    @Override
    public List<JWK> get(JWKSelector selector, SecurityContext context) throws KeySourceException {
        List<JWK> keys;
        try {
            keys = cache.get(selector, context);
        } catch (RateLimitReachedException exception) {
            throw new KeySourceException("the token's key is unknown, and its keys were just read", exception);
        }
        KeySourceException failure = lastReadFailure;
        if (keys.isEmpty() && failure != null) {
            throw new KeySourceException(failure.getMessage(), failure);
        }
        return keys;
    }
}
