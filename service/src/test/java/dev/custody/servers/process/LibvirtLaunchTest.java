package dev.custody.servers.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.servers.DirectiveVersion;
import dev.custody.servers.ServerInstance;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LibvirtLaunchTest {
    /** Its domain holds the FIFO open until the launch's stdin ends. */
    private static final String FAKE_VIRSH = """
            [ "$1" = create ] || exit 1
            exec 3>"${2%/*}/liveness" 4<&0
            cat <&4 >/dev/null &
            echo created
            """;

    @Test
    void locksItsDirectoryAgainstCleanersOfTemporaryFilesWhileTheDomainRuns(@TempDir Path directory) throws Exception {
        var launch = new LibvirtLaunch(
                new LibvirtTemplate("<domain/>"),
                new ServerInstance(
                        UUID.randomUUID(), "orders", "db", "vm", 1, new DirectiveVersion(1, 1, 0), List.of(), null),
                new QemuMonitor(directory.resolve("qmp")));
        Files.createFile(directory.resolve("domain.xml"));
        Process process =
                new ProcessBuilder(launch.createCommand(List.of("sh", "-c", FAKE_VIRSH, "virsh"), false)).start();
        try (var _ = process.getOutputStream()) {
            assertThat(process.inputReader().readLine()).isEqualTo("created");

            assertThat(tryLockDirectory(directory)).isFalse();
        }

        assertThat(process.waitFor()).isZero();
    }

    private static boolean tryLockDirectory(Path directory) throws Exception {
        return new ProcessBuilder("flock", "--nonblock", directory.toString(), "true")
                        .start()
                        .waitFor()
                == 0;
    }
}
