package dev.custody.security;

import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTParser;
import dev.custody.config.InvalidFileException;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Authenticates HTTP requests by their bearer token. Thread-safe. */
public final class AccessTokens {
    private static final String SCHEME = "Bearer ";

    private final Supplier<TokenFile> source;
    private @Nullable OidcProvider provider;

    public AccessTokens(Supplier<TokenFile> source) {
        this.source = source;
    }

    /** Reads {@code file} now, and again with each run of {@code reloader}. */
    public static AccessTokens load(Path file, FileReloader reloader) {
        return new AccessTokens(reloader.watchFile(file, TokenFile::load));
    }

    /** Throws unless single sign-on is configured. */
    public synchronized OidcProvider getProvider() throws LoginException {
        OidcSettings settings = source.get().oidc();
        if (settings == null) {
            throw new LoginException("single sign-on is not configured: the node's tokens_file has no key oidc");
        }
        if (provider == null || !provider.getSettings().equals(settings)) {
            try {
                provider = new OidcProvider(settings, provider);
            } catch (InvalidFileException exception) {
                throw new LoginException("oidc.ca_file is invalid: " + exception.getMessage());
            }
        }
        return provider;
    }

    /**
     * Returns null unless the {@code Authorization} header holds a listed token that has not expired, or an ID token. Only the latter
     * depends on the identity provider.
     */
    public @Nullable Caller findCaller(@Nullable String authorization) throws LoginException {
        if (authorization == null || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            return null;
        }
        String token = authorization.substring(SCHEME.length()).strip();
        Caller listed = findListedCaller(token);
        if (listed != null || source.get().oidc() == null) {
            return listed;
        }
        JWT idToken;
        try {
            idToken = JWTParser.parse(token);
        } catch (ParseException | RuntimeException _) {
            // The parser throws NullPointerException for a header of "null".
            return null;
        }
        return getProvider().verifyCaller(idToken);
    }

    private @Nullable Caller findListedCaller(String token) {
        // Only digests are compared, so the time taken reveals nothing about a token.
        String digest = TokenFile.digestToken(token);
        return source.get().tokens().stream()
                .filter(entry -> entry.sha256().equals(digest) && !entry.isExpired(Instant.now()))
                .map(entry -> new Caller(
                        entry.name(), entry.role(), Objects.requireNonNullElse(entry.groups(), GroupPatterns.ALL)))
                .findFirst()
                .orElse(null);
    }
}
