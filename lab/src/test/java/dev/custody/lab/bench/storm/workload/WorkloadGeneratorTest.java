package dev.custody.lab.bench.storm.workload;

import static dev.custody.lab.bench.storm.workload.StormFixtures.createGenerator;
import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadGeneratorTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
        # groupCount, diskBytes, skew
        1,   4194304,       0
        7,   4194304,       3
        600, 4398046511104, 2
        """)
    void writesExactlyTheRequestedDistinctBytesInsideTheDisks(int groupCount, long diskBytes, double skew) {
        List<GroupWorkload> groups = generateWorkloads(groupCount, diskBytes, skew, 1);

        assertThat(sumDistinctBytes(groups, GroupWorkload::mirroredWrites)).isEqualTo(StormFixtures.MIRRORED_BYTES);
        assertThat(sumDistinctBytes(groups, GroupWorkload::survivorWrites)).isEqualTo(StormFixtures.SURVIVOR_BYTES);
        assertThat(sumDistinctBytes(groups, GroupWorkload::loserWrites)).isEqualTo(StormFixtures.LOSER_BYTES);
        assertThat(listAllWrites(groups))
                .allSatisfy(write ->
                        assertThat(write.offset()).isBetween(0L, diskBytes - (long) write.blockCount() * BLOCK_BYTES))
                .extracting(DiskWrite::content)
                .doesNotHaveDuplicates();
    }

    @Test
    void dependsOnTheSeedAlone() {
        List<DiskWrite> writes = listAllWrites(generateWorkloads(20, 1L << 30, 2, 5));

        assertThat(listAllWrites(generateWorkloads(20, 1L << 30, 2, 5))).isEqualTo(writes);
        assertThat(listAllWrites(generateWorkloads(20, 1L << 30, 2, 6))).doesNotContainAnyElementsOf(writes);
    }

    @Test
    void concentratesTheBytesInFewGroupsOnlyWithSkew() {
        assertThat(generateWorkloads(64, 1L << 30, 0, 1))
                .allMatch(group -> DiskWrite.countDistinctBlocks(group.survivorWrites()) == 16);
        assertThat(generateWorkloads(64, 1L << 30, 2, 1))
                .anyMatch(group -> DiskWrite.countDistinctBlocks(group.survivorWrites()) > 5 * 16);
    }

    @Test
    void refusesAShareThatDoesNotFitTheDisks() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> generateWorkloads(1, 1 << 20, 0, 1))
                .withMessageContaining("--mirrored-bytes gives one group 8.0 MiB, but its disks allow 2.0 MiB");
    }

    @Test
    void givesEachGroupToOnePartitionWithTheSameWrites() {
        String[] options = {"--groups=40", "--split=10", "--disks=300", "--unsplit-write-rate=1MB"};
        List<GroupWorkload> allGroups = createGenerator(options).generateWorkloads(Partition.ALL);
        List<GroupWorkload> partitionedGroups = IntStream.range(0, 3)
                .mapToObj(index -> createGenerator(options).generateWorkloads(new Partition(index, 3)))
                .flatMap(List::stream)
                .sorted(Comparator.comparingInt(workload -> workload.group().index()))
                .toList();

        assertThat(allGroups.stream()
                        .mapToInt(workload -> workload.group().diskCount())
                        .sum())
                .isEqualTo(300);
        assertThat(partitionedGroups.stream()
                        .map(workload -> workload.listAllWrites(Side.SURVIVOR, 20))
                        .toList())
                .isEqualTo(allGroups.stream()
                        .map(workload -> workload.listAllWrites(Side.SURVIVOR, 20))
                        .toList());
    }

    @Test
    void schedulesTheRequestedRateOnEveryWrittenDisk() {
        List<GroupWorkload> groups = createGenerator(
                        "--groups=20",
                        "--disks-per-group=8",
                        "--written-disks=3",
                        "--write-rate=10MB",
                        "--reference-duration=100s")
                .generateWorkloads(Partition.ALL);

        long blockCount = 0;
        for (GroupWorkload group : groups) {
            List<DiskWrite> writes = group.referenceSchedule().listWrites(Integer.MAX_VALUE);
            assertThat(writes.stream().map(DiskWrite::diskIndex).distinct()).containsExactly(0, 1, 2);
            blockCount += writes.stream().mapToLong(DiskWrite::blockCount).sum();
        }
        assertThat(blockCount * BLOCK_BYTES).isBetween(970_000_000L, 1_030_000_000L);
    }

    @Test
    void takesTheDivergenceFromATrace(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("trace.yaml"), """
            writes:
              - {side: survivor, group: 1, disk: 0, offset: 8192, length: 12288}
              - {side: loser, group: 1, disk: 1, offset: 0, length: 4096}
              - {side: survivor, group: 1, disk: 0, offset: 16384, length: 8192}
            """);
        List<GroupWorkload> groups =
                createGenerator("--groups=2", "--trace=" + file).generateWorkloads(Partition.ALL);

        assertThat(groups.getFirst().survivorWrites()).isEmpty();
        assertThat(groups.getLast().survivorWrites())
                .extracting(DiskWrite::offset)
                .containsExactly(8192L, 16384L);
        assertThat(DiskWrite.countDistinctBlocks(groups.getLast().survivorWrites()))
                .isEqualTo(4);
        assertThat(groups.getLast().loserWrites())
                .extracting(DiskWrite::diskIndex)
                .containsExactly(1);
        assertThatThrownBy(() -> createGenerator("--groups=2", "--disks-per-group=1", "--trace=" + file))
                .hasMessageContainingAll("trace.yaml:3", "inside a disk of a split group");
    }

    @ParameterizedTest
    @CsvSource({"RANDOM, 0.99, 1.0", "DATABASE, 1.6, 1.8"})
    void generatesDataOfTheStatedCompressibility(DataKind kind, double minRatio, double maxRatio) {
        byte[] data = new DiskWrite(0, 0, 64, kind.createContent(1)).generateData();
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
            deflater.setInput(data);
            deflater.finish();

            assertThat(data.length / (double) deflater.deflate(new byte[2 * data.length]))
                    .isBetween(minRatio, maxRatio);
        }
    }

    private static List<GroupWorkload> generateWorkloads(int groupCount, long diskBytes, double skew, long seed) {
        return createGenerator("--groups=" + groupCount, "--disk-size=" + diskBytes, "--skew=" + skew, "--seed=" + seed)
                .generateWorkloads(Partition.ALL);
    }

    private static long sumDistinctBytes(
            List<GroupWorkload> groups, Function<GroupWorkload, List<DiskWrite>> getWrites) {
        return groups.stream()
                        .map(getWrites)
                        .mapToLong(DiskWrite::countDistinctBlocks)
                        .sum()
                * BLOCK_BYTES;
    }

    private static List<DiskWrite> listAllWrites(List<GroupWorkload> groups) {
        return groups.stream()
                .flatMap(group -> Stream.of(group.mirroredWrites(), group.survivorWrites(), group.loserWrites()))
                .flatMap(List::stream)
                .toList();
    }
}
