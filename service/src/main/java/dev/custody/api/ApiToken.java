package dev.custody.api;

import dev.custody.config.InvalidFileException;
import dev.custody.config.Tokens;
import dev.custody.model.Digests;
import java.nio.file.Path;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** The bearer token that the API requires. Only its digest is kept, so a comparison takes the same time for any input. */
public final class ApiToken {
    private static final String SCHEME = "Bearer ";

    private final byte[] digest;

    ApiToken(String token) {
        digest = Digests.computeSha256(token);
    }

    /** Throws {@link InvalidFileException} unless the file holds one token. */
    public static ApiToken readFile(Path file) {
        return new ApiToken(Tokens.readToken(file));
    }

    boolean matchesHeader(@Nullable String authorization) {
        return authorization != null
                && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                && MessageDigest.isEqual(
                        digest,
                        Digests.computeSha256(
                                authorization.substring(SCHEME.length()).strip()));
    }
}
