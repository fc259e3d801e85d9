package dev.custody.cli.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The command and the libvirt hook during an upgrade from 0.4.0. */
@Timeout(120)
class AttachmentHandoverCommandTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"--instance=2", "--cancel --if-detached"})
    void rejectsOptionsOfFeatureLevelTwoAsUsageErrors(String options) throws IOException {
        try (var cluster = new FakeCluster(directory)) {
            cluster.north.setHandler("/v1/status", _ -> Map.of("feature_level", 1));

            FakeCluster.Result result =
                    cluster.runCommand("attachment handover g/s --region north --to-node n3 " + options);

            assertThat(result.stderr()).contains("need release 0.5.0");
            assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE);
            assertThat(cluster.north.listRequests("/v1/groups/g/servers/s")).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"migrate, --instance=2, --to-node n3", "stopped, --if-detached, --cancel --to-node n3"})
    void hookOmitsAnOptionThatTheCommandRejects(String operation, String rejectedOption, String otherOptions)
            throws IOException, InterruptedException {
        Path command = Files.writeString(directory.resolve("custody"), """
                #!/bin/bash
                echo "${*:7}" >>"$0.log"
                [[ $* != *%s* ]] || exit %d
                """.formatted(rejectedOption, ExitCode.USAGE));
        Files.setPosixFilePermissions(command, PosixFilePermissions.fromString("rwx------"));
        Path settings = Files.writeString(
                directory.resolve("hook.conf"),
                "CUSTODY_COMMAND='%s'%nCUSTODY_REGION=north%nCUSTODY_NODE=n3%n".formatted(command));
        Path domain = Files.writeString(directory.resolve("domain.xml"), """
                <domain><metadata><c:server xmlns:c="urn:custody">g/s</c:server></metadata>
                <devices><disk><source protocol="nbd" name="g/d@1/2"/></disk></devices></domain>
                """);
        var hook = new ProcessBuilder("bash", "../packaging/share/libvirt/custody-hook.sh", "guest", operation)
                .redirectInput(domain.toFile());
        hook.environment().put("CUSTODY_HOOK_SETTINGS", settings.toString());

        assertThat(hook.start().waitFor()).isZero();

        assertThat(Files.readAllLines(directory.resolve("custody.log")))
                .containsExactly("%s %s -- g/s".formatted(rejectedOption, otherOptions), otherOptions + " -- g/s");
    }
}
