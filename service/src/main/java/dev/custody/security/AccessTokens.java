package dev.custody.security;

import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Authenticates HTTP requests by their bearer token. Thread-safe. */
public final class AccessTokens {
    private static final String SCHEME = "Bearer ";

    private final Supplier<TokenFile> source;

    public AccessTokens(Supplier<TokenFile> source) {
        this.source = source;
    }

    /** Reads {@code file} now, and again with each run of {@code reloader}. */
    public static AccessTokens load(Path file, FileReloader reloader) {
        return new AccessTokens(reloader.watchFile(file, TokenFile::load));
    }

    /** Returns null unless the {@code Authorization} header holds a listed token that has not expired. */
    public @Nullable Caller findCaller(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            return null;
        }
        // Only digests are compared, so the time taken reveals nothing about a token.
        String digest =
                TokenFile.digestToken(authorization.substring(SCHEME.length()).strip());
        return source.get().tokens().stream()
                .filter(entry -> entry.sha256().equals(digest) && !entry.isExpired(Instant.now()))
                .map(entry -> new Caller(
                        entry.name(), entry.role(), Objects.requireNonNullElse(entry.groups(), GroupPatterns.ALL)))
                .findFirst()
                .orElse(null);
    }
}
