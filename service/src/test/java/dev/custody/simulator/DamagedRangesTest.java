package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Every replica of the active region is marked as damaged, or is about to be. */
final class DamagedRangesTest {
    private static final int PAGE_BYTES = 4096;

    /** The blocks that one page of a checksum file covers. */
    private static final int RANGE_BYTES = 2 << 20;

    private static final int DISK_BYTES = 3 * RANGE_BYTES;

    @ParameterizedTest
    @MethodSource("listCases")
    void replicasRepairEachOthersRanges(long seed, int damagedPageCount) {
        var pair = new PairFixture(seed, DISK_BYTES);
        var disk = new ModelDisk(pair.north, GROUP_NAME, null, new byte[DISK_BYTES]);
        for (int offset = 0; offset < DISK_BYTES; offset += RANGE_BYTES) {
            disk.writeDenseRange(offset, 64 << 10);
        }
        disk.close();
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(2));
        List<SimulatedNode> nodes = pair.north.region().listNodes();
        pair.restartRegion(pair.north, node -> {
            String fileName = node.getVolume().listFiles().stream()
                    .filter(FileKind.BASE_CHECKSUMS::matchesName)
                    .findFirst()
                    .orElseThrow();
            long firstPosition = node.getVolume().findData(fileName, 0);
            for (int count = 0; count < damagedPageCount; count++) {
                node.getVolume()
                        .punchHole(
                                fileName,
                                firstPosition + (long) (nodes.indexOf(node) + count) % 3 * PAGE_BYTES,
                                PAGE_BYTES);
            }
        });

        new ModelDisk(pair.north, GROUP_NAME, null, disk.copyContent()).checkAll();
        pair.scheduler.runFor(Duration.ofSeconds(60));
        pair.north.awaitFullReplication();
        assertThat(pair.north.awaitStatus(GROUP_NAME).damagedReplicas()).isEmpty();
    }

    @Test
    void concurrentRebuildsLeaveOneSource() {
        var pair = new PairFixture();
        SimulatedNode primary = pair.findPrimary(pair.north);
        List<String> followerNames = pair.listFollowers(pair.north).stream()
                .map(SimulatedNode::getName)
                .toList();
        var replies = Stream.of(List.of(primary.getName()), followerNames)
                .map(names -> primary.getProcess()
                        .client()
                        .call(
                                Names.deriveGroupId(GROUP_NAME),
                                new GroupRequest.RebuildReplicas(names, false),
                                Duration.ofSeconds(30)))
                .toList();
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(replies)
                .filteredOn(reply -> reply.join().sourceNodes().isEmpty())
                .hasSize(1);
        assertThat(pair.north.awaitStatus(GROUP_NAME).damagedReplicas()).isEmpty();
    }

    private static Stream<Arguments> listCases() {
        return LongStream.rangeClosed(1, Integer.getInteger("custody.seedCount", 10))
                .mapToObj(seed -> Arguments.of(seed, 1 + (int) (seed % 2)));
    }
}
