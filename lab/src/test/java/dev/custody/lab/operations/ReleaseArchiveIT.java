package dev.custody.lab.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.config.ProductVersion;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.ReleaseArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the files that an operator installs. {@code DemoIT} runs a cluster from the lab archive. */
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
    void systemdAcceptsUnitThatStopsServersBeforeTheNode() throws Exception {
        String unit = Files.readString(archive.root().resolve("share/systemd/custody-servers.service"));
        Path installedUnit = Files.writeString(
                workingDirectory.resolve("custody-servers.service"),
                unit.replace("/opt/custody", archive.root().toString()));

        assertThat(runProgram("systemd-analyze", "verify", installedUnit.toString())
                        .stderr())
                .doesNotContain("custody-servers.service");
        assertThat(unit.lines()).anyMatch(line -> line.startsWith("After=custody.service"));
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
    void systemdAcceptsTheWitnessesUnit() throws Exception {
        String unit = Files.readString(archive.root().resolve("share/systemd/custody-witness.service"));
        Path installedUnit = Files.writeString(
                workingDirectory.resolve("custody-witness.service"),
                unit.replace("/opt/custody", archive.root().toString()));

        assertThat(runProgram("systemd-analyze", "verify", installedUnit.toString())
                        .stderr())
                .doesNotContain("custody-witness.service");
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

    @Test
    void containsNeitherTheLabNorLibrariesOfOtherPlatforms() throws Exception {
        assertThat(runProgram(archive.getPath("bin/custody"), "--help").stdout())
                .contains("resync")
                .doesNotContainPattern("(?m)^  (bench|check|demo|local) ");
        for (Path jar : listFiles(".jar")) {
            try (var zip = new ZipFile(jar.toFile())) {
                assertThat(zip.stream().map(ZipEntry::getName))
                        .filteredOn(name -> !name.startsWith("linux/amd64/"))
                        .noneMatch(name -> name.matches("dev/custody/lab/.*|.*\\.(so|dll|dylib|jnilib|a)"));
            }
        }
        assertThat(listFiles(".so")).hasSize(3);
    }

    @Test
    void resolvesEveryRelativeLinkInsideTheArchive() throws IOException {
        Pattern link = Pattern.compile("]\\((?!https?:)([^)#]+)");
        assertThat(listFiles(".md"))
                .contains(archive.root().resolve("README.md"))
                .allSatisfy(page -> assertThat(link.matcher(Files.readString(page))
                                .results()
                                .map(match -> page.resolveSibling(match.group(1))))
                        .allSatisfy(target -> assertThat(target).exists()));
    }

    @ParameterizedTest
    @CsvSource({
        "libzstd-jni.so, zstd",
        "libnetty_transport_native_epoll_x86_64.so, epoll",
        "libnetty_tcnative_linux_x86_64.so, BoringSSL"
    })
    void refusesToCheckOrStartNodeWithoutNativeLibrary(String fileName, String libraryName) throws Exception {
        String launcher = archive.getPath("bin/custody");
        // The addresses are loopback ones, in case the node does start.
        Files.writeString(
                workingDirectory.resolve("deployment.yaml"),
                Files.readString(archive.root().resolve("examples/deployment.yaml"))
                        .replace("host: 10.", "host: 127."));
        runProgram(launcher, "deployment", "generate", "-f", "deployment.yaml", "--dir", "site");
        String configuration = "--config=site/nodes/north/north-1/node.yaml";
        runProgram(launcher, "node", "check", configuration);
        Path library = archive.root().resolve("lib/native").resolve(fileName);

        Path movedLibrary = Files.move(library, workingDirectory.resolve(fileName));
        try {
            for (String command : List.of("check", "run")) {
                assertThat(CommandOutput.runProgram(workingDirectory, launcher, "node", command, configuration)
                                .assertExitCode(1)
                                .stderr())
                        .contains("cannot load the native %s library".formatted(libraryName));
            }
        } finally {
            Files.move(movedLibrary, library);
        }
    }

    private static List<Path> listFiles(String suffix) throws IOException {
        try (Stream<Path> files = Files.walk(archive.root())) {
            return files.filter(file -> file.toString().endsWith(suffix)).toList();
        }
    }

    private CommandOutput runProgram(String... command) throws IOException, InterruptedException {
        return CommandOutput.runProgram(workingDirectory, command).assertSuccess();
    }
}
