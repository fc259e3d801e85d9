package dev.custody.security;

import dev.custody.config.YamlFiles;
import dev.custody.model.Digests;
import dev.custody.model.Names;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A node's {@code tokens_file}. It holds only digests, so it is not a secret. */
public record TokenFile(List<Entry> tokens, @Nullable OidcSettings oidc) {
    private static final Pattern SHA256 = Pattern.compile("[0-9a-f]{64}");

    /**
     * One token. Several may have the same name, so that a token can be replaced without a gap.
     *
     * @param expires an RFC 3339 time
     * @param groups null for all groups
     */
    public record Entry(
            String name,
            Role role,
            String sha256,
            @Nullable String expires,
            @Nullable GroupPatterns groups) {
        public Entry {
            if (groups != null) {
                groups.checkPatterns();
            }
            Names.checkName("token", name);
            sha256 = sha256.strip().toLowerCase(Locale.ROOT);
            // The message omits the value, which may be the token itself.
            if (!SHA256.matcher(sha256).matches()) {
                throw new IllegalArgumentException(
                        "sha256 must be the 64 hexadecimal digits of the token's SHA-256 digest");
            }
            parseExpiry(expires);
        }

        boolean isExpired(Instant now) {
            return !now.isBefore(parseExpiry(expires));
        }
    }

    /** Reads and validates a file. */
    public static TokenFile load(Path file) {
        TokenFile content = YamlFiles.read(file, TokenFile.class);
        Set<String> digests = new HashSet<>();
        for (int index = 0; index < content.tokens.size(); index++) {
            if (!digests.add(content.tokens.get(index).sha256())) {
                throw YamlFiles.createValueError(file, "/tokens/" + index + "/sha256", "the token is listed twice");
            }
        }
        return content;
    }

    /** Returns the value of {@code sha256} for {@code token}. */
    public static String digestToken(String token) {
        return HexFormat.of().formatHex(Digests.computeSha256(token));
    }

    private static Instant parseExpiry(@Nullable String text) {
        try {
            return text == null
                    ? Instant.MAX
                    : OffsetDateTime.parse(text.replace(' ', 'T')).toInstant();
        } catch (DateTimeParseException exception) {
            throw new IllegalArgumentException(
                    "expires=\"%s\" is not a time such as 2030-01-31T00:00:00Z".formatted(text), exception);
        }
    }
}
