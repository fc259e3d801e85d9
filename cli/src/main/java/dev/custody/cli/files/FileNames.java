package dev.custody.cli.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** File names are bytes, and are compared as strings with one character for each byte. */
final class FileNames {
    private static final Pattern ESCAPED_BYTE = Pattern.compile("\\\\x(\\p{XDigit}{2})");
    private static final Pattern BYTE_TO_ESCAPE = Pattern.compile("[\\\\\\x80-\\xff]");

    private FileNames() {}

    /** Replaces each {@code \xNN} of a tool's output with that byte. */
    static String unescapeBytes(String name) {
        return ESCAPED_BYTE
                .matcher(name)
                .replaceAll(
                        match -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(match.group(1), 16))));
    }

    /** Decodes {@code path} as UTF-8. If it is not, backslashes and the bytes outside ASCII become {@code \xNN}. */
    static String formatPath(String path) {
        byte[] bytes = path.getBytes(ISO_8859_1);
        String text = new String(bytes, UTF_8);
        return Arrays.equals(text.getBytes(UTF_8), bytes)
                ? text
                : BYTE_TO_ESCAPE
                        .matcher(path)
                        .replaceAll(match -> Matcher.quoteReplacement(
                                "\\x%02x".formatted(match.group().codePointAt(0))));
    }
}
