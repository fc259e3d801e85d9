package dev.custody.lab.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.ExitCode;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SupportBundleIT {
    private static final String GROUP =
            "groups: [{name: orders, active_region: north, servers: [{name: db, parameters: {password: PASSWORD}, disks: [{name: data, size: 1GiB}]}]}]";

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void omitsSecretsAndNamesAFailedNode() throws IOException {
        for (String password : new String[] {"secret-1", "secret-2"}) {
            cluster.runCustody(
                            "group",
                            "apply",
                            "-f",
                            cluster.writeGroupFile(GROUP.replace("PASSWORD", password))
                                    .toString())
                    .assertSuccess();
        }
        assertThat(cluster.runCustodyJson("audit", "list").toString())
                .contains("parameters.password")
                .doesNotContain("secret-");
        assertThat(cluster.runCustodyJson("group", "show", "orders").toString()).contains("secret-2");
        cluster.getLocalCluster().killNodes(List.of("south-3"));
        Path file = cluster.getWorkingDirectory().resolve("bundle.zip");

        cluster.runCustody("support", "bundle", "-o", file.toString()).assertExitCode(ExitCode.INCOMPLETE);

        try (FileSystem zip = FileSystems.newFileSystem(file);
                Stream<Path> paths = Files.walk(zip.getPath("/"))) {
            assertThat(Files.readString(zip.getPath("north/audit.json"))).contains("apply_groups");
            assertThat(Files.readString(zip.getPath("north/groups.json"))).contains("orders");
            assertThat(Files.readString(zip.getPath("north/metrics/north-2.txt")))
                    .contains("custody_ready");
            assertThat(zip.getPath("south/metrics/south-3.txt.error")).exists();
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                assertThat(Files.readString(path))
                        .as(path.toString())
                        .doesNotContain("secret-")
                        .doesNotContainPattern("custody_[0-9a-f]{64}");
            }
        }
    }
}
