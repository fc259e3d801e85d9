package dev.custody.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The bearer token that the API requires. Only its digest is kept, so a comparison takes the same time for any input. */
public final class ApiToken {
    private static final String SCHEME = "Bearer ";
    private static final Pattern VALID_TOKEN = Pattern.compile("\\p{Graph}+");

    private final byte[] digest;

    ApiToken(String token) {
        digest = Digests.computeDigest(token);
    }

    /** Throws {@link IllegalArgumentException} unless the file holds one token. Surrounding whitespace is ignored. */
    public static ApiToken readFile(Path file) {
        String token;
        try {
            token = Files.readString(file).replaceFirst("^\\uFEFF", "").strip();
        } catch (IOException exception) {
            throw new IllegalArgumentException(
                    "api_token_file %s cannot be read: %s".formatted(file, exception), exception);
        }
        if (!VALID_TOKEN.matcher(token).matches()) {
            throw new IllegalArgumentException(
                    "api_token_file %s must hold one token of printable ASCII characters without spaces"
                            .formatted(file));
        }
        return new ApiToken(token);
    }

    boolean matchesHeader(@Nullable String authorization) {
        return authorization != null
                && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                && MessageDigest.isEqual(
                        digest,
                        Digests.computeDigest(
                                authorization.substring(SCHEME.length()).strip()));
    }
}
