package dev.custody.cli.client;

import static java.util.Objects.requireNonNull;

import dev.custody.config.Tokens;
import dev.custody.model.Addresses;
import dev.custody.model.Names;
import dev.custody.security.SslContexts;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The client configuration file, whose keys are these components in snake_case.
 *
 * @param regions both regions by name, in display order
 */
public record ClientConfiguration(Map<String, Region> regions) {
    public ClientConfiguration {
        if (regions.size() != 2) {
            throw new IllegalArgumentException("regions must have exactly 2 entries");
        }
        regions.keySet().forEach(name -> Names.checkName("region", name));
    }

    /**
     * How to reach one region. Exactly one of {@code token}, {@code tokenFile} and {@code loginFile} is set.
     *
     * @param endpoints the API URLs of its nodes, such as {@code http://127.0.0.1:41001}
     * @param tokenFile like the other paths, it starts at the configuration file's directory if it is relative
     * @param loginFile where {@code custody login} stores its tokens
     * @param caFile the CAs to trust for HTTPS, instead of the JDK's
     * @param nbdTlsDirectory an NBD client's credentials, for the commands that open disks
     */
    public record Region(
            List<URI> endpoints,
            @Nullable String token,
            @Nullable String tokenFile,
            @Nullable Path loginFile,
            @Nullable Path caFile,
            @Nullable Path nbdTlsDirectory) {

        public Region {
            if (endpoints.isEmpty()) {
                throw new IllegalArgumentException("endpoints must list at least one URL");
            }
            endpoints.forEach(Region::checkEndpoint);
            if (Stream.of(token, tokenFile, loginFile).filter(Objects::nonNull).count() != 1 || "".equals(tokenFile)) {
                throw new IllegalArgumentException(
                        "a region needs a value for exactly one of token, token_file and login_file");
            }
        }

        RegionAccess readAccess(Path configurationFile, @Nullable String requestId) {
            return new RegionAccess(
                    loginFile == null
                            ? RegionAccess.wrapToken(readToken(configurationFile))
                            : new LoginFile(
                                    configurationFile.resolveSibling(loginFile).normalize()),
                    caFile == null
                            ? null
                            : SslContexts.createForHttpsClient(configurationFile.resolveSibling(caFile))
                                    .getSocketFactory(),
                    nbdTlsDirectory == null ? null : configurationFile.resolveSibling(nbdTlsDirectory),
                    requestId);
        }

        @Override
        public String toString() {
            return "Region" + endpoints;
        }

        /** Returns the token, from {@code tokenFile} if the configuration does not hold it. */
        private String readToken(Path configurationFile) {
            return token != null
                    ? Tokens.parseToken(configurationFile + ": the key token", token)
                    : Tokens.readToken(configurationFile.resolveSibling(requireNonNull(tokenFile)));
        }

        private static void checkEndpoint(URI endpoint) {
            if (endpoint.getHost() == null
                    || endpoint.getPort() > Addresses.MAX_PORT
                    || !("http".equalsIgnoreCase(endpoint.getScheme())
                            || "https".equalsIgnoreCase(endpoint.getScheme()))) {
                throw new IllegalArgumentException(
                        "endpoint \"%s\" is not a URL such as http://127.0.0.1:41001".formatted(endpoint));
            }
            if ("http".equalsIgnoreCase(endpoint.getScheme()) && !Addresses.isLoopbackHost(endpoint.getHost())) {
                throw new IllegalArgumentException(
                        "endpoint \"%s\" would send the token unencrypted; use https://".formatted(endpoint));
            }
        }
    }
}
