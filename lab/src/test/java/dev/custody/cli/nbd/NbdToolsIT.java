package dev.custody.cli.nbd;

import static dev.custody.lab.acceptance.Payloads.createPayload;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs libnbd, QEMU and fio against a real cluster, through the group's primary and through another node. */
class NbdToolsIT {
    private static final String EXPORT_NAME = "orders/data";

    /** Prints the error of each request that libnbd would normally reject by itself. */
    private static final String INVALID_REQUESTS_SCRIPT = """
            h.set_strict_mode(0)
            h.pwrite(b"kept", 0)
            size = h.get_size()
            for request in [
                lambda: h.pread(2, size - 1),
                lambda: h.pwrite(b"xx", size - 1),
                lambda: h.zero(size + 1, 0),
                lambda: h.trim(size + 1, 0),
                lambda: h.pwrite(bytes((32 << 20) + 1), 0),
                lambda: h.pwrite(b"lost", 0, 1 << 9),
            ]:
                try:
                    request()
                except nbd.Error as error:
                    print(error.errno)
            print(h.pread(4, 0).decode())
            """;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private LocalNode primary;
    private LocalNode otherNode;

    @BeforeEach
    void createGroup() throws IOException {
        cluster.createGroup("orders", NORTH, "48MiB", "data");
        String primaryName = cluster.getGroupStatus("orders")
                .requiredAt("/regions/north/primary")
                .asText();
        List<LocalNode> nodes = cluster.getLocalCluster().listNodes(NORTH);
        primary = nodes.stream()
                .filter(node -> node.name().equals(primaryName))
                .findAny()
                .orElseThrow();
        otherNode =
                nodes.stream().filter(node -> !node.equals(primary)).findFirst().orElseThrow();
    }

    @Test
    void servesStandardClientsThroughAnyNode() throws Exception {
        for (LocalNode node : List.of(primary, otherNode)) {
            String url = node.nbdUrl() + "/" + EXPORT_NAME;
            assertThat(runTool("nbdinfo", "--list", node.nbdUrl().toString()))
                    .contains("export=\"" + EXPORT_NAME + "\"", "can_multi_conn: false", "base:allocation");
            checkImageCopy(url, node.name().hashCode());
            checkUnalignedWritesAndHoles(url);
            assertThat(runTool("/usr/bin/python3", "-m", "nbd", "-u", url, "-c", INVALID_REQUESTS_SCRIPT)
                            .lines())
                    .containsExactly("EINVAL", "ENOSPC", "ENOSPC", "EINVAL", "EINVAL", "EINVAL", "kept");
            runTool(
                    "fio",
                    "--name=verify",
                    "--ioengine=nbd",
                    "--uri=" + url,
                    "--rw=randwrite",
                    "--bsrange=512-64k",
                    "--size=16m",
                    "--iodepth=32",
                    "--verify=crc32c",
                    "--verify_state_save=0");
        }
        checkRefusal(cluster.getExportUrl(SOUTH, EXPORT_NAME), "not active");
        checkRefusal(cluster.getExportUrl(NORTH, EXPORT_NAME + "@99"), "epoch 99");
        checkRefusal(cluster.getExportUrl(NORTH, "unknown/data"), "does not exist");
        checkRefusal(cluster.getExportUrl(NORTH, "backup:orders.e1-00000000/data"), "no backup");
    }

    @Test
    void fencesThePreviousGatewayAndWaitsThroughARestartOfThePrimary() throws Exception {
        try (NbdClient fenced = NbdClient.connect(primary.nbdUrl(), EXPORT_NAME);
                NbdClient stale = NbdClient.connect(otherNode.nbdUrl(), EXPORT_NAME)) {
            fenced.write(0, new byte[] {1});
            try (NbdClient current = NbdClient.connect(otherNode.nbdUrl(), EXPORT_NAME)) {
                current.write(1, new byte[] {2});
                assertThatThrownBy(() -> fenced.write(1, new byte[] {9})).isInstanceOf(IOException.class);
                assertThatThrownBy(() -> stale.write(0, new byte[] {9})).isInstanceOf(IOException.class);

                cluster.getLocalCluster().killNodes(List.of(primary.name()));
                CompletableFuture<Void> write = current.writeAsync(2, new byte[] {3});
                cluster.getLocalCluster().startNode(primary.name());

                current.awaitReply(write);
                assertThat(current.read(0, 3)).containsExactly(1, 2, 3);
            }
        }
    }

    private void checkImageCopy(String url, long seed) throws Exception {
        byte[] content = createPayload(seed, 48 << 20);
        Path image = Files.write(cluster.getWorkingDirectory().resolve("image.raw"), content);

        runTool("nbdcopy", "--flush", "--connections=4", image.toString(), url);

        runTool("qemu-img", "compare", "-f", "raw", "-F", "raw", image.toString(), url);
    }

    private void checkUnalignedWritesAndHoles(String url) throws Exception {
        runTool(
                "qemu-io",
                "-f",
                "raw",
                "-c",
                "write -P 5 1 32M",
                "-c",
                "read -P 5 1 32M",
                "-c",
                "discard 0 48M",
                "-c",
                "write -f -P 7 4099 5000",
                "-c",
                "write -z 5000 3",
                "-c",
                "read -P 0 0 4099",
                "-c",
                "read -P 7 4099 901",
                "-c",
                "read -P 0 5000 3",
                "-c",
                "read -P 7 5003 4096",
                url);

        assertThat(runTool("nbdinfo", "--map", url))
                .isEqualToNormalizingWhitespace("0 4096 3 hole,zero 4096 8192 0 data 12288 50319360 3 hole,zero");
    }

    private void checkRefusal(String url, String expectedMessage) throws Exception {
        CommandOutput output = cluster.runProgram("qemu-img", "info", url).assertExitCode(1);
        assertThat(output.stderr()).contains(expectedMessage);
    }

    private String runTool(String... command) throws Exception {
        return cluster.runProgram(command).assertSuccess().stdout();
    }
}
