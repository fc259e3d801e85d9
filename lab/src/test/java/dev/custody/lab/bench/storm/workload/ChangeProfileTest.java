package dev.custody.lab.bench.storm.workload;

import static dev.custody.lab.bench.storm.workload.StormFixtures.createGenerator;
import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeProfileTest {
    private static final int CHUNK_BLOCK_COUNT = 256;
    private static final int CHANGED_BYTES = 14 << 20;

    /** The expected values are those of real images, in journal/storm-data.md. */
    @ParameterizedTest
    @CsvSource(textBlock = """
        # data, expectedPlainPercent, expectedBasePercent
        postgres, 38.4, 23.0
        sqlite,   43.5, 7.2
        patches,  47.5, 46.2
        """)
    void compressesLikeRealImages(String data, double expectedPlainPercent, double expectedBasePercent) {
        GroupWorkload workload = generateGroup(data, 1);
        NavigableMap<Long, BlockContent> base = indexBlocks(workload.mirroredWrites());
        NavigableMap<Long, BlockContent> changes = indexBlocks(workload.survivorWrites());
        long plainBytes = 0;
        long baseBytes = 0;
        for (List<Long> addresses : changes.keySet().stream()
                .gather(Gatherers.windowFixed(CHUNK_BLOCK_COUNT))
                .toList()) {
            byte[] chunk = readBlocks(changes, addresses);
            plainBytes += Zstd.compress(chunk, 1).length;
            try (var context = new ZstdCompressCtx()) {
                context.setLevel(1).setWindowLog(21).setHashLog(18).loadDict(readBlocks(base, addresses));
                baseBytes += context.compress(chunk).length;
            }
        }

        assertThat(100.0 * plainBytes / CHANGED_BYTES).isCloseTo(expectedPlainPercent, withinPercentage(10));
        assertThat(100.0 * baseBytes / CHANGED_BYTES).isCloseTo(expectedBasePercent, withinPercentage(10));
    }

    @ParameterizedTest
    @CsvSource({"postgres, 2, 1", "replicated, 4, 2", "patches, 7, 7"})
    void repeatsBlocksOnlyOnDisksThatAreCopies(String data, int diskCount, int expectedCopyCount) {
        NavigableMap<Long, BlockContent> changes =
                indexBlocks(generateGroup(data, diskCount).survivorWrites());

        long distinctCount = changes.keySet().stream()
                .map(address -> ByteBuffer.wrap(readBlocks(changes, List.of(address))))
                .distinct()
                .count();

        assertThat(distinctCount * expectedCopyCount).isEqualTo(CHANGED_BYTES / BLOCK_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"sqlite, 1, 4194304", "postgres, 1, 4194304", "fleet, 50, 1073741824"})
    void changesExactlyTheRequestedBytesInsideTheDisks(String data, int groupCount, long diskBytes) {
        List<GroupWorkload> groups = createGenerator(
                        "--data=" + data, "--groups=" + groupCount, "--disk-size=" + diskBytes)
                .generateWorkloads(Partition.ALL);

        for (Side side : Side.values()) {
            long blockCount = groups.stream()
                    .mapToLong(group -> DiskWrite.countDistinctBlocks(group.getDivergentWrites(side)))
                    .sum();
            assertThat(blockCount * BLOCK_BYTES)
                    .isEqualTo(side == Side.SURVIVOR ? StormFixtures.SURVIVOR_BYTES : StormFixtures.LOSER_BYTES);
            assertThat(groups.stream().flatMap(group -> group.listAllWrites(side, 0).stream()))
                    .allMatch(write -> write.offset() + (long) write.blockCount() * BLOCK_BYTES <= diskBytes);
        }
    }

    private static GroupWorkload generateGroup(String data, int diskCount) {
        return createGenerator(
                        "--groups=1",
                        "--data=" + data,
                        "--disks-per-group=" + diskCount,
                        "--mirrored-bytes=0",
                        "--survivor-bytes=" + CHANGED_BYTES)
                .generateWorkload(0);
    }

    private static NavigableMap<Long, BlockContent> indexBlocks(List<DiskWrite> writes) {
        NavigableMap<Long, BlockContent> contentsByAddress = new TreeMap<>();
        writes.forEach(
                write -> write.streamAddresses().forEach(address -> contentsByAddress.put(address, write.content())));
        return contentsByAddress;
    }

    /** Unwritten addresses are left out, and the result ends with as many zero blocks. */
    private static byte[] readBlocks(NavigableMap<Long, BlockContent> contentsByAddress, List<Long> addresses) {
        ByteBuffer blocks = ByteBuffer.allocate(addresses.size() * BLOCK_BYTES);
        addresses.stream()
                .filter(contentsByAddress::containsKey)
                .forEach(address -> contentsByAddress.get(address).generateBlock(address, blocks));
        return blocks.array();
    }
}
