package dev.custody.cli.client;

import dev.custody.model.Names;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The client configuration file, whose keys are these components in snake_case.
 *
 * @param regions both regions by name, in display order
 */
public record ClientConfiguration(Map<String, Region> regions) {
    public ClientConfiguration {
        if (regions == null || regions.size() != 2) {
            throw new IllegalArgumentException("regions must have exactly 2 entries");
        }
        regions.forEach((name, region) -> {
            Names.checkName("region", name);
            if (region == null) {
                throw new IllegalArgumentException("region \"%s\" has no endpoints".formatted(name));
            }
        });
    }

    /**
     * How to reach one region. Exactly one of {@code token} and {@code tokenFile} is set.
     *
     * @param endpoints the API URLs of its nodes, such as {@code http://127.0.0.1:41001}
     * @param tokenFile a relative path starts at the configuration file's directory
     */
    public record Region(
            List<URI> endpoints,
            @Nullable String token,
            @Nullable String tokenFile) {
        public Region {
            if (endpoints == null || endpoints.isEmpty()) {
                throw new IllegalArgumentException("endpoints must list at least one URL");
            }
            endpoints.forEach(Region::checkEndpoint);
            if ((token == null) == (tokenFile == null)) {
                throw new IllegalArgumentException("a region needs exactly one of token and token_file");
            }
        }

        private static void checkEndpoint(@Nullable URI endpoint) {
            if (endpoint == null
                    || endpoint.getHost() == null
                    || !("http".equalsIgnoreCase(endpoint.getScheme())
                            || "https".equalsIgnoreCase(endpoint.getScheme()))) {
                throw new IllegalArgumentException(
                        "endpoint \"%s\" is not a URL such as http://127.0.0.1:41001".formatted(endpoint));
            }
        }
    }
}
