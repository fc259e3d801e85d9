package dev.custody.cli.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import dev.custody.cli.client.ClientConfiguration;
import dev.custody.config.TextFiles;
import dev.custody.config.YamlFiles;
import dev.custody.control.ensemble.ZooKeeperMember;
import dev.custody.node.NodeConfiguration;
import dev.custody.security.CredentialDirectory;
import dev.custody.security.CredentialRequest;
import dev.custody.security.Role;
import dev.custody.witness.process.WitnessConfiguration;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns a {@link DeploymentFile} into the directory that docs/operating/deployment.md describes. It contacts no node. */
public final class DeploymentGenerator {
    private static final String OPERATOR_NAME = "admin";
    private static final String VIEWER_NAME = "monitoring";
    private static final String NODE_FILE_NAME = "node.yaml";

    private final Path file;
    private final CredentialDirectory credentials;

    public DeploymentGenerator(Path file, Path outputDirectory) {
        this.file = file;
        credentials = new CredentialDirectory(outputDirectory);
    }

    /** Returns the nodes' directories. Nothing is written unless every node's configuration is valid. */
    public List<Path> generateFiles(Instant certificateExpiry) throws IOException {
        DeploymentFile deployment = YamlFiles.read(file, DeploymentFile.class);
        List<NodePlan> nodes = planNodes(deployment);
        List<CredentialRequest> requests = listCredentialRequests(nodes);
        WitnessConfiguration witness = planWitness(deployment, requests);
        credentials.createCredentials(requests, certificateExpiry);
        if (witness != null) {
            YamlFiles.write(credentials.getWitnessDirectory().resolve("witness.yaml"), witness);
        }
        List<Path> directories = new ArrayList<>();
        for (NodePlan node : nodes) {
            directories.add(writeNode(node));
        }
        writeClientConfiguration(deployment, nodes);
        writeNodeLists(nodes);
        return directories;
    }

    private List<NodePlan> planNodes(DeploymentFile deployment) throws IOException {
        List<NodePlan> plans = new ArrayList<>();
        Map<String, String> namesByAddress = new HashMap<>();
        for (var region : deployment.regions().entrySet()) {
            List<DeploymentFile.Node> nodes = region.getValue().nodes();
            EnsemblePlanner ensemble = createEnsemblePlanner(region.getKey(), region.getValue());
            List<ZooKeeperMember> members = ensemble.planMembers();
            for (int index = 0; index < nodes.size(); index++) {
                String pointer = "/regions/%s/nodes/%d".formatted(region.getKey(), index);
                NodePlan plan;
                try {
                    plan = NodePlan.planNode(deployment, region.getKey(), members, nodes.get(index));
                    ensemble.checkMembersUnchanged(plan.configuration());
                } catch (IllegalArgumentException problem) {
                    throw YamlFiles.createValueError(file, pointer, String.valueOf(problem.getMessage()));
                }
                String otherName = namesByAddress.putIfAbsent(
                        plan.formatApiAddress(), plan.configuration().name());
                if (otherName != null) {
                    throw YamlFiles.createValueError(
                            file,
                            pointer + "/host",
                            "%s is also the address of %s".formatted(plan.formatApiAddress(), otherName));
                }
                plans.add(plan);
            }
        }
        return plans;
    }

    /** Adds the witness's certificate to {@code requests}. */
    private @Nullable WitnessConfiguration planWitness(DeploymentFile deployment, List<CredentialRequest> requests) {
        DeploymentFile.Witness witness = deployment.witness();
        if (witness == null) {
            return null;
        }
        try {
            requests.add(new CredentialRequest.Witness(witness.host()));
            return new WitnessConfiguration(
                    List.copyOf(deployment.regions().keySet()),
                    witness.host(),
                    requireNonNullElse(witness.port(), WitnessConfiguration.DEFAULT_PORT),
                    Path.of("/var/lib/custody-witness"),
                    Path.of("."));
        } catch (IllegalArgumentException problem) {
            throw YamlFiles.createValueError(file, "/witness", String.valueOf(problem.getMessage()));
        }
    }

    /** The directory of a node that is no longer listed stays behind, so the newest configuration counts. */
    private EnsemblePlanner createEnsemblePlanner(String regionName, DeploymentFile.Region region) throws IOException {
        Path regionDirectory = requireNonNull(credentials
                .getNodeDirectory(regionName, region.nodes().getFirst().name())
                .getParent());
        try (Stream<Path> directories = Files.exists(regionDirectory) ? Files.list(regionDirectory) : Stream.empty()) {
            List<ZooKeeperMember> previousMembers = directories
                    .map(directory -> directory.resolve(NODE_FILE_NAME))
                    .filter(Files::exists)
                    .max(Comparator.comparingLong(nodeFile -> nodeFile.toFile().lastModified()))
                    .map(nodeFile -> NodeConfiguration.load(nodeFile).zookeeperMembers())
                    .orElse(List.of());
            return new EnsemblePlanner(region, previousMembers, regionDirectory);
        }
    }

    private static List<CredentialRequest> listCredentialRequests(List<NodePlan> nodes) {
        List<CredentialRequest> requests = new ArrayList<>(List.of(
                new CredentialRequest.Token(OPERATOR_NAME, Role.OPERATOR),
                new CredentialRequest.Token(VIEWER_NAME, Role.VIEWER),
                new CredentialRequest.NbdClient(OPERATOR_NAME, List.of("*"))));
        nodes.forEach(node -> requests.add(new CredentialRequest.Node(
                node.configuration().region(), node.configuration().name(), List.of(node.host()))));
        return requests;
    }

    private Path writeNode(NodePlan node) throws IOException {
        Path directory = credentials.getNodeDirectory(
                node.configuration().region(), node.configuration().name());
        YamlFiles.write(directory.resolve(NODE_FILE_NAME), node.keys());
        TextFiles.replaceFile(
                directory.resolve(NodePlan.TOKENS_FILE_NAME), Files.readAllBytes(credentials.getTokenListFile()));
        return directory;
    }

    /** Its paths are relative, so that the directory can be moved. */
    private void writeClientConfiguration(DeploymentFile deployment, List<NodePlan> nodes) {
        var relative = new CredentialDirectory(Path.of(""));
        Map<String, ClientConfiguration.Region> regions = new LinkedHashMap<>();
        for (String regionName : deployment.regions().keySet()) {
            List<URI> endpoints = nodes.stream()
                    .filter(node -> node.configuration().region().equals(regionName))
                    .map(node -> URI.create("https://" + node.formatApiAddress()))
                    .toList();
            regions.put(
                    regionName,
                    new ClientConfiguration.Region(
                            endpoints,
                            null,
                            relative.getTokenFile(OPERATOR_NAME).toString(),
                            null,
                            relative.getAuthoritiesFile(),
                            relative.getNbdClientDirectory(OPERATOR_NAME)));
        }
        YamlFiles.write(credentials.path().resolve("client.yaml"), new ClientConfiguration(regions));
    }

    /** One list for shell loops, and one for Prometheus's file-based service discovery. */
    private void writeNodeLists(List<NodePlan> nodes) throws IOException {
        String lines = nodes.stream()
                .map(node -> "%s %s %s\n"
                        .formatted(
                                node.configuration().region(),
                                node.configuration().name(),
                                node.host()))
                .collect(joining());
        TextFiles.replaceFile(credentials.path().resolve("nodes.txt"), lines.getBytes(UTF_8));
        List<String> targets = nodes.stream().map(NodePlan::formatApiAddress).toList();
        YamlFiles.write(credentials.path().resolve("prometheus-targets.json"), List.of(Map.of("targets", targets)));
    }
}
