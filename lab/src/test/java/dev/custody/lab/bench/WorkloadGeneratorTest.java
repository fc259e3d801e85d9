package dev.custody.lab.bench;

import static dev.custody.lab.bench.StormFixtures.createParameters;
import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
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
        List<GroupWorkload> groups = generateWorkloads(createParameters(groupCount, diskBytes, skew, 1));

        assertThat(sumDistinctBytes(groups, GroupWorkload::mirroredWrites)).isEqualTo(StormFixtures.MIRRORED_BYTES);
        assertThat(sumDistinctBytes(groups, GroupWorkload::survivorWrites)).isEqualTo(StormFixtures.SURVIVOR_BYTES);
        assertThat(sumDistinctBytes(groups, GroupWorkload::loserWrites)).isEqualTo(StormFixtures.LOSER_BYTES);
        assertThat(listAllWrites(groups))
                .allSatisfy(write ->
                        assertThat(write.offset()).isBetween(0L, diskBytes - (long) write.blockCount() * BLOCK_BYTES))
                .extracting(DiskWrite::contentSeed)
                .doesNotHaveDuplicates();
    }

    @Test
    void dependsOnTheSeedAlone() {
        List<DiskWrite> writes = listAllWrites(generateWorkloads(createParameters(20, 1L << 30, 2, 5)));

        assertThat(listAllWrites(generateWorkloads(createParameters(20, 1L << 30, 2, 5))))
                .isEqualTo(writes);
        assertThat(listAllWrites(generateWorkloads(createParameters(20, 1L << 30, 2, 6))))
                .doesNotContainAnyElementsOf(writes);
    }

    @Test
    void concentratesTheBytesInFewGroupsOnlyWithSkew() {
        assertThat(generateWorkloads(createParameters(64, 1L << 30, 0, 1)))
                .allMatch(group -> DiskWrite.countDistinctBlocks(group.survivorWrites()) == 16);
        assertThat(generateWorkloads(createParameters(64, 1L << 30, 2, 1)))
                .anyMatch(group -> DiskWrite.countDistinctBlocks(group.survivorWrites()) > 5 * 16);
    }

    @Test
    void refusesAShareThatDoesNotFitTheDisks() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> generateWorkloads(createParameters(1, 1 << 20, 0, 1)))
                .withMessageContaining("--mirrored-bytes gives one group 8.0 MiB, but its disks allow 2.0 MiB");
    }

    @ParameterizedTest
    @CsvSource({"RANDOM, 0.99, 1.0", "DATABASE, 1.6, 1.8"})
    void generatesDataOfTheStatedCompressibility(DataKind kind, double minRatio, double maxRatio) {
        byte[] data = new DiskWrite(0, 0, 64, 1).generateData(kind);
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
            deflater.setInput(data);
            deflater.finish();

            assertThat(data.length / (double) deflater.deflate(new byte[2 * data.length]))
                    .isBetween(minRatio, maxRatio);
        }
    }

    private static List<GroupWorkload> generateWorkloads(StormParameters parameters) {
        return new WorkloadGenerator(parameters).generateWorkloads();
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
