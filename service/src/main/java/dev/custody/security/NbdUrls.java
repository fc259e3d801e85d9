package dev.custody.security;

import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** NBD URLs with TLS, in libnbd's form: {@code nbds://HOST:PORT/EXPORT?tls-certificates=DIRECTORY}. */
public final class NbdUrls {
    private static final String DIRECTORY_PARAMETER = "tls-certificates=";

    private NbdUrls() {}

    /** Returns the URL of the server at {@code address}, which is HOST:PORT. A null directory means no TLS. */
    public static URI createServerUrl(String address, @Nullable Path tlsDirectory) {
        if (tlsDirectory == null) {
            return URI.create("nbd://" + address);
        }
        String encodedDirectory = URLEncoder.encode(
                        tlsDirectory.toAbsolutePath().toString(), StandardCharsets.UTF_8)
                .replace("+", "%20")
                .replace("%2F", "/");
        return URI.create("nbds://" + address + "?" + DIRECTORY_PARAMETER + encodedDirectory);
    }

    public static String formatExportUrl(URI server, String exportName) {
        String query = server.getRawQuery() == null ? "" : "?" + server.getRawQuery();
        return server.getScheme() + "://" + server.getRawAuthority() + "/" + exportName + query;
    }

    /** Returns the directory of the client's credentials, or null if {@code url} does not use TLS. */
    public static @Nullable Path findTlsDirectory(URI url) {
        if (!"nbds".equals(url.getScheme())) {
            return null;
        }
        String query = url.getRawQuery();
        if (query == null || !query.startsWith(DIRECTORY_PARAMETER)) {
            throw new IllegalArgumentException(
                    "url=%s names no client certificate; set nbd_tls_directory in the client configuration"
                            .formatted(url));
        }
        return Path.of(URLDecoder.decode(query.substring(DIRECTORY_PARAMETER.length()), StandardCharsets.UTF_8));
    }
}
