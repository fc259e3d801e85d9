package dev.custody.security;

import java.security.cert.CertificateException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a port requires of the other end's grants, once its certificate chain is known to be valid. */
interface PeerRule {
    PeerRule NBD_CLIENT = grants -> {
        if (grants.groupPatterns().isEmpty()) {
            throw new CertificateException(
                    "the certificate has the grants %s, expected a URI name urn:custody:group:GROUP"
                            .formatted(grants.listUris()));
        }
    };

    PeerRule WITNESS = grants -> {
        if (!grants.isWitness()) {
            throw new CertificateException("the certificate has the grants %s, expected the URI name %s"
                    .formatted(grants.listUris(), CertificateGrants.WITNESS.listUris()));
        }
    };

    void checkGrants(CertificateGrants grants) throws CertificateException;

    /** Accepts the nodes of one region, and none while {@code regionSource} supplies null. */
    static PeerRule requireNodeOf(Supplier<@Nullable String> regionSource) {
        return grants -> {
            String region = regionSource.get();
            if (region == null) {
                throw new CertificateException("this node does not know its peer region yet");
            }
            if (!grants.nodeRegions().contains(region)) {
                // The witness passes a request's region, which may be no valid name.
                throw new CertificateException(
                        "the certificate has the grants %s, expected the URI name [urn:custody:node:%s]"
                                .formatted(grants.listUris(), region));
            }
        };
    }
}
