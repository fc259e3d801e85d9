package dev.custody.config;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads bearer tokens, ignoring the whitespace around them. Every failure is an {@link InvalidFileException}. */
public final class Tokens {
    private static final Pattern VALID_TOKEN = Pattern.compile("\\p{Graph}+");

    private Tokens() {}

    public static String readToken(Path file) {
        return parseToken(file.toString(), String.join("\n", TextFiles.readLines(file)));
    }

    /** {@code location} names the origin of {@code text} in the error message. */
    public static String parseToken(String location, String text) {
        String token = text.strip();
        if (!VALID_TOKEN.matcher(token).matches()) {
            throw new InvalidFileException(
                    location + " must hold one token of printable ASCII characters without spaces", null);
        }
        return token;
    }
}
