package dev.custody.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.custody.config.InvalidFileException;
import dev.custody.config.TextFiles;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Collectors;

/** Reads PEM files. Every failure is an {@link InvalidFileException}, whose message never quotes the content. */
public final class PemFiles {
    private PemFiles() {}

    /** Returns the file's certificates in order. There is at least one. */
    public static List<X509Certificate> readCertificates(Path file) {
        try {
            List<X509Certificate> certificates = CertificateFactory.getInstance("X.509")
                    .generateCertificates(
                            new ByteArrayInputStream(readText(file).getBytes(UTF_8)))
                    .stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (certificates.isEmpty()) {
                throw new CertificateException("the file is empty");
            }
            return certificates;
        } catch (CertificateException exception) {
            throw new InvalidFileException(
                    file + ": expected only complete PEM certificates, each starting with -----BEGIN CERTIFICATE-----",
                    exception);
        }
    }

    /** Drops the indentation and blank lines that pasting adds. */
    static String readText(Path file) {
        return TextFiles.readLines(file).stream()
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .collect(Collectors.joining("\n", "", "\n"));
    }
}
