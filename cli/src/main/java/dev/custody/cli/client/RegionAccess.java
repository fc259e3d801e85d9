package dev.custody.cli.client;

import java.io.IOException;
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
        TokenSource tokens,
        @Nullable SSLSocketFactory httpsSockets,
        @Nullable Path nbdTlsDirectory,
        @Nullable String requestId) {
    /** Gives the token for a request to {@code endpoint}, which may first renew it. */
    interface TokenSource {
        String getToken(NodeEndpoint endpoint) throws IOException;
    }

    static TokenSource wrapToken(String token) {
        return _ -> token;
    }

    @Override
    public String toString() {
        return "RegionAccess[token omitted]";
    }
}
