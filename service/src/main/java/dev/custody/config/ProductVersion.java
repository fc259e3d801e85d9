package dev.custody.config;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** The release's version, which the build copies from the POM. */
public final class ProductVersion {
    private ProductVersion() {}

    public static String readVersion() {
        try (InputStream stream = ProductVersion.class.getResourceAsStream("version.txt")) {
            return new String(stream.readAllBytes(), StandardCharsets.UTF_8).strip();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the resource version.txt", exception);
        }
    }
}
