package dev.custody.security;

import static java.util.Objects.requireNonNullElse;

import dev.custody.model.Addresses;
import java.net.URI;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The key {@code oidc} of a {@link TokenFile}: the identity provider whose ID tokens the node accepts, and the rights that they give.
 *
 * @param clientId a public client that may use the device authorization grant
 * @param scopes those requested besides {@code openid}
 * @param caFile the CAs to trust for the provider, instead of the JDK's
 */
public record OidcSettings(
        URI issuer,
        String clientId,
        @Nullable List<String> scopes,
        @Nullable String nameClaim,
        @Nullable String rolesClaim,
        @Nullable Path caFile,
        List<Grant> roles) {
    /** No static token's name has a colon, so a user cannot appear as one in the audit trail. */
    private static final String NAME_PREFIX = "sso:";

    private static final Pattern USER_NAME = Pattern.compile("[^\\p{C}]{1,124}");

    /** The rights of a user whose roles claim has the value {@code claim}. A null {@code groups} allows all. */
    public record Grant(String claim, Role role, @Nullable GroupPatterns groups) {
        public Grant {
            if (groups != null) {
                groups.checkPatterns();
            }
        }
    }

    public OidcSettings {
        checkProviderUrl(issuer);
        if (caFile != null && !caFile.isAbsolute()) {
            throw new IllegalArgumentException("ca_file=\"%s\" is not an absolute path".formatted(caFile));
        }
        if (roles.isEmpty()) {
            throw new IllegalArgumentException("roles must list at least one claim");
        }
    }

    static URI checkProviderUrl(@Nullable URI url) {
        if (url == null
                || url.getHost() == null
                || !("https".equals(url.getScheme())
                        || ("http".equals(url.getScheme()) && Addresses.isLoopbackHost(url.getHost())))) {
            throw new IllegalArgumentException("the provider's URL \"%s\" does not start with https://".formatted(url));
        }
        return url;
    }

    List<String> listScopes() {
        return requireNonNullElse(scopes, List.of("profile", "offline_access"));
    }

    /** Gives the highest role of the matching grants, for the groups of the grants with that role. */
    Caller mapClaims(Map<String, Object> claims) throws LoginException {
        String nameKey = requireNonNullElse(nameClaim, "preferred_username");
        if (!(claims.get(nameKey) instanceof String name)
                || !USER_NAME.matcher(name).matches()) {
            throw new LoginException(
                    "the ID token's claim %s is no name of 1 to 124 printable characters".formatted(nameKey));
        }
        String rolesKey = requireNonNullElse(rolesClaim, "groups");
        Object values = claims.get(rolesKey);
        List<Grant> grants = roles.stream()
                .filter(grant ->
                        values instanceof List<?> list ? list.contains(grant.claim) : grant.claim.equals(values))
                .toList();
        Role role = grants.stream()
                .map(Grant::role)
                .max(Comparator.naturalOrder())
                .orElseThrow(() -> new LoginException(
                        "the claim %s of user %s has no value that oidc.roles lists".formatted(rolesKey, name)));
        List<String> patterns = grants.stream()
                .filter(grant -> grant.role == role)
                .flatMap(grant -> requireNonNullElse(grant.groups, GroupPatterns.ALL).patterns().stream())
                .distinct()
                .toList();
        return new Caller(NAME_PREFIX + name, role, new GroupPatterns(patterns));
    }
}
