package dev.custody.cli.client;

import java.nio.file.Path;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * The credentials for one region.
 *
 * @param httpsSockets null to trust the JDK's default CAs
 * @param nbdTlsDirectory an NBD client's certificate, key and CAs
 * @param requestId sent with every request, for the audit trail
 */
public record RegionAccess(
        String token,
        @Nullable SSLSocketFactory httpsSockets,
        @Nullable Path nbdTlsDirectory,
        @Nullable String requestId) {
    @Override
    public String toString() {
        return "RegionAccess[token omitted]";
    }
}
