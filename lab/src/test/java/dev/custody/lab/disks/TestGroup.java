package dev.custody.lab.disks;

import static dev.custody.lab.acceptance.Payloads.MIB;
import static dev.custody.lab.acceptance.Payloads.createPayload;
import static dev.custody.lab.harness.Operator.awaitCondition;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.Objects;

/** A group with one disk, and the content that the disk must have in one region. */
final class TestGroup {
    private static final String DISK_NAME = "data";
    private static final String DISK_SIZE = "1GiB";

    private final TestCluster cluster;
    private final String name;
    private final String region;

    private byte[] expectedContent;

    private TestGroup(TestCluster cluster, String name, String region, byte[] expectedContent) {
        this.cluster = cluster;
        this.name = name;
        this.region = region;
        this.expectedContent = expectedContent;
    }

    static TestGroup createGroup(TestCluster cluster, String name) throws IOException {
        cluster.createGroup(name, NORTH, DISK_SIZE, DISK_NAME);
        return new TestGroup(cluster, name, NORTH, new byte[0]);
    }

    /** Returns the same group in the other region, which is expected to hold everything written so far. */
    TestGroup copyToPeerRegion() {
        return new TestGroup(cluster, name, LocalCluster.getPeerRegion(region), expectedContent.clone());
    }

    Operator getOperator() {
        return new Operator(cluster, name);
    }

    String getExportName() {
        return name + "/" + DISK_NAME;
    }

    /** Writes new random data after all earlier data, and returns its offset. Only acknowledged parts are expected. */
    int appendData(int length) throws IOException {
        try (NbdClient disk = cluster.connectExport(region, getExportName())) {
            return appendData(disk, length);
        }
    }

    int appendData(NbdClient disk, int length) throws IOException {
        int startOffset = expectedContent.length;
        byte[] content = Arrays.copyOf(expectedContent, startOffset + length);
        int offset = startOffset;
        try {
            while (offset < content.length) {
                byte[] payload = createPayload(
                        Objects.hash(name, region) * (long) Integer.MAX_VALUE + offset,
                        Math.min(MIB, content.length - offset));
                disk.write(offset, payload);
                System.arraycopy(payload, 0, content, offset, payload.length);
                offset += payload.length;
            }
        } finally {
            expectedContent = Arrays.copyOf(content, offset);
        }
        return startOffset;
    }

    int countWrittenBytes() {
        return expectedContent.length;
    }

    byte[] getBlock(int offset) {
        return Arrays.copyOfRange(expectedContent, offset, offset + BLOCK_BYTES);
    }

    void assertDiskContent() throws IOException {
        assertExportContent(getExportName());
    }

    /** Reads the backup over NBD and through {@code backup export}. */
    void assertBackupContent(String backupId) throws IOException {
        try (InputStream image =
                Files.newInputStream(getOperator().exportBackup(backupId).resolve(DISK_NAME + ".raw"))) {
            assertThat(Arrays.mismatch(image.readNBytes(expectedContent.length), expectedContent))
                    .as("first wrong offset in the exported image")
                    .isEqualTo(-1);
        }
        assertExportContent("backup:" + backupId + "/" + DISK_NAME);
    }

    LocalNode getPrimary() {
        return getNode(awaitInSyncReplicas().primary());
    }

    LocalNode getFollower() {
        GroupView view = awaitInSyncReplicas();
        return getNode(view.replicas().stream()
                .filter(nodeName -> !nodeName.equals(view.primary()))
                .findFirst()
                .orElseThrow());
    }

    /** Waits until the group is served and all its replicas are in sync. */
    GroupView awaitInSyncReplicas() {
        return awaitCondition("all replicas of " + name + " are in sync in " + region)
                .ignoreException(ApiException.class)
                .until(
                        this::queryView,
                        view -> view.status() != null && view.inSyncReplicas().containsAll(view.replicas()));
    }

    GroupView queryView() {
        return cluster
                .getLocalCluster()
                .createClient()
                .getRegion(region)
                .queryGroups(GroupSelection.ALL)
                .groups()
                .stream()
                .filter(view -> view.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** The range after the data is read too, because a refused write must have left it unchanged. */
    private void assertExportContent(String exportName) throws IOException {
        byte[] paddedContent = Arrays.copyOf(expectedContent, Math.ceilDiv(expectedContent.length, MIB) * MIB + MIB);
        try (NbdClient disk = cluster.connectExport(region, exportName)) {
            for (int offset = 0; offset < paddedContent.length; offset += MIB) {
                assertThat(Arrays.mismatch(disk.read(offset, MIB), 0, MIB, paddedContent, offset, offset + MIB))
                        .as("first wrong byte after offset=%d of %s in %s", offset, exportName, region)
                        .isEqualTo(-1);
            }
        }
    }

    private LocalNode getNode(String nodeName) {
        return cluster.getLocalCluster().readState().getNode(nodeName);
    }
}
