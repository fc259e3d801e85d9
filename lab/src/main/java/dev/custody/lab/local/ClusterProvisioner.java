package dev.custody.lab.local;

import dev.custody.cli.client.ClientConfiguration;
import dev.custody.config.YamlFiles;
import dev.custody.control.ensemble.Ensemble;
import dev.custody.control.ensemble.ZooKeeperMember;
import dev.custody.lab.link.LinkConfiguration;
import dev.custody.node.NodeConfiguration;
import dev.custody.node.NodeConfiguration.Driver;
import dev.custody.security.CredentialDirectory;
import dev.custody.security.CredentialRequest;
import dev.custody.security.NbdUrls;
import dev.custody.security.Role;
import dev.custody.security.TokenIssuer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes the files of a new local cluster. It starts no process. */
final class ClusterProvisioner {
    private static final String LOOPBACK_HOST = "127.0.0.1";
    private static final String CLIENT_NAME = "local";
    private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(365);

    private final ClusterLayout layout;
    private final ClusterOptions options;
    private final PortBlock ports;
    private final CredentialDirectory credentials;
    private final List<LocalNode> nodes = new ArrayList<>();
    private final List<LinkConfiguration.Route> routes = new ArrayList<>();

    ClusterProvisioner(ClusterLayout layout, ClusterOptions options, PortBlock ports) {
        this.layout = layout;
        this.options = options;
        this.ports = ports;
        credentials = layout.getCredentials();
    }

    void writeClusterFiles() throws IOException {
        checkNothingIsReplaced();
        Files.createDirectories(layout.directory());
        // Fails in the second of two concurrent commands.
        Files.createDirectory(layout.getConfigurationDirectory());
        Files.createDirectories(layout.getLogDirectory());

        Files.write(layout.getNodeJvmOptionsFile(), options.nodeJvmOptions());
        int controlPort = ports.allocatePort();
        Map<String, ClientConfiguration.Region> clientRegions = new LinkedHashMap<>();
        for (String region : LocalCluster.REGIONS) {
            clientRegions.put(region, writeRegion(region));
        }
        writeCredentials();
        LocalWitness.writeFiles(layout, ports, selectForTls(credentials.getWitnessDirectory()));
        YamlFiles.write(
                layout.getConfigurationFile(ClusterLayout.LINK_NAME),
                new LinkConfiguration(controlPort, layout.getTokenFile(), options.link(), routes));
        YamlFiles.write(layout.getClientConfigurationFile(), new ClientConfiguration(clientRegions));
        // Last, because it marks the directory as a complete cluster.
        YamlFiles.write(layout.getStateFile(), new ClusterState(nodes, createUrl("http", controlPort), null, null));
    }

    private void checkNothingIsReplaced() {
        for (Path path : List.of(
                layout.getStateFile(),
                layout.getClientConfigurationFile(),
                layout.getConfigurationDirectory(),
                layout.getDataRootDirectory())) {
            if (Files.exists(path)) {
                throw new IllegalArgumentException(
                        "cannot create a cluster: %s already exists; choose an empty directory".formatted(path));
            }
        }
    }

    private void writeCredentials() throws IOException {
        Files.createDirectory(credentials.path());
        var tokens = new TokenIssuer(credentials.getTokenListFile());
        tokens.addToken(new CredentialRequest.Token(CLIENT_NAME, Role.OPERATOR));
        tokens.writeFiles(_ -> layout.getTokenFile());
        if (options.tls()) {
            List<CredentialRequest> requests = new ArrayList<>();
            requests.add(new CredentialRequest.NbdClient(CLIENT_NAME, List.of("*")));
            requests.add(new CredentialRequest.Witness(LOOPBACK_HOST));
            nodes.forEach(node -> requests.add(
                    new CredentialRequest.Node(node.region(), node.name(), List.of(LOOPBACK_HOST, "localhost"))));
            credentials.createCredentials(requests, Instant.now().plus(CERTIFICATE_VALIDITY));
        }
    }

    private @Nullable Path selectForTls(Path path) {
        return options.tls() ? path : null;
    }

    private ClientConfiguration.Region writeRegion(String region) {
        List<ZooKeeperMember> members = new ArrayList<>();
        for (int nodeNumber = 1; nodeNumber <= Ensemble.getDefaultMemberCount(options.nodeCount()); nodeNumber++) {
            members.add(new ZooKeeperMember(
                    formatNodeName(region, nodeNumber),
                    LOOPBACK_HOST,
                    ports.allocatePort(),
                    ports.allocatePort(),
                    ports.allocatePort(),
                    ports.allocatePort()));
        }
        List<URI> endpoints = new ArrayList<>();
        for (int nodeNumber = 1; nodeNumber <= options.nodeCount(); nodeNumber++) {
            LocalNode node = writeNode(formatNodeName(region, nodeNumber), region, members);
            nodes.add(node);
            endpoints.add(node.apiUrl());
        }
        return new ClientConfiguration.Region(
                endpoints,
                null,
                layout.getTokenFile().toString(),
                null,
                selectForTls(credentials.getAuthoritiesFile()),
                selectForTls(credentials.getNbdClientDirectory(CLIENT_NAME)));
    }

    private LocalNode writeNode(String name, String region, List<ZooKeeperMember> members) {
        var route = new LinkConfiguration.Route(
                ports.allocatePort(), ports.allocatePort(), region.equals(LocalCluster.NORTH));
        routes.add(route);
        var configuration = new NodeConfiguration(
                name,
                region,
                /* rack= */ null,
                layout.getDataRootDirectory().resolve(name),
                credentials.getTokenListFile(),
                selectForTls(credentials.getNodeDirectory(region, name)),
                LOOPBACK_HOST,
                LOOPBACK_HOST,
                ports.allocatePort(),
                ports.allocatePort(),
                ports.allocatePort(),
                route.targetPort(),
                LOOPBACK_HOST + ":" + route.listenPort(),
                true,
                members,
                createDrivers(),
                /* hooks= */ Map.of(),
                NodeConfiguration.DEFAULT_REPAIR_DELAY,
                NodeConfiguration.DEFAULT_SCRUB_INTERVAL,
                NodeLinkRates.formatRate(options.nodeLinkBitsPerSecond()),
                NodeConfiguration.DEFAULT_MAX_HOLD_DURATION);
        YamlFiles.write(layout.getConfigurationFile(name), configuration);
        return new LocalNode(
                name,
                region,
                null,
                null,
                configuration.dataDirectory(),
                createUrl(options.tls() ? "https" : "http", configuration.apiPort()),
                NbdUrls.createServerUrl(
                        LOOPBACK_HOST + ":" + configuration.nbdPort(),
                        selectForTls(credentials.getNbdClientDirectory(CLIENT_NAME))));
    }

    private Map<String, Driver> createDrivers() {
        Map<String, Driver> drivers = new TreeMap<>(options.extraDrivers());
        drivers.putIfAbsent(
                ClusterOptions.ORDER_ENTRY_DRIVER,
                new Driver("process", JavaCommands.buildCliCommand("order-server"), null));
        return drivers;
    }

    private static String formatNodeName(String region, int nodeNumber) {
        return region + "-" + nodeNumber;
    }

    private static URI createUrl(String scheme, int port) {
        return URI.create("%s://%s:%d".formatted(scheme, LOOPBACK_HOST, port));
    }
}
