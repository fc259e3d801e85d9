package dev.custody.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.config.InvalidFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessTokensTest {
    /** The SHA-256 digest of "abc", from FIPS 180. */
    private static final String DIGEST = "BA7816BF8F01CFEA414140DE5DAE2223B00361A396177A9CB410FF61F20015AD";

    private static final String ENTRY =
            "{name: alice, role: Operator, sha256: " + DIGEST + ", expires: 2999-01-31 00:00:00Z}";
    private static final String SECRET = "custody_5ecre7";

    private final FileReloader reloader = new FileReloader();

    @TempDir
    Path directory;

    @Test
    void followsValidChangesOfTheFile() throws Exception {
        AccessTokens tokens = AccessTokens.load(writeFile("\uFEFFtokens:\r\n\r\n- " + ENTRY + "\r\n"), reloader);
        assertThat(tokens.findCaller("Bearer abc")).isEqualTo(new Caller("alice", Role.OPERATOR, GroupPatterns.ALL));
        assertThat(tokens.findCaller("Bearer " + DIGEST)).isNull();

        writeFile("tokens: [");
        reloader.reloadFiles();
        assertThat(tokens.findCaller("Bearer abc")).isNotNull();

        writeFile("tokens: []");
        reloader.reloadFiles();
        assertThat(tokens.findCaller("Bearer abc")).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tokens: [{name: a, role: operator, sha256: SECRET}]                      | sha256 must be the 64 hexadecimal digits
            tokens: [{name: a, role: operator, token: SECRET}]                       | tokens[0]
            tokens: [SECRET]                                                         | tokens[0]
            SECRET                                                                   | tokens.yaml:1
            tokens: [{name: a, role: admin, sha256: DIGEST}]                         | tokens[0].role
            tokens: [{name: a, role: viewer, sha256: DIGEST, expires: 2030-01-31}]   | is not a time such as
            tokens: [ENTRY, ENTRY]                                                   | the token is listed twice
            """)
    void explainsAnInvalidFileWithoutQuotingAToken(String template, String expectedMessage) throws IOException {
        Path file = writeFile(
                template.replace("SECRET", SECRET).replace("DIGEST", DIGEST).replace("ENTRY", ENTRY));

        assertThatThrownBy(() -> AccessTokens.load(file, reloader))
                .isInstanceOf(InvalidFileException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining(SECRET);
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("tokens.yaml"), text);
    }
}
