package dev.custody.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.config.InvalidFileException;
import dev.custody.config.YamlFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigurationTest {
    private static final String MINIMAL_FILE = """
            name: n1
            region: north
            data_directory: data
            tokens_file: /etc/tokens.yaml
            api_port: 7001
            nbd_port: 7002
            node_port: 7003
            link_port: 7004
            zookeeper_members:
              - {name: n1, host: 127.0.0.1, client_port: 11, quorum_port: 12, election_port: 13, recovery_port: 14}
              - {name: n2, host: 127.0.0.2, client_port: 11, quorum_port: 12, election_port: 13, recovery_port: 14}
              - {name: n3, host: 127.0.0.3, client_port: 11, quorum_port: 12, election_port: 13, recovery_port: 14}
            """;

    @TempDir
    Path directory;

    @Test
    void appliesDefaultsAndSurvivesRoundTrip() throws IOException {
        NodeConfiguration configuration = NodeConfiguration.load(writeFile(MINIMAL_FILE));

        assertThat(configuration.bindHost()).isEqualTo("127.0.0.1");
        assertThat(configuration.advertisedLinkAddress()).isEqualTo("127.0.0.1:7004");
        assertThat(configuration.storage()).isTrue();
        assertThat(configuration.dataDirectory()).isEqualTo(directory.resolve("data"));
        assertThat(configuration.tokensFile()).isEqualTo(Path.of("/etc/tokens.yaml"));
        YamlFiles.write(directory.resolve("copy.yaml"), configuration);
        assertThat(NodeConfiguration.load(directory.resolve("copy.yaml"))).isEqualTo(configuration);
    }

    @Test
    void ignoresKeyOfPreviousRelease() throws IOException {
        NodeConfiguration expected = NodeConfiguration.load(writeFile(MINIMAL_FILE));

        assertThat(NodeConfiguration.load(writeFile(MINIMAL_FILE + "skip_unchanged_blocks: true\n")))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            region: north        | region: ../x                         | :2: region: region name "../x" is invalid
            api_port: 7001       | ''                                   | :1: api_port: a value is required
            data_directory: data | data_directory: ""                   | :3: data_directory: a value is required
            nbd_port: 7002       | nbd_port: 70000                      | :6: nbd_port: address "127.0.0.1:70000" is not
            nbd_port: 7002       | nbd_port: 7001                       | :6: nbd_port: 127.0.0.1:7001 is also used by api_port
            link_port: 7004      | link_port: 14                        | :10: zookeeper_members[0].recovery_port: 127.0.0.1:14 is also
            region: north        | region: north~bind_host: 0.0.0.0     | :1: advertised_host: other nodes cannot connect to 0.0.0.0
            region: north        | region: north~bind_host: 127.0.0.9   | :11: zookeeper_members[0].host: this node listens only on
            region: north        | region: north~bind_host: 0.0.0.0~advertised_host: 127.0.0.1 | :3: bind_host: without TLS a node listens only on loopback
            region: north        | region: north~repair_delay: 5        | :3: repair_delay: "5" is not a duration
            region: north        | region: north~link_rate: 0gbit       | :3: link_rate: expected at least 1mbit
            region: north        | region: north~scrub_interval: 0s     | :3: scrub_interval: expected a duration above 0
            region: north        | region: north~storge: false          | :3: storge: unknown key
            region: north        | region: north~advertised_link_address: a | :3: advertised_link_address: address "a" is not
            region: north        | 'region: north~drivers: {vm: {type: kvm, command: [a]}}' | :3: drivers.vm: type="kvm" is unknown
            name: n3             | name: n2                             | :12: zookeeper_members[2].name: the member is listed twice
            '- {name: n3'        | '# {name: n3'                        | :9: zookeeper_members: expected 3 or 5 members, found 2
            """)
    void namesLineAndKeyOfInvalidValue(String original, String replacement, String expectedMessage) throws IOException {
        Path file = writeFile(MINIMAL_FILE.replace(original, replacement.replace('~', '\n')));

        assertThatThrownBy(() -> NodeConfiguration.load(file))
                .isInstanceOf(InvalidFileException.class)
                .hasMessageStartingWith(file + expectedMessage);
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("node.yaml"), text);
    }
}
