package dev.custody.model;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256, without the checked exception of {@link MessageDigest#getInstance}. */
public final class Digests {
    private Digests() {}

    public static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every Java platform provides SHA-256", exception);
        }
    }

    /** Returns the digest of {@code text} in UTF-8. */
    public static byte[] computeSha256(String text) {
        return createSha256().digest(text.getBytes(StandardCharsets.UTF_8));
    }
}
