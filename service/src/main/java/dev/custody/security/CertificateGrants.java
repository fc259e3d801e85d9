package dev.custody.security;

import dev.custody.model.Names;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a certificate's holder may do. The grants are URIs among its subject alternative names, so a certificate that
 * the same CA issued for another purpose grants nothing.
 *
 * @param nodeRegions the regions in which the holder is a node
 * @param groupPatterns the groups whose disks and backups it may open over NBD: a name, or a prefix followed by '*'
 * @param isWitness whether it is the witness, whose leases the nodes trust
 */
public record CertificateGrants(List<String> nodeRegions, List<String> groupPatterns, boolean isWitness) {
    public static final CertificateGrants ALL_GROUPS = createForNbdClient(List.of("*"));

    static final CertificateGrants WITNESS = new CertificateGrants(List.of(), List.of(), true);

    private static final String WITNESS_URI = "urn:custody:witness";
    private static final String NODE_PREFIX = "urn:custody:node:";
    private static final String GROUP_PREFIX = "urn:custody:group:";
    private static final Integer URI_NAME_TYPE = 6;

    static CertificateGrants createForNode(String region) {
        return new CertificateGrants(List.of(Names.checkName("region", region)), List.of(), false);
    }

    static CertificateGrants createForNbdClient(List<String> groupPatterns) {
        new GroupPatterns(groupPatterns).checkPatterns();
        return new CertificateGrants(List.of(), List.copyOf(groupPatterns), false);
    }

    static CertificateGrants readGrants(X509Certificate certificate) throws CertificateParsingException {
        List<String> uris = Stream.ofNullable(certificate.getSubjectAlternativeNames())
                .flatMap(names -> names.stream())
                .filter(name -> URI_NAME_TYPE.equals(name.getFirst()))
                .map(name -> (String) name.get(1))
                .toList();
        return new CertificateGrants(
                listSuffixes(uris, NODE_PREFIX), listSuffixes(uris, GROUP_PREFIX), uris.contains(WITNESS_URI));
    }

    public boolean allowsGroup(String groupName) {
        return new GroupPatterns(groupPatterns).allowsGroup(groupName);
    }

    List<String> listUris() {
        if (isWitness) {
            return List.of(WITNESS_URI);
        }
        return Stream.concat(
                        nodeRegions.stream().map(NODE_PREFIX::concat),
                        groupPatterns.stream().map(GROUP_PREFIX::concat))
                .toList();
    }

    private static List<String> listSuffixes(List<String> uris, String prefix) {
        return uris.stream()
                .filter(uri -> uri.startsWith(prefix))
                .map(uri -> uri.substring(prefix.length()))
                .toList();
    }
}
