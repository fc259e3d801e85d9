package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.GroupSpec;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many groups with a full standby are trimmed at once. Each one's unmirrored data fits in the reserve, but not all together. */
final class ConcurrentTrimsTest {
    private static final int GROUP_COUNT = 16;
    private static final int TRIMMED_BYTES = 128 * BLOCK_BYTES;
    private static final int UNMIRRORED_BYTES = 24 * BLOCK_BYTES;
    private static final int DISK_BYTES = 1 << 20;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void mirrorsEveryGroup(long seed) {
        var pair = new PairFixture(seed, DISK_BYTES);
        List<String> groupNames = IntStream.range(0, GROUP_COUNT)
                .mapToObj(index -> "group-" + index)
                .toList();
        List<ModelDisk> disks =
                groupNames.stream().map(name -> createDisk(pair, name)).toList();
        disks.forEach(disk -> disk.writeDenseRange(0, TRIMMED_BYTES));
        pair.scheduler.runFor(Duration.ofMinutes(3));
        pair.south
                .region()
                .listNodes()
                .forEach(node -> node.getVolume()
                        .setCapacityBytes(node.getVolume().getAllocatedBytes() + StorageOptions.SMALL.reservedBytes()));
        pair.scheduler.runFor(Duration.ofSeconds(10));
        disks.forEach(disk -> disk.writeDenseRange(TRIMMED_BYTES, UNMIRRORED_BYTES));

        disks.forEach(disk -> assertThat(disk.tryWriteZeroes(0, TRIMMED_BYTES)).isNull());

        groupNames.forEach(name -> pair.awaitMirrored(pair.north, name));
    }

    private static ModelDisk createDisk(PairFixture pair, String groupName) {
        GroupSpec template = pair.north.awaitDetail(GROUP_NAME).spec();
        var spec =
                new GroupSpec(groupName, 5, template.rpoMillis(), template.rpoPolicy(), Map.of(), template.servers());
        pair.north.region().placeGroup(groupName);
        pair.north.awaitReply(groupName, new GroupRequest.ApplySpec(spec, false));
        pair.awaitMirrored(pair.north, groupName);
        return new ModelDisk(pair.north, groupName, null, new byte[DISK_BYTES]);
    }
}
