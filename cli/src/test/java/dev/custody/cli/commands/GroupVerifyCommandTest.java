package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.createView;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.PinnedSnapshot;
import dev.custody.api.model.RangeDigest;
import dev.custody.cli.ExitCode;
import dev.custody.cli.FakeNode;
import dev.custody.model.CustodyState;
import dev.custody.model.DiskSpec;
import dev.custody.model.Protection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The group has one block, and two replicas in each region. */
class GroupVerifyCommandTest {
    private static final RangeDigest DATA = new RangeDigest("aa", 4096, 4096);

    @AutoClose
    private final FakeCluster cluster;

    GroupVerifyCommandTest(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory);
        cluster.setGroups(
                List.of(createView("a", CustodyState.ACTIVE, 1, Protection.PROTECTED, 0.0)),
                List.of(createView("a", CustodyState.STANDBY, 1, Protection.UNKNOWN, null)));
        List<DiskSpec> disks = List.of(new DiskSpec("data", 4096));
        cluster.north.setHandler(
                "/v1/groups/a/pins", _ -> new PinnedSnapshot(new UUID(0, 1), disks, List.of("n1", "n2")));
        cluster.south.setHandler(
                "/v1/groups/a/pins", _ -> new PinnedSnapshot(new UUID(0, 1), disks, List.of("s1", "s2")));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # northDigest, southDigest, expectedAdvice, suggestsReseed
            aa, bb, --stand-down REGION, true
            aa,   , --stand-down south,  true
              , bb, --stand-down north,  true
              ,   , Overwrite or trim,   false
            """)
    void suggestsReseedOnlyFromReadableCopy(
            String northDigest, String southDigest, String expectedAdvice, boolean suggestsReseed) {
        setDigests(node -> new RangeDigest(node.startsWith("n") ? northDigest : southDigest, 4096, 0));

        FakeCluster.Result result = cluster.runCommand("group verify a");

        assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(result.stdout()).contains(expectedAdvice);
        assertThat(result.stdout().contains("--reseed")).isEqualTo(suggestsReseed);
    }

    @Test
    void namesReplicaThatDiffers() {
        setDigests(node -> node.equals("s2") ? new RangeDigest("bb", 4096, 0) : DATA);

        FakeCluster.Result result = cluster.runCommand("group verify a");

        assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(result.stdout())
                .contains(
                        "data: 4096 bytes at offset 0",
                        "data on north/n1, north/n2, south/s1",
                        "zeroes on south/s2",
                        "group rebuild a --region south");
    }

    @Test
    void failsIfReplicaWasNotCompared() {
        setDigests(node -> node.equals("n2") ? new ApiError(ApiError.Code.REFUSED, "not in sync") : DATA);

        FakeCluster.Result result = cluster.runCommand("group verify a");

        assertThat(result.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
        assertThat(result.stdout())
                .contains("n2 in north was not compared: not in sync")
                .doesNotContain("identical");
    }

    /** Node n2 fails at the second of two blocks. A replaced node has not been compared in the first. */
    @ParameterizedTest
    @CsvSource({"n2, 4096", "n3, 0"})
    void resumesWhereReplicaFailedUnlessItWasReplaced(String laterNode, long expectedOffset, @TempDir Path directory)
            throws IOException {
        Path file = directory.resolve("verify.yaml");
        Set<Long> offsets = ConcurrentHashMap.newKeySet();
        setTwoBlocks(
                "n2",
                (node, offset) -> node.equals("n2") && offset > 0
                        ? new ApiError(ApiError.Code.REFUSED, "not in sync")
                        : new RangeDigest("aa", offset + 4096, 4096));
        assertThat(cluster.runCommand("group verify a --checkpoint", file).exitCode())
                .isEqualTo(ExitCode.INCOMPLETE);

        setTwoBlocks(laterNode, (_, offset) -> {
            offsets.add(offset);
            return new RangeDigest("aa", offset + 4096, 4096);
        });
        FakeCluster.Result result = cluster.runCommand("group verify a --json --checkpoint", file);

        assertThat(result.exitCode()).isEqualTo(ExitCode.DONE);
        assertThat(Collections.min(offsets)).isEqualTo(expectedOffset);
        assertThat(result.parseJson().at("/groups/0/equal_data_bytes").asLong()).isEqualTo(8192);
        assertThat(result.parseJson().at("/groups/0/resumed_data_bytes").asLong())
                .isEqualTo(expectedOffset);
        assertThat(file).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource({"first, 4096", "second, 0"})
    void startsAgainIfReplicaHasAnotherId(String laterId, long expectedResumedBytes, @TempDir Path directory)
            throws IOException {
        Path file = directory.resolve("verify.yaml");
        setTwoBlocks(
                "n2",
                (node, offset) -> node.equals("n2") && offset > 0
                        ? new ApiError(ApiError.Code.REFUSED, "not in sync")
                        : new RangeDigest("aa", offset + 4096, 4096, node + "first"));
        assertThat(cluster.runCommand("group verify a --checkpoint", file).exitCode())
                .isEqualTo(ExitCode.INCOMPLETE);

        setTwoBlocks(
                "n2",
                (node, offset) ->
                        new RangeDigest("aa", offset + 4096, 4096, node + (node.equals("s1") ? laterId : "first")));
        FakeCluster.Result result = cluster.runCommand("group verify a --json --checkpoint", file);

        assertThat(result.exitCode()).isEqualTo(ExitCode.DONE);
        assertThat(result.parseJson().at("/groups/0/resumed_data_bytes").asLong())
                .isEqualTo(expectedResumedBytes);
    }

    @Test
    void reportsDifferenceAgainInResumedRun(@TempDir Path directory) {
        Path file = directory.resolve("verify.yaml");
        setTwoBlocks(
                "n2",
                (node, offset) -> node.equals("n2") && offset > 0
                        ? new ApiError(ApiError.Code.REFUSED, "not in sync")
                        : new RangeDigest(node.equals("s1") && offset == 0 ? "bb" : "aa", offset + 4096, 4096));

        for (int runIndex = 0; runIndex < 2; runIndex++) {
            assertThat(cluster.runCommand("group verify a --checkpoint", file).stdout())
                    .contains("4096 bytes at offset 0");
            assertThat(file).exists();
        }
    }

    @Test
    void keepsFileThatIsNoCheckpoint(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("groups.yaml"), "groups: []");

        assertThat(cluster.runCommand("group verify a --checkpoint", file).stderr())
                .contains("groups.yaml");
        assertThat(file).hasContent("groups: []");
    }

    private void setTwoBlocks(String secondNode, BiFunction<String, Long, Object> getResponse) {
        List<DiskSpec> disks = List.of(new DiskSpec("data", 8192));
        cluster.north.setHandler(
                "/v1/groups/a/pins", _ -> new PinnedSnapshot(new UUID(0, 1), disks, List.of("n1", secondNode)));
        cluster.south.setHandler(
                "/v1/groups/a/pins", _ -> new PinnedSnapshot(new UUID(0, 1), disks, List.of("s1", "s2")));
        for (FakeNode region : List.of(cluster.north, cluster.south)) {
            region.setHandler(
                    "/v1/groups/a/digest",
                    request -> getResponse.apply(
                            request.body().required("node").asText(),
                            request.body().required("offset").asLong()));
        }
    }

    private void setDigests(Function<String, Object> getResponse) {
        for (FakeNode region : List.of(cluster.north, cluster.south)) {
            region.setHandler(
                    "/v1/groups/a/digest",
                    request -> getResponse.apply(request.body().required("node").asText()));
        }
    }
}
