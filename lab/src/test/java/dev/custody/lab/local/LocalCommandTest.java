package dev.custody.lab.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.ExitCode;
import dev.custody.lab.harness.CommandOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalCommandTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        up --nodes=2         | 1 | nodes=2 must be between 3 and 20
        up --rtt=11s         | 1 | rtt=11000ms must be between 0ms and 10s
        up --link-rate=fast  | 2 | is not a rate
        down                 | 1 | has no cluster.json
        link cut             | 1 | has no cluster.json
        node kill north-1    | 1 | has no cluster.json
        """)
    void refusesBadInputAndCreatesNothing(String arguments, int expectedExitCode, String expectedError) {
        assertThat(runLocal(arguments).assertExitCode(expectedExitCode).stderr())
                .contains(expectedError);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void neverReplacesAFileThatItDidNotCreate() throws IOException {
        Path clientFile = Files.writeString(directory.resolve("client.yaml"), "production");

        assertThat(runLocal("up").assertExitCode(ExitCode.ERROR).stderr()).contains(clientFile + " already exists");
        assertThat(clientFile).hasContent("production");
    }

    private CommandOutput runLocal(String arguments) {
        return CommandOutput.runCustody(
                Stream.concat(Stream.of(("local " + arguments).split(" ")), Stream.of("--dir=" + directory))
                        .toArray(String[]::new));
    }
}
