package dev.custody.lab.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.config.ProductVersion;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.ReleaseArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the files that an operator installs. {@code DemoIT} runs a cluster from the same archive. */
class ReleaseArchiveIT {
    private static ReleaseArchive archive;

    @TempDir
    Path workingDirectory;

    @BeforeAll
    static void unpackArchive(@TempDir Path directory) throws IOException, InterruptedException {
        archive = ReleaseArchive.unpackInto(directory);
    }

    @Test
    void printsVersionOfItsChangelogThroughSymbolicLink() throws Exception {
        Path link = Files.createSymbolicLink(
                archive.root().resolveSibling("custody"), archive.root().resolve("bin/custody"));

        assertThat(runProgram(link.toString(), "--version").stdout())
                .isEqualToIgnoringNewLines("custody " + ProductVersion.readVersion());
        assertThat(Files.readAllLines(archive.root().resolve("CHANGELOG.md")))
                .contains("## " + ProductVersion.readVersion());
    }

    @Test
    void completesSubcommandsInBash() throws Exception {
        String script = """
                PATH=$0/bin:$PATH
                source "$0/share/bash-completion/completions/custody"
                COMP_WORDS=(custody node dr) COMP_CWORD=2 COMP_LINE='custody node dr'
                _complete_custody
                echo "${COMPREPLY[@]}"
                """;

        assertThat(runProgram("bash", "-c", script, archive.root().toString()).stdout())
                .isEqualToIgnoringNewLines("drain");
    }

    @Test
    void systemdAcceptsUnitThatLeavesManagedServersRunning() throws Exception {
        String unit = Files.readString(archive.root().resolve("share/systemd/custody.service"));
        Path installedUnit = Files.writeString(
                workingDirectory.resolve("custody.service"),
                unit.replace("/opt/custody", archive.root().toString()));

        // An unknown key is only a warning.
        assertThat(runProgram("systemd-analyze", "verify", installedUnit.toString())
                        .stderr())
                .doesNotContain("custody.service");
        assertThat(unit.lines()).contains("KillMode=process");
    }

    @Test
    void alertRulesPassTheirUnitTests() throws Exception {
        Files.copy(archive.root().resolve("share/prometheus/alerts.yaml"), workingDirectory.resolve("alerts.yaml"));
        Files.copy(
                Path.of(getClass().getResource("alerts-test.yaml").toURI()),
                workingDirectory.resolve("alerts-test.yaml"));

        runProgram("promtool", "check", "rules", "--lint-fatal", "alerts.yaml");
        runProgram("promtool", "test", "rules", "alerts-test.yaml");
    }

    private CommandOutput runProgram(String... command) throws IOException, InterruptedException {
        return CommandOutput.runProgram(workingDirectory, command).assertSuccess();
    }
}
