package dev.custody.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.config.InvalidFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeTlsTest {
    private final Instant expiry = Instant.now().plus(Duration.ofDays(30)).truncatedTo(ChronoUnit.SECONDS);

    private final FileReloader reloader = new FileReloader();
    private CredentialDirectory credentials;
    private Path directory;

    @BeforeEach
    void createCertificates(@TempDir Path path) throws IOException {
        credentials = new CredentialDirectory(path);
        credentials.createCredentials(List.of(new CredentialRequest.Node("north", "n1", List.of("n1"))), expiry);
        directory = credentials.getNodeDirectory("north", "n1");
        credentials.createCredentials(List.of(new CredentialRequest.NbdClient("client", List.of("*"))), expiry);
        for (String name : List.of("client-cert.pem", "client-key.pem")) {
            Files.copy(credentials.getNbdClientDirectory("client").resolve(name), directory.resolve(name));
        }
    }

    @Test
    void readsFilesAsPeoplePasteThem() throws IOException {
        for (String name : List.of("ca-cert.pem", "server-cert.pem", "server-key.pem")) {
            Path file = directory.resolve(name);
            Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", " \r\n\r\n  "));
        }

        assertThat(new NodeTls(directory, "north", reloader).getExpiry()).isEqualTo(expiry);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # source        | target          | expected message
            client-key.pem  | server-key.pem  | server-key.pem: the key does not belong to the first certificate
            server-cert.pem | server-key.pem  | server-key.pem: the file holds no PEM private key
            server-key.pem  | server-cert.pem | server-cert.pem: expected only complete PEM certificates
            client-cert.pem | ca-cert.pem     | server-cert.pem: not a valid certificate for a node of region north
            """)
    void namesTheMisplacedFileWithoutQuotingTheKey(String source, String target, String expectedMessage)
            throws IOException {
        String keyLine = Files.readAllLines(directory.resolve("server-key.pem")).get(1);
        Files.copy(directory.resolve(source), directory.resolve(target), REPLACE_EXISTING);

        assertThatThrownBy(() -> new NodeTls(directory, "north", reloader))
                .isInstanceOf(InvalidFileException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining(keyLine);
    }

    @Test
    void refusesTheCertificateOfAnotherRegionOrAnExpiredOne() throws IOException {
        assertThatThrownBy(() -> new NodeTls(directory, "south", reloader))
                .hasMessageContaining("expected the URI name [urn:custody:node:south]");

        Instant past = expiry.minus(Duration.ofDays(30)).minusSeconds(60);
        credentials.renewCertificates(past);
        assertThatThrownBy(() -> new NodeTls(directory, "north", reloader)).hasMessageContaining("expires at " + past);
    }

    @Test
    void keepsThePreviousCertificateWhileTheFilesAreInvalid() throws IOException {
        var tls = new NodeTls(directory, "north", reloader);
        credentials.renewCertificates(expiry.plusSeconds(1));
        Path keyFile = directory.resolve("server-key.pem");
        String key = Files.readString(keyFile);

        for (int length = 0; length < key.indexOf("-----END"); length += 7) {
            Files.writeString(keyFile, key.substring(0, length));
            reloader.reloadFiles();
            assertThat(tls.getExpiry()).isEqualTo(expiry);
        }

        Files.writeString(keyFile, key);
        reloader.reloadFiles();
        assertThat(tls.getExpiry()).isEqualTo(expiry.plusSeconds(1));
    }
}
