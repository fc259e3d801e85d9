package dev.custody.security;

import dev.custody.model.Addresses;
import dev.custody.model.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A credential to create. The constructors validate everything, so that bad input is found before a file is written. */
public sealed interface CredentialRequest {
    /** {@code hosts} are the DNS names and IP addresses by which API and NBD clients reach the node. */
    record Node(String region, String name, List<String> hosts) implements CredentialRequest {
        public Node {
            Names.checkName("region", region);
            Names.checkName("node", name);
            if (hosts.isEmpty()
                    || !hosts.stream().allMatch(host -> Addresses.isValidAddress(Addresses.formatAddress(host, 1)))) {
                throw new IllegalArgumentException(
                        "node %s has hosts=%s, expected DNS names or IP addresses".formatted(name, hosts));
            }
        }
    }

    /** The nodes identify the witness by its grant, so {@code host} only describes it. */
    record Witness(String host) implements CredentialRequest {
        public Witness {
            if (!Addresses.isValidAddress(Addresses.formatAddress(host, 1))) {
                throw new IllegalArgumentException(
                        "the witness has host=%s, expected a DNS name or an IP address".formatted(host));
            }
        }
    }

    /** See {@link CertificateGrants#groupPatterns}. */
    record NbdClient(String name, List<String> groupPatterns) implements CredentialRequest {
        public NbdClient {
            Names.checkName("NBD client", name);
            new GroupPatterns(groupPatterns).checkPatterns();
        }
    }

    /** Null {@code groups} allow all. */
    record Token(String name, Role role, @Nullable GroupPatterns groups) implements CredentialRequest {
        public Token(String name, Role role) {
            this(name, role, null);
        }

        public Token {
            Names.checkName("token", name);
            if (groups != null) {
                groups.checkPatterns();
            }
        }
    }
}
