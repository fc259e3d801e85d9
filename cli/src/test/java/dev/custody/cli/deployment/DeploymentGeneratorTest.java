package dev.custody.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.cli.client.ClientConfiguration;
import dev.custody.config.YamlFiles;
import dev.custody.control.ensemble.ZooKeeperMember;
import dev.custody.node.Node;
import dev.custody.node.NodeConfiguration;
import dev.custody.security.FileReloader;
import dev.custody.security.WitnessTls;
import dev.custody.witness.process.WitnessConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeploymentGeneratorTest {
    private static final Path EXAMPLES = Path.of("../examples");

    @TempDir
    Path directory;

    @Test
    void writesSelfContainedDirectoryForEachNodeOfTheExample() throws IOException {
        List<Path> nodeDirectories = generateFiles("link_rate: 10gbit", "link_rate: 2gbit");

        assertThat(nodeDirectories).hasSize(6);
        Path installed = Files.move(nodeDirectories.getLast(), directory.resolve("etc"));
        NodeConfiguration configuration = NodeConfiguration.load(installed.resolve("node.yaml"));
        Node.checkPrerequisites(configuration);
        assertThat(configuration)
                .extracting(
                        NodeConfiguration::name,
                        NodeConfiguration::rack,
                        NodeConfiguration::bindHost,
                        NodeConfiguration::linkRate)
                .containsExactly("south-3", "c", "10.2.0.3", "2gbit");
        ClientConfiguration.Region south = YamlFiles.read(
                        directory.resolve("output/client.yaml"), ClientConfiguration.class)
                .regions()
                .get("south");
        assertThat(south.endpoints()).hasSize(3).last().hasToString("https://10.2.0.3:7100");
        assertThat(south.caFile()).isEqualTo(Path.of("ca/ca-cert.pem"));
    }

    @Test
    void exampleNodeConfigurationWorksWithGeneratedCredentials() throws IOException {
        Path file = Files.copy(
                EXAMPLES.resolve("node.yaml"), generateFiles("", "").getFirst().resolve("example.yaml"));

        Node.checkPrerequisites(NodeConfiguration.load(file));
    }

    @Test
    void writesTheWitnessesConfigurationAndCertificate() throws IOException {
        generateFiles("# witness: {host: 10.3.0.1}", "witness: {host: 127.0.0.1}");

        Path installed = Files.move(directory.resolve("output/witness"), directory.resolve("etc"));
        WitnessConfiguration configuration = WitnessConfiguration.load(installed.resolve("witness.yaml"));
        var _ = new WitnessTls(configuration.tlsDirectory(), configuration.regions(), new FileReloader());
        assertThat(configuration.regions()).containsExactly("north", "south");
        assertThat(configuration.port()).isEqualTo(7110);
    }

    @Test
    void keepsKeysAndTokensWhenNodeIsAdded() throws IOException {
        generateFiles("", "");
        List<String> secrets = readSecrets();

        assertThat(generateFiles("# - {name: north-hv1", "- {name: north-hv1")).hasSize(7);

        assertThat(readSecrets()).isEqualTo(secrets);
        assertThat(NodeConfiguration.load(directory.resolve("output/nodes/north/north-hv1/node.yaml"))
                        .storage())
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            link_rate: 10gbit  | link_rte: 10gbit | :12: regions.north.nodes[0]: link_rte: unknown key
            link_rate: 10gbit  | region: south    | :12: regions.north.nodes[0]: settings must not set name or region
            host: 10.2.0.3     | host: 10.1.0.1   | :22: regions.south.nodes[2].host: 10.1.0.1:7100 is also the address of north-1
            name: south-3      | name: south-2    | :17: regions.south: node south-2 is listed twice
            south-2, south-3]  | south-2, s3]     | :17: regions.south: zookeeper_members names s3, which is not in nodes
            south-2, south-3]  | south-2]         | :20: regions.south.nodes[0]: zookeeper_members: expected 3 or 5 members
            """)
    void namesInvalidKeyAndWritesNothing(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> generateFiles(original, replacement))
                .hasMessageContaining("deployment.yaml" + expectedMessage);

        assertThat(directory.resolve("output")).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource({"north-3, north-4, north-4 at 10.1.0.3:7110", "10.1.0.3, 10.1.0.9, north-3 at 10.1.0.9:7110"})
    void refusesChangedMemberAndWritesNothing(String original, String replacement, String expectedMember)
            throws IOException {
        Path nodeFile = generateFiles("", "").getFirst().resolve("node.yaml");
        String content = Files.readString(nodeFile);

        assertThatThrownBy(() -> generateFiles(original, replacement))
                .hasMessageContainingAll("zookeeper_members cannot change", "north-3 at 10.1.0.3:7110", expectedMember);

        assertThat(nodeFile).hasContent(content);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # keys of the nodes x0, x1, ... that precede the example's | expected members
            rack: a                             | x0 north-2 north-3
            rack: a; settings: {storage: false} | x0 north-2 north-3
            rack: a; rack: a                    | x0 north-2 north-3
            rack: a; rack: b                    | x0 x1 north-1 north-2 north-3
            rack: a; rack: a; rack: a; rack: b  | x0 x1 x3 north-2 north-3
            """)
    void spreadsDefaultMembersOverRacksOfStorageNodes(String nodeKeys, String expectedMembers) throws IOException {
        assertThat(generateDefaultMembers(nodeKeys)).containsExactlyInAnyOrder(expectedMembers.split(" ", -1));
    }

    @Test
    void keepsThreeMembersWhenRegionGrowsToFiveNodes() throws IOException {
        generateFiles("", "");

        assertThat(generateDefaultMembers("rack: d; rack: e")).containsExactly("north-1", "north-2", "north-3");
    }

    private List<String> generateDefaultMembers(String nodeKeys) throws IOException {
        String[] keys = nodeKeys.split(";", -1);
        String nodes = IntStream.range(0, keys.length)
                .mapToObj(index -> "\n      - {name: x%d, host: 10.3.0.1%d, %s}".formatted(index, index, keys[index]))
                .collect(Collectors.joining());
        Path nodeDirectory = generateFiles(
                        "zookeeper_members: [north-1, north-2, north-3]\n    nodes:", "nodes:" + nodes)
                .getFirst();
        return NodeConfiguration.load(nodeDirectory.resolve("node.yaml")).zookeeperMembers().stream()
                .map(ZooKeeperMember::name)
                .toList();
    }

    private List<Path> generateFiles(String original, String replacement) throws IOException {
        Path file = Files.writeString(
                directory.resolve("deployment.yaml"),
                Files.readString(EXAMPLES.resolve("deployment.yaml")).replace(original, replacement));
        return new DeploymentGenerator(file, directory.resolve("output"))
                .generateFiles(Instant.now().plus(Duration.ofDays(1)));
    }

    private List<String> readSecrets() throws IOException {
        return List.of(
                Files.readString(directory.resolve("output/ca/ca-cert.pem")),
                Files.readString(directory.resolve("output/tokens/admin.token")),
                Files.readString(directory.resolve("output/nodes/north/north-1/server-key.pem")));
    }
}
